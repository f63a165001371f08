# Named save takes in later steps after a change of leader

**Found** at `dd8ab6c7`, by the independent test pass on the record of clients.

**How it showed.** A name that was asked for at step 10 was given to step 20.

**Cause.** The repeat took a new place, and saw only its own session's later steps.

**Fix.** [A save has one place](../a-saves-place.md). The next leader finishes the first cut under its name.

**Test.** `crates/coordinator/src/tests/save_places.rs`.

**Cost.** Three more small records for each save, from log version 12. Until every master reads that, such a repeat raises.
