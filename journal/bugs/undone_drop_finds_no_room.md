# A saved variable that a rollback brings back may find no room

**How it showed.** In the scenario `catalog`, with seed 38, a user saved, ran steps, dropped saved variables and made others in their room. Every node then stopped. The rollback undid the drops
and kept the later variables, so a variable of the checkpoint gave `Unavailable` for good, on the very tasks that it was saved from. The error names the remedy, and nothing is lost: it loads
once the later variables are dropped.

**Cause.** A fault undoes the drops that followed an undone step, but not the creations that did. A variable whose drop is undone [gets only the room that all others leave](dropped_variables_return_and_crowd_out_a_saved_model.md),
even those of its own workspace that no checkpoint has.

**Fix.** If the checkpoint's variables do not fit on the tasks or in the quota, the workspace's variables that no checkpoint has and no step has written give up their homes, as far as that is needed and
is enough (`shards/returning`). They keep their first values, and load again once there is room, as when the drop is repeated. One whose first value is in the store makes way only if the store has been shown to have it.

**Test.** `tests/cluster/test_room_after_undone_drops.py`, and `later_variables_that_no_checkpoint_has_make_way_for_one_that_a_fault_brings_back` in the coordinator's `tests/room.rs`.

**Cost.** There is no room for both, so it is now the later variable that gives `Unavailable`. Making way ends an epoch.
