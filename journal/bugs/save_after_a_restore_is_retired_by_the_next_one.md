# Save after a restore is retired by the next one

**Found** at `dd8ab6c7`, by the independent test pass on the store.

**How it showed.** A confirmed save was retired by the next, while four older ones stayed.

**Cause.** It was answered with the old checkpoint that had been restored.

**Fix.** The base answers only if it is the newest, or has the name that is asked for.

**Test.** `crates/coordinator/src/tests/save_answers.rs`.

**Cost.** Such a save makes a checkpoint, with no parts.
