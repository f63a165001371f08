# Ctrl-C leaves an evaluation's workspace

**Found by** the test pass on untried promises, as a lead: in 10 of 80 tries.

**Cause.** The three that were traced came while the fork was being opened, which is before the block that drops it.

**Fix.** An opening that is interrupted is made again, to drop the workspace. A second Ctrl-C still leaves it, as a kill does, and so does an exit [while the leader is silent](ctrl_c_in_an_evaluation_waits_for_a_silent_leader.md).

**Cost.** If the leader is silent just then, the first Ctrl-C takes 25 s.

**Test.** `test_ctrl_c_while_its_fork_is_opened_leaves_no_workspace` in `tests/client/test_evaluate_beside_changes.py`.
