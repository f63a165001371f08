# A save of many small shards fails training

**Found by** the independent test pass on stress, at `dd8ab6c7`.

**How it showed.** Five tables of 80 shards filled four fifths of two tasks. The step needed about a megabyte, and failed at the first periodic save. The same tables in two shards each train through their saves.

**Cause.** `Snapshot::spill` (`crates/shard/src/snapshot.rs`) spills nothing of a shard that has under 256 KiB of old rows, and `Memory::spill_some` (`crates/worker/src/executor/memory.rs`) then gives up. So each shard may hold up to 256 KiB that cannot be spilled, and neither placement nor the save's pace allows for their sum. The save is paced over 8 s while steps are being refused.

**Fix.** [Pinned versions give way to steps](../one-account-of-a-tasks-memory.md#pinned-versions-give-way). A shard with too few old rows for a file of rows has its whole pinned version written to disk.

**Test.** `test_many_small_shards_train_through_their_saves` in `tests/cluster/test_room_beside_pins.py`.

**Cost.** That of [the dense model's fix](save_fails_the_steps_of_a_dense_model.md).
