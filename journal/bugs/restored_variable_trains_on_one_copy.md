# A restored variable trains on one copy

**How it showed.** [The thirteenth check](../promise-check-13.md) found it at `dd8ab6c7`. A table of 256 MB was saved, dropped and restored. Three steps committed, and killing its home undid them, in 3 runs of 3. Without the drop none was lost.

**Cause.** `Entry::returning` has no standbys, and `shards/returning` places only homes. By the code, a workspace that is recovered from the store alone begins in the same way.

**Fix.** Any shard that is given a new home gets its standby in the same epoch, and both load from the store. Standbys are placed after every workspace's homes, and not at all while a home lacks room.

**Test.** `tests/cluster/test_reloads.py`, and the coordinator's `tests/reloads.rs`, which also recovers from the store alone.

**Cost.** A recovery from the store alone reads the parts of such a variable twice, as a restore does, and streams nothing.
