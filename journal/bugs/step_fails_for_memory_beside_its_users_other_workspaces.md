# A step fails for memory beside its user's other workspaces

**Found by** [the fourteenth check of the promises](../promise-check-14.md).

**How it showed.** Three workspaces of one user had 24 MB of shards on a task of 28 MiB. With no fault, about one whole-table step in 100 got `StepFailed` for `task_memory`, within a second.

**Cause.** There were two.

- A shard keeps what a step has replaced until it hears of the commit. A workspace that has been held back for another's lone turn launches nothing, so that took up to a second. The task saw no other step, and said that the refused one had been alone.
- [Replaced values were undercounted](replaced_values_hide_behind_loaded_shards.md), by less as more tables were written. So a step that had run came not to fit even alone.

**Fix.** Other steps' replaced values make a shortage a crowded one. A workspace that is held back tells its shards of its commits at the next tick. A step that still lacks room [moves what it replaces to disk](../one-account-of-a-tasks-memory.md#replaced-values-give-way-last).

**Test.** `test_steps_that_each_fit_go_on_beside_their_users_other_workspaces` in `tests/cluster/test_room_for_replaced_values.py`.

**Cost.** On a task that full, a step often waits half a second for its lone turn.
