# A shard made room by moving against its constraint

**How it showed.** Two variables had shared a task, and each allowed it and a different other one. After a lost log that task came late. To
[make room](late_task_leaves_a_workspace_without_room.md), the leader moved one of them to a task that its constraint rules out.

**Cause.** A former task's successor was chosen by the strictest constraint among its variables alone.

**Fix.** It must be one that all of them allow.

**Test.** `no_shard_makes_room_by_moving_against_its_constraint`, in the coordinator's `tests/room.rs`.
