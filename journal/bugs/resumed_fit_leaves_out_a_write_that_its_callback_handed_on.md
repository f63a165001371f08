# A resumed loop leaves out a write that its callback handed on

**Found** at `dd8ab6c7`, by the independent test pass on known bugs and review.

**How it showed.** `on_result` had another thread write a variable at batch 4, and the program was killed just before. Run again, it ended with 10 for 1,010.

**Cause.** Nothing recorded which callbacks had returned, and a loop resumed after the last batch that had committed.

**Fix.** A named run's loop tells the leader as each callback returns. A loop that resumes first reports the batches beyond that, with the results that the log has kept. If one is gone it raises `ResultExpired`, once.
The same holds within a program, for the batches that were in flight behind a callback that raised. [The options](../every-batch-reaches-its-callback.md) are in the journal.

**Test.** `tests/client/test_fit_resumed_callbacks.py`, and the coordinator's `how_far_a_callback_has_come_outlasts_the_loops_program_and_the_log`.

**Cost.** A request and a record for each batch of such a loop, which nothing waits for. A manifest that holds the count has format 8. The last callbacks before a kill can be called twice, so a write that they hand on needs a key.
A killed loop whose results are over 64 KiB, or went with the log, takes two calls to resume.
