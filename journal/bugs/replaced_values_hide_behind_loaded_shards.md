# Replaced values hide behind loaded shards

**Found by** reading the account of memory, for [another bug](step_fails_for_memory_beside_its_users_other_workspaces.md).

**How it showed.** On `dd8ab6c7`, a task of 256 MiB held two variables of 100 MiB. A step that added to all of one and to a row of the other took it to 409 MiB, and was never refused. One that added to both ran once, and then raised `PlacementError`.

**Cause.** A user's old versions were taken to be what their writes had made, less the size of their shards. But no write had made a shard that was loaded or streamed. So each such shard hid as much of old versions.
A write from a scalar also did not end its turn, so a step could replace many shards before the task looked. And the heap kept the loaded values of under 4 MiB for good, once they had been replaced.

**Fix.** Old whole values are counted in the shards that keep them. The task measures again once writes have made a sixteenth of its memory, and gives the heap's pages back when it is next idle.
Overwritten rows are counted as before: they cannot go to disk, so to count them in full would refuse steps that run today.

**Test.** `test_a_step_that_replaces_most_of_its_task_runs_within_it_and_can_be_undone` in `tests/cluster/test_room_for_replaced_values.py`.

**Cost.** A job that ran only by passing its task's limit now runs one step at a time, and [uses the disk](../one-account-of-a-tasks-memory.md#replaced-values-give-way-last) if it must.
