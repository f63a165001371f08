# A move during a rescue copies from the leaving machine

**Found by** the test pass on the last fixes to the core.

**How it showed.** A shard was 12 s into its rescue when a program moved it to another machine. The move raised `Unavailable` after 24 s, and the agent stayed for its whole notice. No step was lost.

**Cause.** A shard kept its old home until it had a copy at its destination. So the rescued copy stood by, and the move sent the shard over the leaving machine's link a second time.

**Fix.** A shard that has all its copies on machines that stay hands over first. The move then starts from the new home. A revoked user's move no longer ends a rescue that goes to the same task.

**Test.** `a_move_during_a_rescue_starts_from_the_new_home`, in the coordinator's `tests/notices.rs`.

**Cost.** None.
