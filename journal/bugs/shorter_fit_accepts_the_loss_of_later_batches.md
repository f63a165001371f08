# A shorter call of a loop accepts the loss of that loop's later batches

**How it showed.** A random program called `sw.fit` for 6 batches with `final_save=False`, and then again under the same name with `steps=2`. Undisturbed, the second call does nothing.
With a rollback between the two, it ran 2 batches again and acknowledged the loss of all 6, so the program went on without the other 4. Only the report's `losses` and `lost_steps` show it.

**Cause.** A loop takes every undone batch under its name for one that it will run again, even if the batch lies past the end of this call.

**What was tried first.** A fix was tried and undone. The session noted how many batches its calls of each loop had run, and a call that met a rollback and would end short of that raised `StepsLost`.
That broke a program which calls `fit` with `steps=2`, 4 and 6 under one name, fails part of the way, and is tried again in the same session after a rollback. It ends right as it is,
since its longer calls run the lost batches again. With the fix its first call raised, and went on raising at every retry that did not acknowledge the loss.
At that call nothing tells such a program from one that will never ask for more. Leaving out the calls that raised would not do, since the program can also fail between two calls.

**Fix.** The call raises after all, since [a loop replays only its own batches](../fit-owns-its-session.md) and may accept only the losses that it makes up for. The program that is tried again must acknowledge.

**Test.** `test_a_shorter_call_of_a_loop_does_not_accept_the_loss_of_its_later_batches`, in `tests/client/test_fit_names.py`, and the three after it.
