# A loader with more batches than its length ends `sw.fit` at a rollback

**Found by** the test pass on untried promises, at `f863f90e`.

**How it showed.** A `DataLoader` with several workers gave eight batches, and said that it had seven. A rollback of the last raised `StepsLost` for batches "past the end of this call", on every call.

**Cause.** The loop drew past the length, and still judged losses by it.

**Fix.** An iterable's length rises with what has been drawn. Before a loss is refused for being past the end, the loop looks whether those batches follow.

**Test.** `test_a_loader_that_gives_more_batches_than_its_length_has_them_all_replayed` in `tests/client/test_programs_run_again.py`.

**Cost.** None. `sw.evaluate` still refuses to go through such a loader again beyond 256 MiB, since only a true length shows that it has begun again.
