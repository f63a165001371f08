# A saved variable that a rollback brings back may find no room

**How it showed.** In the scenario `catalog`, with seed 38, a user saved, ran steps, dropped saved variables and made others in their room. Every node then stopped. The rollback undid the drops
and kept the later variables, so a variable of the checkpoint gave `Unavailable` for good, on the very tasks that it was saved from. The error names the remedy, and nothing is lost: it loads
once the later variables are dropped.

**Cause.** A fault undoes the drops that followed an undone step, but not the creations that did. A variable whose drop is undone [gets only the room that all others leave](bug-dropped_variables_return_and_crowd_out_a_saved_model.md),
even those of its own workspace that no checkpoint has.

**Still open.** It was found late, and no fix has been tried. The checkpoint's variables could come before those of the same workspace that were made after the drop, which hold only their first values after the rollback.

**Test.** `tests/cluster/test_room_after_undone_drops.py`.
