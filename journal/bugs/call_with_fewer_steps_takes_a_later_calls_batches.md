# A call with fewer `steps` takes a later call's batches

**Found by** the test pass on the fixes of stores and calls, as a lead.

**How it showed.** A program called one loop with `steps=8` and then with 20, and crashed in the second call. Run again, its first call gave batches 11 to 19 to the wrong callback. With no callback there, they went to none, in silence.

**Cause.** Any call settled all that the loop's callback was owed, and then ended the loop.

**Fix.** A call reports only batches before its own end. If later ones are owed, it keeps the count and leaves the loop unended.

**Test.** `test_a_call_with_fewer_steps_leaves_later_batches_to_the_call_that_asks_for_them` in `tests/client/test_programs_run_again.py`.

**Cost.** Such a loop counts as unfinished until a call reports those batches, or its run ends.
