# A late task leaves a workspace without room

**How it showed.** Four workspaces filled two tasks, with two and four units on one and three and three on the other. The masters lost their log, and
one task joined ten seconds after the other. The workspaces of two and three units had been put together by then, and one of the others never fitted.
Its calls raise `Unavailable`, which says that there is no room. Its checkpoints stay in the store.

**Cause.** Once no machine has joined for 6 s, each workspace that fits is placed, so that one which is too large stops no other. No such choice is
taken back.

**Fix.** The leader takes such choices back, by moving shards while steps go on (`shards/former_layout`). The ledger keeps the homes that a recovered workspace had
in the cluster before, where all are known to have fitted. Once each former task has a successor with room for all that it held, shards move to their successors
until the homeless ones fit. Standbys make way too, and shards that wait for each other's room in a circle make a detour. While a task is missing, former
neighbours are kept together, so that few have to move. Room is also kept for [a workspace whose history is being read](lost_log_waits_for_every_history.md).

A move needs room for both copies. So a circle in which no shard fits on any other task would stay, though none of 3,000 layouts that filled two to four tasks
to the brim ended in one. Variables that are made while a task is missing can take the room too.

**Test.** In the coordinator's `tests/room.rs`: `workspaces_that_shared_tasks_all_find_room_however_late_one_task_is`, `so_do_any_that_filled_their_tasks`,
`standbys_make_room_too` and `room_is_kept_for_a_workspace_whose_history_is_being_read`.

**Cost.** Each such move ends an epoch of the workspace that makes way. The masters' snapshots have one more field.
