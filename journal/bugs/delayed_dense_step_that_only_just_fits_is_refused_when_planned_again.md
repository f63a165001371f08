# A delayed dense step that only just fits is refused when it is planned again

**Found by** seed 92 of the generated test on tight tasks. On `dd8ab6c7` that model is refused at its second step.

**How it showed.** Four layers of 2.4 MB had a delay of 2, on tasks of 48 MiB. After a drain or a kill the step raised `PlacementError`, in 4 runs of 6. It needed 18.9 MB on a task that had 18.7 free.

**Cause.** While the step still had a plan, a search for a better one failed for that memory. A refusal stands for a second. If the step lost its plan within that second it was given that refusal, and never got [the search with its tasks' slack](step_that_has_run_is_refused_once_standbys_are_homes.md). Nor did a step that kept a plan which it could not use, while one of its machines was frozen.

**Wrong guesses.** We took the 18.7 MB to include the slack, and blamed the planner's order of work. To accept the order that frees memory first changed nothing (3 failures in 5), and nor did accepting any order (6 in 8). A log of each search then showed that none had been given the slack.

**Fix.** The failure of a search for a better plan refuses no step, and any step that has run and cannot go on is given the slack.

**Test.** `a_step_that_loses_its_plan_is_not_refused_because_no_better_one_was_found` and the next, in the coordinator's `tests/shortages.rs`. Seed 92 then passed 15 runs in 15. With each machine frozen in turn, 4 runs in 8 were refused before the second change, and none in 30 after it.

**Cost.** One more search before such a step is refused.

**What is left.** In 2 of those 30 runs the step raised `StepFailed` for `task_memory`, after a frozen machine had come back. It needed 15 MB of 18.5, beside 7 MB of old versions that stayed through 12 tries and 17 s. They may be an earlier step's replaced values, which would make the task seem crowded, so that the step is not planned again. That was not traced. The same order of freezes then passed 21 times, so no test shows it, and seed 92 is not among the generated test's usual seeds.
