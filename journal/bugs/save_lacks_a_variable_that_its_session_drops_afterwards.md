# Save lacks a variable that its session drops afterwards

**Found** at `dd8ab6c7`, by the independent test pass on the record of clients.

**How it showed.** After a broken connection, a save returned a checkpoint from after its session's later drop.

**Cause.** An unnamed save that had left the queue was made a second time.

**Fix.** [A save has one place](../a-saves-place.md). A repeat gets the first checkpoint.

**Test.** `crates/coordinator/src/tests/save_places.rs`.

**Cost.** Three more small records for each save, from log version 12.
