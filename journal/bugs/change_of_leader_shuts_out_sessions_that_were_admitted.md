# A change of leader shuts out sessions that were admitted

**Found by** the test pass on the fixes to the core. It came with [the share of a master's open files](one_users_sessions_take_all_of_a_masters_files.md), and was never released.

**How it showed.** At 256 files, one user had 85 sessions and another 45. After an election the second came back first, and 13 of the first's sessions got `LimitExceeded`.

**Cause.** A user could have half of what the others had left, which depends on the order of arrival.

**Fix.** There is a fixed bound for each user, and one for all.

**Test.** `test_a_users_share_does_not_depend_on_who_came_first` in `tests/cluster/test_few_open_files.py`.

**Cost.** Two users together can take all that is for connections. Others are then refused, but the master keeps its log and store.
