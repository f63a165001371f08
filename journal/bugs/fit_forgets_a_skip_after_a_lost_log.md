# `fit` reported a skipped batch as trained on, after the log was lost

**How it showed.** The masters' disks were put back under random programs. One loop over a dataset reported 33 steps and one skip, where a serial run has 32 and two.

**Cause.** A dataset's skip [takes two steps](fit_counts_a_skipped_index_twice_after_a_paused_twin_wakes.md), and a checkpoint can hold the first without the mark. An exact loss lists the mark, so the loop goes back to that batch.
Any other loss does not, and the loop went on from the next batch. The rows were rightly left out, but neither the report nor the history said so.

**Fix.** If the last batch that stands was a skip and now lacks its mark, the loop goes back to it, and so marks it again.

**Test.** `test_it_reports_a_skip_whose_mark_was_lost_with_the_log`, in `tests/client/fit_recovery/test_fit_skipped_rows.py`.

**Cost.** None.
