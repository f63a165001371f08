# `fit` ran a batch at a later batch's rate

**How it showed.** Random loops set a rate in their function of the index, and caught the errors of an evaluation. After a refused batch, some ended with other values than an undisturbed run, and no error.
So did one whose function restored a checkpoint. Both had been right until [the loop stopped asking again](fit_repeats_or_loses_a_batch_functions_change.md) for a batch whose changes stand.
That fix also made a loop raise `StepsLost` if `on_result` restored and then made a change, once a function that sets a rate had given None. And a replay went through all of the program's steps for each batch.

**Cause.** Once the program has looked at a failure, or accepted a loss, its next step commits, ahead of the batches that must run again. The loop then took their rates to stand, though the next had replaced them.
The step of the call that gave None was only ever run again as it was, which cannot be done behind a later change.

**Fix.** The loop looks for a failed batch before it asks for the next, and not only after. If a call's changes may have passed a batch all the same, it asks again for every batch.
If the last call's step cannot be run again and no other is due, it asks again for the end. Each step now says whether it stands.

**Test.** In `tests/client/test_fit_callbacks.py`, from `test_a_batch_keeps_its_rate_though_the_program_has_caught_its_failure` to `test_a_replay_does_not_go_through_all_of_the_programs_steps_for_each_batch`.

**Cost.** None.
