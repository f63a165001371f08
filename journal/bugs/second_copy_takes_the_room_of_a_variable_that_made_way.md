# A second copy took the room of a variable that had made way

**How it showed.** In the scenario `catalog`, with seed 292003, the masters lost their disks just after a restore. An unsaved variable [made way](undone_drop_finds_no_room.md) for one that the restore had brought back, and then gave
`Unavailable` for good, although both had fitted before.

**Cause.** It looked for room only in the next search. By then the other's second copy had taken the task that it needed.

**Fix.** It is placed in the same search, if it fits anywhere.

**Test.** `one_that_makes_way_and_fits_elsewhere_loses_that_room_to_no_second_copy`, in the coordinator's `tests/room.rs`, and
`test_a_variable_that_has_made_way_gets_room_before_a_second_copy_does`, in `tests/cluster/test_room_after_undone_drops.py`.
