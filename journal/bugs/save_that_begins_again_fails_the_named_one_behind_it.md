# A save that begins again fails the named one behind it

**Found by** a sweep of the simulator (`names` 910001575, at about `c4d92324`).

**How it showed.** With no fault, a named save got `CheckpointError`, since "later steps may have changed the workspace".

**Cause.** The plain save ahead of it found that a shard had let its rows go. It began again from the present, and took every waiting save along.

**Fix.** It begins again from the cut of the next named save, whose rows are never let go. Only if that is lost too do they move on.

**Test.** The coordinator's `a_named_save_keeps_its_step_when_the_one_ahead_of_it_begins_again`.

**Cost.** None.
