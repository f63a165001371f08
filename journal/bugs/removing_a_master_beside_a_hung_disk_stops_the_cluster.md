# Removing a master beside a hung disk stops the cluster

**Found by** the independent test pass on the operator's tools, at `dd8ab6c7`.

**How it showed.** One follower's syncs were held for over 10 s. `stepwise masters remove` of the other follower exited with 0, and steps raised `OutcomeUnknown` while the table showed a leader and a follower.

**Cause.** The roll call of `member_slots::remove` counts heartbeats, which need no disk, and `admin::describe` does not ask `is_working_voter`.

**Fix.** The leader first writes an entry, and most of the masters that stay must store it within a second. `stepwise masters` shows `DISK HANGS` for one whose write has taken 10 s.

**Test.** `test_a_master_is_not_removed_if_the_quorum_would_need_a_hung_disk` in `tests/cluster/test_sick_masters.py`.

**Cost.** A master's status has one more field, and `stepwise masters --json` has the role `disk_hangs`.
