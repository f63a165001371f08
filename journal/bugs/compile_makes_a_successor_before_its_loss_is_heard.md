# A compile made a variable's successor again, before its session had heard of the rollback

**How it showed.** Random programs of steps, drops and saves were replayed after faults, and compared with a serial run. In one in five, a replayed step had used a later variable of its name. The program had dropped a variable, a
rollback had undone that, and the program had then compiled the step that declares the successor. Only its next step was told of the loss, whose `undone_drops` said that no later variable had the name.

**Cause.** A rollback [frees the name](replay_uses_the_successor_of_an_unsaved_variable.md), but a compile does not look for losses, and took the name again. So did a plan that was being made as the rollback came.

**Fix.** A compile raises `StepsLost` if an unacknowledged loss names one of its variables, and that is missing or is declared otherwise. A plan that would create variables is made again if a rollback has come since it was begun.

**Test.** `test_a_compile_is_told_of_a_loss_that_undid_the_drop_of_its_variable`, in `tests/client/test_losses.py`, and
`a_session_that_has_yet_to_hear_of_a_loss_makes_no_variable_under_a_name_that_it_freed`, in the coordinator's `tests/undone_drops.rs`.
