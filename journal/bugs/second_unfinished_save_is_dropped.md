# Second unfinished save is dropped

**Found** at `dd8ab6c7`, by the independent test pass on the record of clients.

**How it showed.** Of two saves that raised `SaveUnfinished`, only the older went on.

**Cause.** Every waiting save was dropped with its caller.

**Fix.** The newest goes on too, and has the steps of all those between.

**Test.** `crates/coordinator/src/tests/save_places.rs`.

**Cost.** The shards hold one more pin during an outage.
