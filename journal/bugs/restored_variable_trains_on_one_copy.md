# A restored variable trains on one copy

**Still open.** (other) A dropped variable with `copies=2` that a restore brings back trains on one copy until the second has been streamed, so losing one machine then rolls back. Wait until `stepwise status` shows no missing copy.

**How it showed.** [The thirteenth check](../promise-check-13.md) found it at `dd8ab6c7`. A table of 256 MB was saved, dropped and restored. Three steps committed, and killing its home undid them, in 3 runs of 3. Without the drop none was lost.

**Cause.** `Entry::returning` has no standbys, and `shards/returning` places only homes. By the code, a workspace that is recovered from the store alone begins in the same way.

**A way out, not tried.** Place and load the standbys with the homes.

**Test.** `tests/open_bugs/test_open_copies_and_resends.py`.
