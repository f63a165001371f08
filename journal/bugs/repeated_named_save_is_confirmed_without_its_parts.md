# Repeated named save is confirmed without its parts

**Found** at `dd8ab6c7`, by the independent test pass on the store.

**How it showed.** A save under a name that its step had, even a full one, was confirmed though a part was missing.

**Cause.** It was answered from the ledger, and `keep` looked at the store only for known damage.

**Fix.** Such a save takes the ordinary path. Any other checkpoint is listed before it is named or returned.

**Test.** `crates/coordinator/src/tests/save_answers.rs`.

**Cost.** One listing for each naming, which so needs the store.
