# A saved variable that no step has changed rolls everything back

**Still open.** (other) Losing the only copy of a variable that was written, saved and not changed since rolls the workspace back, though the checkpoint has its value. Give frozen variables two copies too.

**How it showed.** [The thirteenth check](../promise-check-13.md) found it at `dd8ab6c7`. A table was written and saved, and a head with two copies trained on it. Killing the table's machine undid 100 steps, in 3 runs of 3. None was lost if that checkpoint had first been restored.

**Cause.** `shards/inventory` and `shards/rehoming` load a shard again only if no step has written it since it was loaded. They do not ask whether any has since it was saved.

**A way out, not tried.** Load a shard under its present version whenever the last checkpoint holds that.

**Test.** `tests/open_bugs/test_open_copies_and_resends.py`.
