# Named full save lacks a variable dropped after it

**Found** at `dd8ab6c7`, by the independent test pass on the store.

**How it showed.** A large full save was confirmed under its name without a table that was dropped only afterwards.

**Cause.** Only the first stage held a drop back, and the check of a named save compared only the step.

**Fix.** [A save has one place](../a-saves-place.md). Every stage holds a drop back, and each is checked against the variables of the place.

**Test.** `crates/coordinator/src/tests/save_places.rs`.

**Cost.** A drop waits for the whole of a full save. Ordinary saves pass it meanwhile.
