# A backup that was tried after an older one lost its checkpoints

**How it showed.** A cluster was started on too old a backup, and went back to it. It was stopped, and started on a later one. Within seconds that
backup's manifest and its later checkpoints had been deleted.

**Cause.** The base checkpoint was now the older backup's, which the later one held too. So the first inspection found nothing missing, read no older
manifest, and let the sweep go ahead.

**Fix.** If the store has gone back and the base is not the newest kept checkpoint, the store's own manifests are read even though the base is whole.
Their newest whole checkpoint is kept, and can be restored. The workspace stays where it is, since it may have run steps meanwhile.

**Test.** `a_backup_that_is_tried_after_an_older_one_keeps_its_checkpoint`, in the coordinator's `tests/repairs/going_back.rs`.
