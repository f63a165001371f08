# A move over a breaking link never ended

**How it showed.** A shard needed 12 s to cross a link that was reset every 6 s. `session.move` had no outcome.

**Cause.** A failed stream began again with no count, and the move's wait passed for honest work.

**Fix.** The work of a failed stream is charged to the moves that it served, in [the account of stalls](../one-account-of-stalls.md), just as an undone attempt is to its step. A second copy, for which no call waits, still goes on trying.

**Test.** In the coordinator's `tests/stalls/silences.rs`, `a_move_whose_link_keeps_breaking_fails_in_time`.
