# Named save is confirmed without a variable

**Found** at `dd8ab6c7`, by the independent test pass on the record of clients.

**How it showed.** The leader died while a named save held a drop back. Both succeeded, and no checkpoint had the variable.

**Cause.** The next leader inherited the save with no caller, let the drop go first, and took the repeat for a new save.

**Fix.** [A save has one place](../a-saves-place.md). The log says whose the save under way is.

**Test.** `crates/coordinator/src/tests/save_places.rs`.

**Cost.** Three more small records for each save, from log version 12.
