# Dropped variables came back and crowded out a saved model

**How it showed.** Last night's workspace was saved and its variables dropped, to make room for tonight's. After the masters' log was lost, they came
back and took the tasks' memory, and tonight's checkpoint never loaded.

**Cause.** Every rollback that clients are told of put all of its checkpoint's variables back, even if it undid no step. They then competed for homes
with every other variable.

**Fix.** The ledger and the manifest list the *standing* drops, which came before any step had followed the base checkpoint, and only a restore undoes
those. The drop of a saved variable is confirmed only once a manifest has it. A variable whose drop is undone gets only the room that all others
leave. Undoing no drop at all was rejected: a step that is run again would then find a fresh variable in place of the one that it had read.

**Test.** The coordinator's `tests/undone_drops.rs`, `a_dropped_variable_never_crowds_out_a_model_that_was_saved_later` in `tests/room.rs`, and
`tests/cluster/test_drops.py` on real processes.

**Cost.** The store's format is at version 4. In a manifest of version 3, drops stand if no step has followed the checkpoint. Dropping a saved
variable needs the store.
