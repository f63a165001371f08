# A step of varying size stays on a task that is too small

**How it showed.** A step makes a tensor of 48 MB, whose length is fed. It may use a task of 32 MiB or one of 256 MiB. It is put on the first, and
raises `StepFailed` every time.

**Cause.** The memory check leaves out tensors whose size varies, so [showing the planner less of a
task](bug-plan_passes_the_memory_check_and_never_runs.md) does not move them.

**Still open.** Such a step is planned again only if the tensors that are counted take a fifth of some task. Making the small tasks a last resort
would move the rest too. We considered that and did not build it, since one oversized batch would then crowd a whole job onto the few large tasks. It
needs a plan for that batch alone, or a way back to the old one.

**Test.** `test_a_step_whose_large_tensors_vary_moves_to_a_task_that_has_room` in `tests/cluster/test_task_memory.py`, which is expected to fail.
