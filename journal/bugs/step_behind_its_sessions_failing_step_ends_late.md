# A step behind its session's failing step ends late

**How it showed.** `./run simulate --family relapses --trace 773002982`, on the commit "Merge saves of the same rows instead of compacting for them", applied to `683f970e`. It changed the seed's timing, and [was removed](../deltas-for-serving.md). The step `run-3/31` committed after 36.6 s, and waited for no save.

It waited 3 s for a restore, and 7.8 and 7.0 s for two freezes of a task. Between the freezes the step ahead of it in its session took 13 s to fail, on slow tasks that also ran some thirty later steps.

**Cause.** Later steps took up to half of a slow task's turns from the earliest, though most of them could not commit before it. Of those 13 s, 10.6 were two stretches of work on one such task.

**Fix.** A step gives 15 turns in 16 to the earlier steps of its own plan. Steps of other plans still keep half, since they may be another session's and free to commit. That old seed was not replayed with the fix, since any change of timing changes its course.

**Test.** `thirty_later_steps_of_its_plan_hardly_slow_the_earliest_and_none_starves` in the worker's `executor/loops.rs`. [No bound was broken](../what-the-bound-covers.md).

**Cost.** It slowed other sessions' read-only runs of the same step, [until those were told apart](short_step_crawls_beside_another_sessions_run_of_its_plan.md).
