# Mending second copies takes the room that the step needs

**Found by** the independent test pass on shards and commits, at `dd8ab6c7`.

**How it showed.** Three parameter tasks were 61% full, and one's machine was killed. The leader made the missing copies on the other two, which filled them to 92%, though a compute task had 1 GiB free. `sw.fit` ended, and no later step ran.

**Cause.** `Shards::place_new_copies` (`crates/coordinator/src/shards/reconciler.rs`) and the planner's `place_copies` take a task to have room if the shard's bytes fit under its limit. They leave nothing for the tensors of the compiled steps, although the planner knows what those need on each task, and a standby repeats every update. `Context::leaving_room` keeps room only for other users' plans.

**Fix.** [Shards leave room for steps](../one-account-of-a-tasks-memory.md#shards-leave-room-for-steps), their own workspace's too. A copy that has no such room on a parameter task goes to a compute task, or waits.

**Test.** `test_new_second_copies_leave_room_for_the_step` in `tests/cluster/test_room_for_steps.py`.

**Cost.** On a cluster with no room for both, a shard stays with one copy, or a drain without notice waits, for as long as the step is compiled. A shard that is about to be lost still goes wherever it fits.
