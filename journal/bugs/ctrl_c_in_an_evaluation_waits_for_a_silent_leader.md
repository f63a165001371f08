# Ctrl-C in an evaluation waits for a silent leader

**Found by** the test pass on fixes, as a lead.

**How it showed.** With the leader paused, Ctrl-C took 25 s while the fork was being opened. That came of [an earlier fix](ctrl_c_leaves_an_evaluations_workspace.md).
It took as long while steps were under way, and in a fork it took all of `patience` and then raised `Unavailable` in its place.

**Cause.** The tidying after Ctrl-C was as patient as any other call.

**Fix.** It waits 2 s for the steps, and 6 s for the fork's drop. The drop has a thread of its own, and goes on if the program does.

**Test.** `tests/client/test_evaluate_interrupted.py`.

**Cost.** A program that exits before that drop leaves the fork, as a kill does. A step that fails later takes the session's next step along, with `Unavailable`.
