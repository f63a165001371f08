# A late task leaves a workspace without room

**How it showed.** Four workspaces filled two tasks, with two and four units on one and three and three on the other. The masters lost their log, and
one task joined ten seconds after the other. The workspaces of two and three units had been put together by then, and one of the others never fitted.
Its calls raise `Unavailable`, which says that there is no room. Its checkpoints stay in the store.

**Cause.** Once no machine has joined for 6 s, each workspace that fits is placed, so that one which is too large stops no other. No such choice is
taken back.

**Still open.** No fix was tried. A longer wait only moves the limit, and keeping former neighbours together does not cover a workspace that spans
both tasks. The leader would have to move shards that are in use to make room. An operator can do that with `session.move`, or add a task.

**Test.** `workspaces_that_shared_tasks_all_find_room_however_late_one_task_is`, in the coordinator's `tests/room.rs`, is expected to fail.
