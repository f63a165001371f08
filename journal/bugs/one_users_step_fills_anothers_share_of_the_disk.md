# One user's step fills another's share of the disk

**Found by** the test pass on the account of memory, by reading.

**How it showed.** Twelve reads of a table of 72 MiB kept 20 MB of old rows on a task of 128 MiB. Another user's step needed that room. The owner's next write of the whole table was refused, and it was not without that step.

**Cause.** [An eviction](../one-account-of-a-tasks-memory.md#pinned-versions-give-way) writes a whole version, and charged it to its owner's share of the disk, whoever wanted the room.

**Fix.** Each user has a second share for the versions that are evicted for others' steps, or while those hold the room. To charge the neighbour would let the reader fill that user's share instead, and to stop early would fail the neighbour's step for a read.

**Test.** `test_a_neighbours_step_leaves_a_user_the_disk_for_a_large_write` in `tests/cluster/test_room_beside_pins.py`.

**Cost.** Beside a neighbour, a user may take eight times a task's memory of its disk, where it was four. The room that spills must leave free is reckoned on both shares together, as before.
