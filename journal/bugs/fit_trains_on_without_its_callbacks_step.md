# `fit` trains on without a step that its callback ran

**How it showed.** In [the fourth check](../promise-check-4.md), a loop with `in_flight=1` and `save_every=5` had an `on_result` that changed a variable at batch 4, as one that lowers a learning rate would.
A shard was lost at batch 7. The loop replayed from batch 5 and returned, and the total was 9 where an undisturbed run gives 1,009. It warned that a step which was not its own had been undone.
When the masters' log was lost instead, it gave the same total and no warning. Only the report's `losses` showed anything.

**Cause.** A checkpoint can hold a batch and not the steps that the callback runs for it, since those are submitted later. With 16 steps in flight, that is so for the last 16 batches of every checkpoint.
The callback is called again only for batches that run again, and `Start.is_lost` looks only at the steps from before the loop. So the loop acknowledges the loss for the whole run.
`Loop._note` warns only of the steps that a loss lists, and after a lost log it lists none.

**Fix.** While a loop calls `on_result` or asks for a batch, the session notes each step that the same thread submits, with the batch's index (`_session/side_steps.py`). Evaluations are left out,
whatever their keys. After a rollback the loop looks for those steps in the history. If one is missing and its batch will not run again, it [runs that step again](fit_raises_for_a_callback_that_sets_the_learning_rate.md) or raises `StepsLost`, whoever has acknowledged the loss.
An iterator is never asked twice, so that goes for any of its steps. The notes outlast a call that raises, so the next call on that session finds the same until the program acknowledges the loss.
A step that the callback leaves to another thread or another session is [not seen as the loop's](fit_misses_a_step_that_its_callback_handed_on.md).

**Test.** `tests/client/test_fit_callbacks.py`. It also shows that callbacks which evaluate, log and save do not end the loop, and that a change whose batch is undone is made again.

**Cost.** Counts that an evaluation keeps in plain variables are changes too,
and so is a reset of a metric that the loop itself updates. The session keeps a key for each such step until the loop returns.
