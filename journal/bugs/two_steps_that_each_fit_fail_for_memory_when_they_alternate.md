# Two steps that each fitted failed when they alternated

**How it showed.** Two compiled steps each needed over half of a task. Submitted in turn, nearly every run of one raised `StepFailed`. So did two such
steps in two workspaces of one user.

**Cause.** The retry limited only the plan that had failed, so it ran beside the other plan again, and that failure went to the client. A worker also
kept one mark of a refusal for each user, so the second of two steps refused at once could pass for an ordinary failure.

**Fix.** The step gets a lone turn (`steps/shortages`), in which nothing else of its workspace is launched, nor any step of its owner's on the same
tasks. The worker says whether other steps held memory. While they do, the step is tried up to five times over 8.5 s, and it gets `StepFailed` only if
they outlast that. Its attempt is withdrawn as a failed one is, so retries cannot starve a long step. For a minute afterwards, the plan runs beside no
other step of the same session.

**Test.** `test_two_steps_that_each_fit_all_run_when_they_alternate` in `tests/cluster/test_task_memory.py`, and the coordinator's
`tests/shortages.rs`.

**Cost.** The owner's other steps wait during a lone turn, for at most the leader's patience beyond the pause and twice the last attempt. A step that
is crowded out for good fails 8.5 s later than it did. A worker's report of a failure has a new field.
