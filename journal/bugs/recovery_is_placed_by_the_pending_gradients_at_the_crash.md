# A recovery is placed by the pending gradients at the crash

**Found by** the test pass on quotas, by reading.

**How it showed.** A table of 48 MiB lost its task, and the only other had 100 MiB. If the checkpoint held 94 MiB of pending gradients that had since been applied, all was loaded there, and no step could run.
If they had built up since the checkpoint, the recovery was refused for lack of room.

**Cause.** A sparse shard counted for what its task had last reported, though it would be loaded as it was saved.

**Fix.** Once all its holders are given up, it counts for its parts in the checkpoint (`size_as_saved` in `shards/rehoming.rs`). Shards that survive and are rolled back still count as they were, until their tasks report.

**Test.** `test_a_recovery_is_placed_by_the_pending_gradients_of_its_checkpoint` in `tests/cluster/test_room_for_steps.py`.

**Cost.** One record in the log for each such variable.
