# One user's recovery takes the memory of another's steps

**Still open.** (other) A lost machine's shards can be loaded into the memory that another user's steps need, which then raise `StepFailed`. Leave the other tasks room for one machine's shards.

**Found by** the independent test pass on operating, at `dd8ab6c7`.

**How it showed.** One user's steps took 39 MB on a task of 256 MiB. Another's machine died, and his shard of 215 MB was loaded on her task, where he could not have made it or moved it. Her `sw.fit` raised `StepFailed`.

**Likely cause.** `HomeFinder::place` in `crates/coordinator/src/shards/rehoming.rs` packs into `cx.cluster()`. New variables, copies, moves, reshards and restores all go through `Context::leaving_room`, whose rule is that "new shards take no memory that another user's running steps need".

**Test.** `test_a_recovery_leaves_room_for_another_users_steps` in `tests/open_bugs/test_open_room_for_steps.py`.
