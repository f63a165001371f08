# The notes on upgrading did not say that most loops of 0.2 cannot be resumed

**How it showed.** Eleven loops were begun by release 0.2, and resumed after an upgrade. Those with Adagrad, `RowAdagrad`, Adam or AdamW, or with `g.after` of a tensor in a branch, raised `KeyConflict`.
The runbook said that programs resume, and the changelog said nothing.

**Cause.** A key belongs to one graph, and the fixes to [optimizers](adagrad_writes_nan_past_the_guard.md) and [branches](after_runs_work_of_a_branch_that_is_not_taken.md) changed those graphs.
To build the old ones would bring those bugs back. To stop comparing would let other work pass for a resumed loop.

**Fix.** The refusal stays, as a cost of those fixes. The changelog and the runbook say which steps it concerns, and how to go on. So does the error of `sw.fit`.

At first that error said only to give the loop a new name. A loop that was fed, had `steps` or followed a restart then trained on its first batches twice, and a finished one on all.
It now says how many batches to leave out, or that the loop has finished.

**Test.** `test_a_loop_whose_graph_has_changed_says_how_to_go_on` and the one after it, in `tests/client/fit_recovery/test_fit_reruns.py`.
