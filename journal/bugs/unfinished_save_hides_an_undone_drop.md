# An unfinished save hid a drop from the recovery that undid it

**How it showed.** In a scripted case, a step used an unsaved variable, which was then dropped and made again. A save began, and the masters' log was lost before it ended. The loss did not name the drop, and
the step would have [run again on the later variable](replay_uses_the_successor_of_an_unsaved_variable.md).

**Cause.** A drop was undone if the loss listed its step, or if the store's history lacked that step. A save writes its history beside its parts, so the store had a step that the loss did not list.

**Fix.** A loss that is not exact undoes every drop that followed a later step than any checkpoint or loss names.

**Test.** `a_lost_log_undoes_a_drop_whose_step_an_unfinished_save_had_put_in_the_store`, in the coordinator's `tests/undone_drops.rs`.
