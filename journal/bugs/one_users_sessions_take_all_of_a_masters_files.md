# One user's sessions take all of a master's open files

**Found by** the test pass on exhaustion.

**How it showed.** The leader could have 256 files open. One user opened 219 sessions, within their limit of 512. Another's step and save then failed with "Too many open files", and nobody could connect.

**Cause.** The limit `connections` took no account of the master's own limit.

**Fix.** Connections get three quarters of the master's open files, and one user at most half of that. More raise `LimitExceeded`. Operators are not limited.
The first version gave each user half of what the others left. [That depended on the order of arrival](change_of_leader_shuts_out_sessions_that_were_admitted.md).

**Test.** `tests/cluster/test_few_open_files.py`.

**Cost.** Under a hard limit of 1,024 files, a user has about 380 connections. From 2,048 up, a lone user still has 512.
