# A step that is run again uses the successor of a variable that was never saved

**How it showed.** A step read a variable that no checkpoint had. That was dropped, and made again with another first value. After a
rollback the step was run again under its key, and read the later variable. `undone_drops` was empty.

**Cause.** A rollback finds the drops to undo by comparing the catalog with its checkpoint, and keeps every variable that the checkpoint
lacks.

**Fix.** The ledger and the manifest list each drop with the step that it followed, and say whether any step had used its variable (`ledger::variable_drops`).
A rollback that undoes that step frees the name, so that the step makes its own variable again, and puts the name in `undone_drops`. A later variable whose first value
is in the store and in no checkpoint is renamed, since there may be no other copy. So is one that a fault replaces with a saved variable, which used to be discarded.

Bringing the dropped variable itself back was rejected: its first value would have to stay in the store and in every manifest after the drop. So a step that declares another
first value than the variable had gets its own, and only `undone_drops` tells of that.

**Test.** `test_a_step_that_is_run_again_does_not_use_a_variable_that_was_made_after_it`, in `tests/client/test_losses.py`, and several tests in the
coordinator's `tests/undone_drops.rs`.

**Cost.** The manifest and the log have changed. The list takes up to 256 KiB in the ledger, and counts towards `record_bytes`. Older drops are forgotten, and a loss that reaches
back to them says so. After a lost log every variable counts as used.
