# A saved variable that no step has changed rolls everything back

**How it showed.** [The thirteenth check](../promise-check-13.md) found it at `dd8ab6c7`. A table was written and saved, and a head with two copies trained on it. Killing the table's machine undid 100 steps, in 3 runs of 3. None was lost if that checkpoint had first been restored.

**Cause.** `shards/inventory` and `shards/rehoming` load a shard again only if no step has written it since it was loaded. They do not ask whether any has since it was saved.

**Fix.** A shard with no copy left is loaded under its present version if the last checkpoint holds that (`needs_no_rollback`). This goes by shard, since a sparse step may write the others while it loads. It is not done while the log is in doubt or the checkpoint is known to be flawed.

**Test.** `tests/cluster/test_reloads.py`, and the coordinator's `tests/reloads.rs`.

**Cost.** None.
