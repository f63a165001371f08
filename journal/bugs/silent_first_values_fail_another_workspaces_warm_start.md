# Silent first values fail another workspace's warm start

**Still open.** (other) If the store leaves the writes of some workspaces' large warm starts unanswered, another workspace's that waits behind them on a task with little memory can raise `Unavailable` too. Start it again once those have failed.

**Found by** a reading of [the design that keeps workspaces apart](../workspaces-apart-at-the-store.md), and then shown on real processes.

**How it showed.** Three workspaces started from a file of 64 MiB on a task of 512 MiB, and the bucket ignored their writes. A fourth failed after 15 s. Beside one such workspace it succeeded after 21 s, or after 3 s on a task of 4 GiB.

**Cause.** Copies of first values wait for memory, and those that wait share a failure of the store (`Job::shares_failure_of`). Otherwise each would take 15 s in turn to find that the whole store is silent.

**Fix.** None has been built. Saves go ahead with their buffers on disk, but a copy also holds a window of its source, which a load or the reader of files allocates.
To go ahead with smaller parts would leave a large variable in tens of thousands of them.

**Test.** `test_a_warm_start_does_not_fail_for_the_silence_of_others`, in `tests/open_bugs/test_open_silent_first_values.py`.
