# A restore gave up the shards for parts that were gone

**How it showed.** After the store was put back, `restore` accepted a checkpoint that had gone with it. The live shards were given up, and every read
failed.

**Cause.** A restore asked only about the damage that a scrub or a save had come across.

**Fix.** A restore that is due waits for a listing of the workspace's folder (`durability/restore_check.rs`). That and each whole inspection record
the missing parts of every kept checkpoint, so the status shows them too.

**Test.** In the coordinator's `tests/repairs/rewrites.rs`: `a_restore_of_a_checkpoint_that_went_with_the_store_is_refused` and
`a_restore_changes_nothing_while_the_store_is_away`.

**Cost.** A restore takes one listing longer, and raises `Unavailable` while the store is away.
