# A growth that is run again raises for its loop's loss

**Found by** the second test pass on the clients, as a lead.

**How it showed.** A program grew a table and then called `sw.fit`. Run again after a rollback of the loop's batches, it got `StepsLost` from `grow`, though `fit` would have recovered.

**Cause.** A repeated growth saves again, and a save is refused until a loss is acknowledged.

**Fix.** If the table had already grown and the last checkpoint has that size, `grow` returns, and the next call hears of the loss.

**Test.** `test_a_growth_that_stands_leaves_a_later_loss_to_the_loop` in `tests/client/test_programs_run_again.py`.

**Cost.** In that case a second session [reads the table's record of hashes](other_growth_passes_under_a_loss.md).
