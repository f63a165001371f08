# A finished pass raises for a later pass's lost steps

**Found by** the test pass on the clients, at `4fbad071`. `dd8ab6c7` carried on.

**How it showed.** A program's second loop was interrupted, and its unsaved batches went with the cluster. Run again, the first loop, which had finished, raised `StepsLost` for them.

**Cause.** [An earlier fix](rerun_program_raises_for_its_own_later_loop.md) knew a finished loop only by `steps` or a length. A dataset, a function and an iterator have neither when the loss is judged.

**Fix.** The loop asks its source whether any batch follows. A dataset's position is read by a second session, since the loop's own can read nothing before it accepts the loss.
To go by whether the loop had ended last time would not do, since this call may ask for more.

**Test.** `test_only_a_loop_with_no_batch_left_leaves_the_loss_to_its_programs_later_one` in `tests/client/test_programs_run_again.py`. The control in `tests/open_bugs/test_open_reruns_of_passes.py` stops the cluster too.

**Cost.** A loop that would otherwise raise first opens one more session, or asks for one more batch.
