# `fit` trains on without a step that its callback ran

**How it showed.** In [the fourth check](promise-check-4.md), a loop with `in_flight=1` and `save_every=5` had an `on_result` that changed a variable at batch 4, as one that lowers a learning rate would.
A shard was lost at batch 7. The loop replayed from batch 5 and returned, and the total was 9 where an undisturbed run gives 1,009. It warned that a step which was not its own had been undone.
When the masters' log was lost instead, it gave the same total and no warning. Only the report's `losses` showed anything.

**Cause.** A checkpoint can hold a batch and not the steps that the callback runs for it, since those are submitted later. With 16 steps in flight, that is so for the last 16 batches of every checkpoint.
The callback is called again only for batches that run again, and `Start.is_lost` looks only at the steps from before the loop. So the loop acknowledges the loss for the whole run.
`Loop._note` warns only of the steps that a loss lists, and after a lost log it lists none.

**Still open.** No fix has been tried. The loop could note, after each call of `on_result`, the session's newest step that is neither its own nor an evaluation, together with that batch's index.
If a rollback undoes such a step and leaves its batch standing, the loop would raise `StepsLost`, as it does for [the steps before it](bug-fit_trains_on_after_losing_the_weights_written_before_it.md).

**Test.** `test_a_step_that_its_callback_ran_after_a_save_is_run_again_or_its_loss_is_raised`, in `tests/client/test_fit_callbacks.py`, is expected to fail.
