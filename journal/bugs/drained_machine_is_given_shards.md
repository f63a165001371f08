# A machine was called drained while it was loading a shard

**How it showed.** A drain during a reshard returned at once. The reshard then made that machine a shard's only home, and stopping
it rolled the workspace back.

**Cause.** A machine counted as in use only for the shards in the ledger and the installed plans, and not for copies in the
making.

**Fix.** A machine is in use while any copy is on its way to it, from a reshard or from a stream. So the drain waits until that
shard has been moved off again.

**Test.** `a_machine_that_is_loading_a_new_shard_is_not_drained_until_that_has_moved_off`, in
`crates/coordinator/src/tests/maintenance.rs`.
