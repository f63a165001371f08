# Going back to a backup discarded a first value that the backup had

**How it showed.** In a scripted case, a variable was dropped and made again from a large array. The store was backed up, the workspace was saved, and the backup was put back. The rollback undid the drop, and removed
the later variable, whose first value was whole in the store and nowhere else.

**Cause.** [Such a variable is kept under another name](replay_uses_the_successor_of_an_unsaved_variable.md) unless a checkpoint has it. One that had gone with the store still counted.

**Fix.** Only a checkpoint that could be restored counts, so not one that is damaged or interim. If the damaged one is put back and restored, the variable has its old name again.

**Test.** `a_successor_is_kept_if_the_only_checkpoint_that_has_it_went_with_the_store`, in the coordinator's `tests/undone_drops.rs`.
