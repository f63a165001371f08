# Going back to a backup undoes a drop that should stand

**How it showed.** A workspace was saved, a variable was dropped, and training and saving went on. The cluster was then started on a backup from before
the later saves. It went back to the backup's checkpoint, and the variable returned, although its drop came before every step that was undone. The
loss names it in `undone_drops`, and it can be dropped again.

**Cause.** The ledger lists the standing drops only for the base checkpoint. A rollback to any other clears that list, as a restore does.

**Fix.** The ledger [remembers the step that each drop followed](replay_uses_the_successor_of_an_unsaved_variable.md), even once no kept checkpoint has the variable.
A drop stands if that is the step of the checkpoint which the fault goes back to.

**Test.** `going_back_to_a_backup_undoes_no_drop_that_came_before_the_lost_steps`, in the coordinator's `tests/repairs/going_back.rs`.

**Cost.** That of the list. A drop that several thousand later ones have pushed out of it is undone and named, as before.
