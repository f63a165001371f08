# A delayed dense step that only just fits is refused when it is planned again

**Still open.** (other) With a delay and `copies=2`, if dense weights and their pending gradients take over half of a parameter task's memory, a step that has run can raise `PlacementError` after a drain or a lost machine. Keep them under half of it.

**Found by** seed 92 of the generated test on tight tasks. On `dd8ab6c7` that model is refused at its second step.

**How it showed.** Four layers of 2.4 MB had a delay of 2, on tasks of 48 MiB. After a drain or a kill the step needed 18.9 MB on a task that had about 15 free, in 4 runs of 8. That task had been given no new copy.

**Likely cause.** The new plan has another order of work, and the planner holds a step to its most urgent order (`order_that_fits`), even if one that frees memory first would fit.

**What was tried.** [A sixteenth more room](step_that_has_run_is_refused_once_standbys_are_homes.md) is too little. To accept the freeing order for a step that has run was not built.

**Test.** `test_a_delayed_dense_step_that_has_run_is_planned_again` in `tests/cluster/test_generated_tight_tasks.py`. It tries up to six times.
