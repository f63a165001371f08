# A read started again for ever

**How it showed.** Over a path that dropped large packets, `read` and `export` neither returned nor raised.

**Cause.** Each new pin and read was a new call, with a new 25 s.

**Fix.** The pin that follows an interrupted read, and the reads of that snapshot, date from the reader's first attempt in [the account of stalls](../one-account-of-stalls.md). The lost links therefore add up.

**Test.** In the client's `tests/session/stalls.rs`, `a_read_that_keeps_starting_again_has_one_patience_for_all_its_attempts`.
