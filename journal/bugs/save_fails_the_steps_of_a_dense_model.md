# A save fails the steps of a dense model

**Found by** the independent test pass on shards and commits, at `dd8ab6c7`.

**How it showed.** A weight took 40% of its task, and trained well until the first periodic save. Steps then failed for the memory that "unsaved or pinned old versions hold", which the guides say is spilled to disk.

**Cause.** An update of a whole shard leaves the pinned version in `Snapshot::whole` (`crates/shard/src/snapshot.rs`, `keep`). `Snapshot::spill` moves only listed rows, so `Memory::spill_some` (`crates/worker/src/executor/memory.rs`) frees nothing. The leader tries the step once more, at once, and then blames it: `Workspace::answer_shortage` (`crates/coordinator/src/workspace/turns.rs`) sees that there are pins, and uses that only to choose `StepFailed` over `PlacementError`.

**Fix.** [Pinned versions give way to steps](../one-account-of-a-tasks-memory.md#pinned-versions-give-way). The task writes the whole pinned value to disk, and the leader tries the step again.

**Test.** `test_a_dense_model_trains_through_its_saves` and `test_steps_go_on_beside_snapshots_which_keep_their_values` in `tests/cluster/test_room_beside_pins.py`.

**Cost.** The first save restarts the running steps once or twice. Each save on so full a task then writes the pinned value to `TMPDIR`, while its user's steps wait. `Shortage` has one more field.
