# Mending second copies takes the room that the step needs

**Still open.** (other) With `copies=2`, the copies that replace a lost machine's can fill the other tasks, so that every step raises `PlacementError`. Give the parameter tasks room for all copies and the step with one machine gone.

**Found by** the independent test pass on shards and commits, at `dd8ab6c7`.

**How it showed.** Three parameter tasks were 61% full, and one's machine was killed. The leader made the missing copies on the other two, which filled them to 92%, though a compute task had 1 GiB free. `sw.fit` ended, and no later step ran.

**Likely cause.** `Shards::place_new_copies` (`crates/coordinator/src/shards/reconciler.rs`) and the planner's `place_copies` take a task to have room if the shard's bytes fit under its limit. They leave nothing for the tensors of the compiled steps, although the planner knows what those need on each task, and a standby repeats every update. `Context::leaving_room` keeps room only for other users' plans.

**Test.** `test_new_second_copies_leave_room_for_the_step` in `tests/open_bugs/test_open_room_for_steps.py`.
