# Orderly restarts count as failures

**How it showed.** Found by the independent test pass on shards and commits. After three SIGTERMs a machine was called slow, and got no shards back.

**Cause.** Every closed connection was an outage.

**Fix.** A machine that is draining has no outage by stopping, and its links are not blamed.

**Test.** `orderly_restarts_are_not_held_against_a_machine` in the coordinator's `tests/notices.rs`.
