# A dense step that only just fits fails after a failover

**Found by** the test of [repairs that leave room for steps](mending_second_copies_stops_training.md), after that fix.

**How it showed.** 18 layers of 4 MiB had two copies on three tasks of 128 MiB, one of which held 13. They trained with no refusal. After another task was killed, that task was given no new copy, and its step still failed in two runs of three.
It held about 55 MiB of replaced values, and 29 MB of tensors.

**Cause.** A task runs whatever is ready, so the gradients and the replaced values can be held all at once. That is likelier once standbys have become homes. The planner accepts a step by its tensors alone, and no rule for copies can help.

**Fix.** [Replaced values go to disk](../one-account-of-a-tasks-memory.md#replaced-values-give-way-last) once running alone and planning again have both failed.

**Test.** `test_a_dense_step_that_only_just_fits_goes_on_when_a_machine_is_lost` in `tests/cluster/test_room_for_replaced_values.py`. `test_new_second_copies_leave_room_for_the_step` has its 18 layers again.

**Cost.** Such a step runs one at a time, and writes what does not fit to `TMPDIR`. A launch and a shortage each have one more field, in protocol 13.
