# A second copy took the room of a saved variable that was coming back

**How it showed.** In 8 of 9,500 random layouts, the masters' log was lost after a saved variable had been dropped and a later one had been made. The checkpoint fitted the tasks, yet the variable gave `Unavailable` for
good, and dropping the later one would not have helped.

**Cause.** Later variables [make way](undone_drop_finds_no_room.md) only in the search after the one that placed them. Between the two, another variable's second copy took the rest of the room, and no standby is given up.

**Fix.** A workspace's new second copies wait while such a variable has no homes, for 6 s at most.

**Test.** `second_copies_leave_room_for_a_saved_variable_that_comes_back_but_do_not_wait_for_ever`, in the coordinator's `tests/room.rs`.

**Cost.** If that variable fits nowhere, the others are without their second copies for 6 s longer.
