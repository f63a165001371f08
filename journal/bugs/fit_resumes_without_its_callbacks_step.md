# `fit` resumes after a crash without a step that its callback was to run

**How it showed.** It was found beside [the loss of such a step in a rollback](fit_trains_on_without_its_callbacks_step.md). A program whose `on_result` changes a variable at batch 4 crashed once that batch had committed,
and before the callback had run. It was run again, resumed at batch 5, and never made the change. The same follows, with a warning if the loss is exact, if a rollback undoes the change while the program is down.

**Cause.** A batch and its callback are not one step. A loop resumes after the last batch in the history, and nothing there says for which batches the callback has run.

**What was tried first.** We built two fixes, and undid both. Each resumes `in_flight` batches early, asks for their results by key, and calls `on_result` for them. The first does so if the history ends with a batch.
The second does so only if no other step lies among or after those batches, so that it can repeat no change.

| The program that crashed | Right | First | Second |
|---|---|---|---|
| It had yet to make its one change | 1,010 | 1,010 | 1,010 |
| The same, and it fetches over 64 KiB, which is not kept | 1,010 | **10** | **10** |
| It had made the change, and now has more steps in flight | 1,010 | **2,010** | 1,010 |
| It makes a change at every batch | 10,010 | **7,010** | **7,010** |

Both also call back twice for batches that had been reported. With the second, a job whose callback ends the program at every hundredth batch, to be started again, never got past the first hundred.
A callback that has run and made no change leaves the same history as one that has yet to run, so any rule repeats the one or leaves out the other. To refuse would stop every program with a callback from resuming,
though most only log. A step to mark each callback's end would double their steps, and still could not bring back a result that is not kept.

**Fix.** Now [a loop replays only its own batches](../fit-owns-its-session.md), and its session refuses a callback's change.

**Test.** `test_a_program_that_could_crash_before_its_callbacks_change_is_refused_if_it_does_not`, in `tests/client/test_fit_callbacks.py`, and the test after it.
