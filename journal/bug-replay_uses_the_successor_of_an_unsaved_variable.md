# A step that is run again uses the successor of a variable that was never saved

**How it showed.** A step read a variable that no checkpoint had. That was dropped, and made again with another first value. After a
rollback the step was run again under its key, and read the later variable. `undone_drops` was empty.

**Cause.** A rollback finds the drops to undo by comparing the catalog with its checkpoint, and keeps every variable that the checkpoint
lacks.

**Still open.** No fix has been tried. The ledger and the manifest would have to list such drops, each with the step that it followed. A
rollback could then remove the later variable, so that the step makes its own again. But that discards a first value which may have no other
copy. `sw.fit` is safe from a drop that came before it, since it saves first.

**Test.** `test_a_step_that_is_run_again_does_not_use_a_variable_that_was_made_after_it`, in `tests/client/test_losses.py`.
