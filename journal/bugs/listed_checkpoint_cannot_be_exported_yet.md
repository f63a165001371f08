# A checkpoint that is listed cannot be exported yet

**Found by** [the fourteenth check of the promises](../promise-check-14.md), twice, and nine times by a later record of clients.

**How it showed.** One session listed a checkpoint that another was still saving. `stepwise export` of it said that the workspace had no such checkpoint.

**Cause.** The list came from the masters' log, and an export reads the store's manifest, which follows the log.

**Fix.** The list waits for a manifest if the last one of this term lacks any of its checkpoints or names. If the store is failing, or fails that manifest, the list is given all the same, since it is true and never needed a store.
To leave such a checkpoint out was weighed too. But the same record retires an older one, so the list could have had neither.

**Cost.** `checkpoints()` can wait for one manifest, just after a save or a change of leader. If the store falls silent just then, it waits until that is noticed, within 30 s.

**Tests.** `test_a_checkpoint_that_is_listed_can_be_exported` and `test_checkpoints_are_listed_while_the_store_refuses_their_manifest`, in `tests/cluster/test_exports_beside_saves.py`.
