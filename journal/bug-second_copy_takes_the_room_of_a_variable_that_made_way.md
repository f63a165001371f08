# A second copy takes the room of a variable that has made way

**How it showed.** In the scenario `catalog`, with seed 292003, a restore brought back a dropped variable with two copies, and then the masters lost their log. A later variable, which had been
readable a moment before, gave `Unavailable` from then on, although the tasks had room for both. Nothing is lost, since it has only its first value. The scenario used to excuse
"no room" at any time after the first undone drop. It now does so only just after one.

**Cause.** The later variable [makes way](bug-undone_drop_finds_no_room.md) for the one that returns. The returning variable's second copy then takes a task that this has freed, and
nothing gives up a standby for a variable that has no home.

**Still open.** No fix has been tried. Either a displaced variable should be packed again in the same round, or new standbys should leave room for the variables that have no homes.

**Test.** `test_a_variable_that_has_made_way_gets_room_before_a_second_copy_does`, in `tests/cluster/test_room_after_undone_drops.py`, is expected to fail.
