# Full save writes nothing after a failed one

**Found** at `dd8ab6c7`, by the independent test pass on the record of clients.

**How it showed.** A full save returned an ordinary one's checkpoint, which had since decayed.

**Cause.** A full save that had failed could be joined for 15 minutes.

**Fix.** What it has done is forgotten as soon as no full save is in the queue, unless a new leader is still waiting for its repeat.

**Test.** `crates/coordinator/src/tests/save_answers.rs`.

**Cost.** A full save that fails must begin afresh.
