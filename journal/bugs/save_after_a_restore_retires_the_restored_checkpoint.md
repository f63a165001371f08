# A save straight after a restore retires the oldest checkpoint

**Found by** the independent test pass on the fixes to saves, at `72fdbe3f`. `dd8ab6c7` does not have it.

**How it showed.** With five checkpoints kept, `restore(oldest)`, `save()` and `restore(oldest)` raised `CheckpointError`.

**Cause.** So that a save's answer stays as long as a new checkpoint would, `record_checkpoint_as` in `crates/coordinator/src/snapshots/saves.rs` records a twin of a base that is not the newest. Moving the base to the end of the list would retire nothing.

**Fix.** Such a twin retires nothing, until twice as many checkpoints are kept as usual. The next save of anything new retires as always. Moving the base was not tried, since checkpoints are kept in the order of their serial numbers.

**Test.** `test_a_save_of_nothing_new_leaves_the_restored_checkpoint` in `tests/open_bugs/test_open_restores_and_loaders.py`.
