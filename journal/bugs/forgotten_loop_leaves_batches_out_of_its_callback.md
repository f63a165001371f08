# A forgotten loop leaves batches out of its callback

**Still open.** (wrong answer) If a killed `sw.fit` is resumed only after 64 other loops of its workspace have been left unfinished, or after 1,000 saves, `on_result` is not called for the batches that were in flight, and nothing says so. Resume it sooner, or look for those keys in `session.history()`.

**Found by** the test pass on the fixes of stores and calls, at `bf8fd6ce`. `dd8ab6c7` leaves them out at every resumption.

**How it showed.** A program was killed in its fifth callback, and 64 other loops then stopped early. Started again, it ended well with no call for batches 4 to 19. The case of 1,000 saves was only read in the code.

**Cause.** The count of reported batches goes with the loop's entry, in `crates/ledger/src/workspace/outside_writes.rs`. `Callback.catch_up` takes a missing count to mean that nothing is owed, even if the loop is listed as forgotten.

**Test.** `test_a_loop_that_the_masters_have_forgotten_still_reports_every_batch` in `tests/open_bugs/test_open_resumed_callbacks.py`.
