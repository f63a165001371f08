# A put-back tells no loss in a workspace that the backup lacks

**Found by** the test pass on the fixes to the store, at `25d0828b`.

**How it showed.** A workspace was newer than the backup, and the cluster was stopped. Its variable gave `CheckpointError`, and was dropped. `sw.fit` then took its loop for done, and saved the first value.

**Cause.** There was no checkpoint to fall back on, so no rollback told that the steps were lost.

**Fix.** The drop rolls the workspace back to step 0, if every checkpoint is damaged and no shard has anything that a step wrote. To roll back unasked would empty a workspace that a later backup can bring back.

**What is left.** If another variable still has its rows, the drop is an ordinary one, and the steps stand. [A finished loop then still counts as done](finished_loop_saves_first_values_in_place_of_its_lost_final_save.md).

**Cost.** The same rollback follows a drop when the only checkpoint's parts are missing for any other reason. It is told.

**Test.** `a_workspace_that_the_backup_lacks_tells_its_loss_once_a_lost_variable_is_dropped`, in the coordinator's `tests/repairs/going_back.rs`.
