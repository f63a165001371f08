# A save straight after a restore retires the oldest checkpoint

**Still open.** (other) A save straight after the restore of an older checkpoint counts as a new one, and retires the oldest. If that is the restored one, its values stay under the new id, and its own id is "no longer kept". Name a checkpoint that you will restore twice.

**Found by** the independent test pass on the fixes to saves, at `72fdbe3f`. `dd8ab6c7` does not have it.

**How it showed.** With five checkpoints kept, `restore(oldest)`, `save()` and `restore(oldest)` raised `CheckpointError`.

**Cause.** So that a save's answer stays as long as a new checkpoint would, `record_checkpoint_as` in `crates/coordinator/src/snapshots/saves.rs` records a twin of a base that is not the newest. Moving the base to the end of the list would retire nothing. That is untried.

**Test.** `test_a_save_of_nothing_new_leaves_the_restored_checkpoint` in `tests/open_bugs/test_open_restores_and_loaders.py`.
