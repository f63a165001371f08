# A save of many small shards fails training

**Still open.** (other) On a nearly full task with hundreds of small shards, a step beside a save can raise `StepFailed`, which ends `sw.fit`. Use fewer shards, or leave 256 KiB free for each.

**Found by** the independent test pass on stress, at `dd8ab6c7`.

**How it showed.** Five tables of 80 shards filled four fifths of two tasks. The step needed about a megabyte, and failed at the first periodic save. The same tables in two shards each train through their saves.

**Likely cause.** `Snapshot::spill` (`crates/shard/src/snapshot.rs`) spills nothing of a shard that has under 256 KiB of old rows, and `Memory::spill_some` (`crates/worker/src/executor/memory.rs`) then gives up. So each shard may hold up to 256 KiB that cannot be spilled, and neither placement nor the save's pace allows for their sum. The save is paced over 8 s while steps are being refused.

**Test.** `test_many_small_shards_train_through_their_saves` in `tests/open_bugs/test_open_room_for_steps.py`.
