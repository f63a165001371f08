# The twin of a cancelled step gets `Unavailable` while later steps commit

**Found by** the fourteenth check of the promises.

**How it showed.** One session cancelled a key for which another of its run was waiting too. That one's next step committed, and its answers were lost. Sent again, its step got `Unavailable`, which says that later steps failed with it.

**Cause.** The log does not say whether such a call had arrived before the cancel, so it always got the answer for one that had not.

**Fix.** If a later call of its session has had its turn, it had arrived, and it gets `Cancelled` again.

**Test.** The coordinator's `an_attempt_that_another_session_has_cancelled_is_told_so_again_once_its_next_step_has_committed`.

**Cost.** None.
