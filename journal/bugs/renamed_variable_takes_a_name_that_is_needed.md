# A renamed variable took a name that was needed

**How it showed.** Random sequences of drops, saves and faults found two cases. A rollback [renamed a later variable](replay_uses_the_successor_of_an_unsaved_variable.md) to `u.replaced-1`, although an undone step
had used a dropped variable of that name, so that step would have run again on the wrong one. And a name of 512 bytes that already ended in `.replaced-1` was [cut short](renamed_variable_spoils_the_manifest.md) to
itself, so the variable that came back replaced it, and its first value was deleted.

**Cause.** Any name would do that no variable had at that moment.

**Fix.** The new name is neither the old one nor that of any drop which the workspace remembers.

**Test.** `a_successor_takes_no_name_that_an_undone_step_had_used` and `a_successor_whose_name_is_already_cut_short_is_given_another`, in the coordinator's `tests/undone_drops.rs`.
