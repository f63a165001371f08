# A passing shortage made a step unplaceable

**How it showed.** A step that had just run got `PlacementError` once the same user had read a dataset on its task, and ran again when that session closed. So did a step on a task where another workspace
kept old versions for a read. That error takes the session's later steps with it. This came in with [the planning of such steps again](plan_passes_the_memory_check_and_never_runs.md).

**Cause.** The leader took a step not to fit if no other step was beside it and its own workspace had no pin. But datasets' windows and all workspaces' old versions come out of the same memory.

**Fix.** The leader keeps track of the workspaces that have pins, and of the installed plans that read data. The step is still tried on other tasks. If none helps, and any of those uses the task that ran short,
it gets `StepFailed`, as it does beside its own workspace's pins.

**Test.** `test_a_step_that_a_datasets_windows_crowd_out_is_not_called_unplaceable` in `tests/cluster/test_task_memory.py`, and the coordinator's
`a_step_is_not_called_unplaceable_while_another_workspace_keeps_old_versions_on_its_task`.
