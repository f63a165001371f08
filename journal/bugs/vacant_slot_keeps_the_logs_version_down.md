# A vacant slot keeps the log's version down

**Found by** following a lead of the test pass on the operator's tools.

**How it showed.** After `masters add` of an address at which no master ever ran, an upgrade left the log at its old version, and so left out every fix that needs the new one.

**Cause.** The leader waited for every member slot to say which versions it reads.

**Fix.** It waits only for voters, and for others that answer. A master of the old release that comes later is refused, as it is after any upgrade.

**Test.** `a_member_slot_that_nobody_has_taken_does_not_keep_the_logs_version_down`, in the consensus crate's `tests/faults`.

**Cost.** None.
