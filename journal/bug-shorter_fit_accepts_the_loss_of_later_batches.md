# A shorter call of a loop accepts the loss of that loop's later batches

**How it showed.** A random program called `sw.fit` for 6 batches with `final_save=False`, and then again under the same name with `steps=2`. Undisturbed, the second call does nothing.
With a rollback between the two, it ran 2 batches again and acknowledged the loss of all 6, so the program went on without the other 4. Only the report's `losses` and `lost_steps` showed it.

**Cause.** A loop took every undone batch under its name for one that it would run again, even if the batch lay past the end of this call.

**Fix.** The session notes how many batches its calls of each loop have run, so it does not matter what a loss lists. A call that meets a rollback and would end short of that raises `StepsLost`.
If its end is known, it acknowledges nothing, and a longer call can make the loss good. If a function or an iterator runs out, it raises then, once. A call that is out of `seconds` runs those batches again.
The note lapses when the program itself restores or acknowledges a loss.

A session answers only for the batches that it has asked for. So a program that is run again, and reaches its longer call later, goes on as before. So does a new program that never asks for more,
since nothing tells the two apart: it gets every batch that it asks for, and the report lists the loss.

**Test.** `test_a_shorter_call_of_a_loop_does_not_accept_the_loss_of_its_later_batches` and the five after it, in `tests/client/test_fit_names.py`.

**Cost.** After such a rollback, a call may run past its `seconds`, as it already did for its own lost batches.
