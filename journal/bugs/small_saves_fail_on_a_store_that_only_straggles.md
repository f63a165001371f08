# Small saves fail on a store that only straggles

**Found by** the independent test pass on known bugs and review, at `dd8ab6c7`.

**How it showed.** The bucket took 0.4 s a request, and 2.5 to 9 s more for one in 17. Sessions sent bursts of steps and saves. Some saves said that the store "made no headway for 25s", though it had answered over 80 of their workspace's requests in that time. With one save at a time, none of 137 failed.

**Cause.** A workspace of under a megabyte was credited with no progress, and each save was charged its whole wait, even that behind earlier saves.

**Fix.** [A save's wait begins afresh when one ahead of it is confirmed](../headway-at-the-store.md).

**Test.** `test_small_saves_queue_behind_others_whose_requests_straggle` in `tests/cluster/test_queued_small_saves.py`.
