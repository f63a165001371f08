# A forgotten loop leaves batches out of its callback

**Found by** the test pass on the fixes of stores and calls, at `bf8fd6ce`. `dd8ab6c7` leaves them out at every resumption.

**How it showed.** A program was killed in its fifth callback, and 64 other loops then stopped early. Started again, it ended well with no call for batches 4 to 19. The case of 1,000 saves was only read in the code.

**Cause.** The count of reported batches goes with the loop's entry, in `crates/ledger/src/workspace/outside_writes.rs`. `Callback.catch_up` takes a missing count to mean that nothing is owed, even if the loop is listed as forgotten.

**Fix.** The count is kept apart from the entry, until the loop or its run ends. A first fix still let it go after 1,024 forgotten loops. Now it is charged to its owner's `record_bytes`, as a run is.
To raise for a missing count would not do, since a finished loop has none either.

**Test.** `test_a_loop_that_the_masters_have_forgotten_still_reports_every_batch` in `tests/client/test_fit_resumed_callbacks.py`. The coordinator's `a_callbacks_count_outlasts_any_number_of_later_loops` and `counts_are_charged_to_the_owners_records`.

**Cost.** A number in each manifest for each forgotten loop that has a callback, and about 1.7 kB of `record_bytes`. An owner who is past that limit can begin no new loop.
