# Removing a master beside a hung disk stops the cluster

**Still open.** (other) `stepwise masters` shows a master whose disk hangs as a `follower`, and removing or restarting another then stops all commits until that disk answers. Check each master's `/readyz` first.

**Found by** the independent test pass on the operator's tools, at `dd8ab6c7`.

**How it showed.** One follower's syncs were held for over 10 s. `stepwise masters remove` of the other follower exited with 0, and steps raised `OutcomeUnknown` while the table showed a leader and a follower.

**Likely cause.** The roll call of `member_slots::remove` counts heartbeats, which need no disk, and `admin::describe` does not ask `is_working_voter`. No fix has been tried.

**Test.** `test_a_master_is_not_removed_if_the_quorum_would_need_a_hung_disk` in `tests/open_bugs/test_operators_tools.py`.
