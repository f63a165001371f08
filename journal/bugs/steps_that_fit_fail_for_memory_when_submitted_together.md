# Every second step of a dense model failed for memory

**How it showed.** A weight of 76 MiB trained on a task of 256 MiB one step at a time. When the same steps were submitted together, every second one
raised `StepFailed`.

**Cause.** A step stopped counting as in flight once it was settled. But shards keep the value that it replaced until its commit is durable, so the
next step was launched beside that value. The one retry was given for each plan, and not for each step.

**Fix.** A plan's commits that are not yet durable count against its limit (`Order::has_fewer_than`), so the launch that takes the last room also
frees them. Each step that is refused memory has [its own tries](two_steps_that_each_fit_fail_for_memory_when_they_alternate.md).

**Test.** `test_steps_that_replace_a_large_weight_all_run_when_submitted_together` in `tests/cluster/test_task_memory.py`, and the coordinator's
`a_commit_that_is_not_yet_durable_counts_as_a_step_in_flight`.

**Cost.** A plan that writes, and has memory for only a few steps, waits for the log between them. This was not measured.
