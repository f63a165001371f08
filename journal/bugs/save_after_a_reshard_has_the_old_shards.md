# Save after a reshard has the old shards

**Found** at `dd8ab6c7`, by the independent test pass on the store.

**How it showed.** A fork of a save that followed a reshard refused the workspace's own steps.

**Cause.** The base checkpoint answered a save if it had the same step and ids.

**Fix.** It must have the same declarations too.

**Test.** `crates/coordinator/src/tests/save_answers.rs`.

**Cost.** Such a save makes a checkpoint, with no parts.
