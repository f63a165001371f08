# One user's step fills another's share of the disk

**Still open.** (other) If a user has many reads open on a nearly full task, a neighbour's step can move their old versions to disk, and a large `session.write` of theirs then raises `Unavailable`. Make it again once the reads have ended.

**Found by** the test pass on the account of memory, by reading.

**How it showed.** Twelve reads of a table of 72 MiB kept 20 MB of old rows on a task of 128 MiB. Another user's step needed that room. The owner's next write of the whole table was refused, and it was not without that step.

**Cause.** [An eviction](../one-account-of-a-tasks-memory.md#pinned-versions-give-way) writes a whole version, and charges it to its owner's share of the disk, whoever wanted the room.

**Why it stays.** To charge the neighbour would let the reader fill that user's share instead. To stop early would fail the neighbour's step for a read. A second share for such evictions would do, but doubles what a user may take of the disk. None was built.

**Test.** `test_a_neighbours_step_leaves_a_user_the_disk_for_a_large_write` in `tests/open_bugs/test_open_margins.py`.
