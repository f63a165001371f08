# Raising copies fails another session's long step

**Found by** the independent test pass on leads, at `dd8ab6c7`.

**How it showed.** Every 2 s, one session made a variable and then asked for a second copy. Another's long step, which used no variable, raised "it was interrupted by one failure after another".

**Cause.** Each new copy gives `Interruption::NewHolders`, for which `interrupt_for_shards` in `crates/coordinator` ends the epoch and counts a restart against the running steps. `reconcile` in `shards/reconciler.rs` puts off only slight flaws for a harried step.

**Fix.** A raise makes way for a step that one has restarted, just as a move does. That was not enough at first: the review that follows an epoch came before the step was launched again, and so saw none to spare. A step that is about to be launched again now counts too. Lost copies and drains still wait for no step.

Not to count these restarts was rejected, since the step would then never end.

**Test.** `raises_of_copies_make_way_for_a_long_step_that_one_has_restarted` in the coordinator's `tests/passing_conditions.rs`, and `tests/cluster/test_passing_conditions.py`.

**Cost.** Beside such a step, a second copy that has just been asked for comes up to 12 s later, or twice the step's longest attempt. The status shows it as missing meanwhile.
