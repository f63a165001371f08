# A shorter call of a loop accepts the loss of that loop's later batches

**How it showed.** A random program called `sw.fit` for 6 batches with `final_save=False`, and then again under the same name with `steps=2`. Undisturbed, the second call does nothing.
With a rollback between the two, it ran 2 batches again and acknowledged the loss of all 6, so the program went on without the other 4. Only the report's `losses` and `lost_steps` show it.

**Cause.** A loop takes every undone batch under its name for one that it will run again, even if the batch lies past the end of this call.

**Still open.** No fix has been tried. One would raise `StepsLost` if a loss lists a batch past the call's end. It must also deal with losses that list nothing, with sources whose end is not known beforehand,
and with a program that is run again and reaches its longer call later, which is right as it is.

**Test.** `test_a_shorter_call_of_a_loop_does_not_accept_the_loss_of_its_later_batches`, in `tests/client/test_fit_names.py`, is expected to fail.
