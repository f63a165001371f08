# One brief failure of the store failed a warm start

**How it showed.** The store was away for under a second while a task of 512 MiB copied twelve ranges. The copy never went on, and raised `Unavailable`.
This came with [warm starts taking turns](warm_starts_at_once_escape_task_memory.md), and was in no release.

**Cause.** A task keeps the buffers of a range that has failed, and lets no other of that user's begin if those leave no room. The leader gave the failed
ranges' turns to the next in its queue. So each side waited for the other.

**Fix.** A range that has failed keeps its turn at the leader, and is asked for again a second later, unless its task is absent.

**Test.** `ranges_that_the_store_has_failed_keep_their_turns`, in `crates/coordinator/src/tests/first_values.rs`.

**Cost.** A copy whose file keeps failing holds its share of the store's slots until it is given up.
