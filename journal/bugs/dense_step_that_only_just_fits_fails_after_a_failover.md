# A dense step that only just fits fails after a failover

**Still open.** (other) With `copies=2`, if dense weights take over a third of a parameter task's memory, a step that has run can raise `StepFailed` for memory once a machine is lost. Keep them under a third of it.

**Found by** the test of [repairs that leave room for steps](mending_second_copies_stops_training.md), after that fix.

**How it showed.** 18 layers of 4 MiB had two copies on three tasks of 128 MiB, one of which held 13. They trained with no refusal. After another task was killed, that task was given no new copy, and its step still failed in two runs of three.
It held about 55 MiB of replaced values, and 29 MB of tensors.

**Likely cause.** Standbys on that task have become homes, and a home keeps each gradient until it has been sent to its standby. A task runs whatever is ready, so the gradients and the replaced values can be held all at once.
The planner accepts a step by its tensors alone.

**What was tried.** Three versions of the room that new copies leave. The last gives that task nothing new, so no rule for copies can help.
The replaced values could go to disk as pinned ones do. That was not built: a task cannot tell when it is the last resort, so steps that only need to run singly would go at the disk's speed. The leader would have to ask for it.

**Test.** `test_a_dense_step_that_only_just_fits_goes_on_when_a_machine_is_lost` in `tests/open_bugs/test_open_room_after_a_failover.py`. It depends on the order of work, so it tries up to four times.
