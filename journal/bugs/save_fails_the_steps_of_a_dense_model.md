# A save fails the steps of a dense model

**Still open.** (other) If dense weights take a third or more of a parameter task's memory, a step beside a save or a read can raise `StepFailed`, which ends `sw.fit`. Keep them under 30% of it.

**Found by** the independent test pass on shards and commits, at `dd8ab6c7`.

**How it showed.** A weight took 40% of its task, and trained well until the first periodic save. Steps then failed for the memory that "unsaved or pinned old versions hold", which the guides say is spilled to disk.

**Likely cause.** An update of a whole shard leaves the pinned version in `Snapshot::whole` (`crates/shard/src/snapshot.rs`, `keep`). `Snapshot::spill` moves only listed rows, so `Memory::spill_some` (`crates/worker/src/executor/memory.rs`) frees nothing. The leader tries the step once more, at once, and then blames it: `Workspace::answer_shortage` (`crates/coordinator/src/workspace/turns.rs`) sees that there are pins, and uses that only to choose `StepFailed` over `PlacementError`.

**Test.** `test_a_dense_model_trains_through_its_saves` in `tests/open_bugs/test_open_room_for_steps.py`.
