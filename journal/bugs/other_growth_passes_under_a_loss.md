# Another growth passes for the one that stands, under a loss

**Found by** the test pass on fixes, by reading. It came of [an earlier fix](rerun_growth_raises_for_the_loops_loss.md), so `dd8ab6c7` does not have it.

**How it showed.** A hashed table of 100 rows had been doubled, and its session had a loss to hear of. `grow(table, 3)` returned, and the table still had 200 rows.

**Cause.** That session cannot read the record of hashes, so the call accepted the size of any reserve.

**Fix.** A second session reads the record, and the growth is planned as it is without a loss.

**Test.** `test_a_loss_lets_no_other_growth_pass_for_the_one_that_stands` in `tests/client/test_programs_run_again.py`.

**Cost.** One more connection, in that case alone.
