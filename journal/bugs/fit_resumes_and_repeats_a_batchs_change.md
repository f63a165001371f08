# `fit` resumes, and repeats the change that made a batch

**How it showed.** A function of the index added 1,000 to a variable as it made batch 4. A loop of five batches was resumed to make ten, and ended with 2,010 where one loop gives 1,010. An iterator did the same.

**Cause.** A loop that resumes asks a function for the last batch that has committed, to check that it is the same work, and takes an iterator through all of them. Their steps have new keys each time.
[The fix for retries](fit_repeats_or_loses_a_batch_functions_change.md) needs the batch that the first call gave. So it does not help either if that call raised an error that the loop retries, if a rollback
undoes only some of its changes, or if the checkpoint holds them without their batch, and the loop has let that batch go.

**What was tried first.** We tried making up those steps' keys from the loop's name, the index and their order in the call. That gave 1,010. But a function that writes a rate from state of its own then raised `KeyConflict`,
and one whose step fetches over 64 KiB raised `ResultExpired`, so neither loop could resume at all. A refusal has the same fault: the loop learns of a change only as it is made, and most, such as setting a rate, do no harm twice.
A step to which the program gives a key is applied once.

**Fix.** Now [a loop replays only its own batches](../fit-owns-its-session.md), and its session refuses such a change.

**Test.** `test_a_loop_that_resumes_has_no_change_to_repeat_with_a_batch`, in `tests/client/test_fit_callbacks.py`.
