# A paused program took its own files for new, and read their first batches twice

**How it showed.** A program of two nights was frozen between two loops on the second night's files. Its successor went through the first night's loops, which put the dataset back in the old files.
The first woke, began its next loop at the first batch, and both reported success with 40 of 200 rows trained on once too often.
In rarer cases a loop went on from a restart that had landed just before its own claim, or took that claim for another session's when the answer was lost. And a second call of `sw.fit` went on where the first had been refused.

**Cause.** A loop asked whether the dataset had been [claimed](paused_twin_trains_on_rows_of_a_replayed_restart.md) from it only after restarting it for new files, and only once.

**Fix.** A loop first looks at the moves that were made under later claims than its session's. It raises if one took the position out of its files, or if the last left it anywhere but where the loop needs it.
It goes on raising until the dataset is restarted or put back. After it has stopped a pending move with a claim of its own, it looks whether the move came first.

**Test.** `test_a_paused_program_does_not_take_its_files_for_new_after_its_successor_has_read_older_ones`, `test_a_loop_notices_a_restart_that_lands_just_before_its_claim` and the tests after each, in `tests/client/fit_recovery/test_fit_twins.py`.
