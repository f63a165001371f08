# `fit` resumes after a crash without a step that its callback was to run

**How it showed.** It was found beside [the loss of such a step in a rollback](bug-fit_trains_on_without_its_callbacks_step.md). A program whose `on_result` changes a variable at batch 4 crashed once that batch had committed,
and before the callback had run. It was run again, resumed at batch 5, and never made the change. The same follows, with a warning if the loss is exact, if a rollback undoes the change while the program is down.

**Cause.** A batch and its callback are not one step. A loop resumes after the last batch in the history, and nothing there says for which batches the callback has run.

**Still open.** No fix has been built. To call it again for the last `in_flight` batches would repeat the changes that it had made, and their results may have expired. To refuse would stop every program
with a callback from resuming, though most only log.

**Test.** `test_a_program_that_crashes_before_its_callback_still_makes_the_change`, in `tests/client/test_fit_callbacks.py`, is expected to fail.
