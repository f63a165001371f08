# A save retires a backup's repair for a moment

**Still open.** (other) Just after a put-back, `keep` or `restore` may say that the backup's checkpoint is no longer kept, if the leader had saved that one unasked. It is listed again moments later, so make the call again.

**Found by** the simulator, in `named-backups` 1600022285 at `cf36aad2`, which was one seed in 40,000.

**Cause.** [The fix for other checkpoints](save_retires_the_backups_checkpoint_too_soon.md) raises the number of the newest that stay, and an interim one is never among those. Nothing is deleted while the repair is owed, and the next inspection takes it from the backup again.

**Fix.** None has been built. Retention would have to spare the fallback by its serial number, which changes how the log is applied.

**Test.** `nor_if_that_checkpoint_is_a_repair`, in the coordinator's `tests/repairs/going_back.rs`.
