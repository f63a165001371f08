# `fit` raises after a rollback if its callback sets the learning rate

**How it showed.** A loop with 16 steps in flight had an `on_result` that wrote the learning rate after each batch. It raised `StepsLost` after every rollback to one of its own saves. So did one that reset the loop's metric now and then.

**Cause.** A checkpoint holds its last 16 batches without their callbacks' steps. [The fix for losing those in silence](fit_trains_on_without_its_callbacks_step.md) could only raise.

**Fix.** The loop keeps each such step's feeds until a save holds it, and notes how many batches had been submitted before it. After a rollback it runs the step again at that place, under its key.
Calling the callback again would not do, since one that keeps its own state, as a schedule may, would then make another change, or none.
It still raises where the step would not do the same again, or its place has gone by. `docs/promises.md` lists the cases.
A step that was run to make the first batch no longer counts as one from before the loop, which made a rollback to the start raise.

**Test.** `test_changes_at_every_batch_end_as_in_a_serial_run` and `test_it_runs_the_step_again_whoever_accepted_the_loss_and_however_it_was_made`, in `tests/client/test_fit_callbacks.py`.
The tests that wanted `StepsLost` now make a change that cannot be repeated.

**Cost.** The session keeps those feeds, up to 1 GiB. The loop waits for each step that it runs again.
