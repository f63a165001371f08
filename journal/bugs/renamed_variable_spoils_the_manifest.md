# A renamed variable made its workspace unrecoverable

**How it showed.** In a scripted case, a rollback [renamed a variable](replay_uses_the_successor_of_an_unsaved_variable.md) whose name had 512 bytes. Once the masters' log was lost, the workspace
was reported as damaged, with all its checkpoints.

**Cause.** The new name was longer than a name may be. A manifest is checked for that when it is read, and not when it is written.

**Fix.** The old name is cut short to leave room for `.replaced-1`.

**Test.** `a_successor_with_the_longest_name_is_kept_under_one_that_can_be_recovered`, in the coordinator's `tests/undone_drops.rs`.
