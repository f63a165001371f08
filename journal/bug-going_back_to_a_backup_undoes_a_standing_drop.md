# Going back to a backup undoes a drop that should stand

**How it showed.** A workspace was saved, a variable was dropped, and training and saving went on. The cluster was then started on a backup from before
the later saves. It went back to the backup's checkpoint, and the variable returned, although its drop came before every step that was undone. The
loss names it in `undone_drops`, and it can be dropped again.

**Cause.** The ledger lists the standing drops only for the base checkpoint. A rollback to any other clears that list, as a restore does.

**Still open.** No fix was tried. The backup's manifest lists the drops that it had seen, but not those made after it was taken. The log would have to
remember the step of each drop, even once no kept checkpoint has the variable.

**Test.** `going_back_to_a_backup_undoes_no_drop_that_came_before_the_lost_steps`, in the coordinator's `tests/repairs.rs`, is expected to fail.
