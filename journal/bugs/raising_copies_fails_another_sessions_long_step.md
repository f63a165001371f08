# Raising copies fails another session's long step

**Still open.** (other) Raising a variable's `copies` restarts the workspace's running steps, so doing it again and again for 25 s fails a long one with `Unavailable`. Give variables their copies when you make them.

**Found by** the independent test pass on leads, at `dd8ab6c7`.

**How it showed.** Every 2 s, one session made a variable and then asked for a second copy. Another's long step, which used no variable, raised "it was interrupted by one failure after another".

**Likely cause.** Each new copy gives `Interruption::NewHolders`, for which `interrupt_for_shards` in `crates/coordinator` ends the epoch and counts a restart against the running steps. `reconcile` in `shards/reconciler.rs` puts off only slight flaws for a harried step.

**Test.** `test_a_long_step_outlasts_another_sessions_new_copies` in `tests/open_bugs/test_open_neighbours.py`.
