# A step of varying size stays on a task that is too small

**How it showed.** A step makes a tensor of 48 MB, whose length is fed. It may use a task of 32 MiB or one of 256 MiB. It is put on the first, and
raises `StepFailed` every time.

**Cause.** The memory check leaves out tensors whose size varies, so [showing the planner less of a
task](plan_passes_the_memory_check_and_never_runs.md) does not move them. A tensor that was larger than the whole task was not even reported as a shortage.

**Fix.** A batch that runs short by itself gets a plan of its own (`plans/oversize`), for which tasks with no more free memory than that one are a last
resort. It moves up in this way at most eight times. Other batches keep the usual plan, and no later plan learns from this one. A batch that fits
nowhere still raises `StepFailed`, so that it can be skipped and the session's other steps go on.

**Test.** `test_a_step_whose_large_tensors_vary_moves_to_a_task_that_has_room` and
`test_an_oversized_batch_moves_as_far_as_it_must_and_leaves_the_others_their_plan`, in `tests/cluster/test_task_memory.py`.

**Cost.** Each oversized batch first fails twice on the usual plan, and twice on each size of task between, and each failure ends an epoch. A job
whose every batch is that large is much faster if it is placed by hand.
