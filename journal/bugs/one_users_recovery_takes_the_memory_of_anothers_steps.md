# One user's recovery takes the memory of another's steps

**Found by** the independent test pass on operating, at `dd8ab6c7`.

**How it showed.** One user's steps took 39 MB on a task of 256 MiB. Another's machine died, and his shard of 215 MB was loaded on her task, where he could not have made it or moved it. Her `sw.fit` raised `StepFailed`.

**Cause.** `HomeFinder::place` in `crates/coordinator/src/shards/rehoming.rs` packs into `cx.cluster()`. New variables, copies, moves, reshards and restores all go through `Context::leaving_room`, whose rule is that "new shards take no memory that another user's running steps need".

**Fix.** [Shards leave room for steps](../one-account-of-a-tasks-memory.md#shards-leave-room-for-steps) in a recovery too. The suggested fix alone would have done nothing, since a step whose batch is open had reserved nearly no memory.

**Test.** `test_a_recovery_leaves_room_for_another_users_steps` in `tests/cluster/test_room_for_steps.py`.

**Cost.** The lost shard waits for room, unless its workspace has the higher priority.
