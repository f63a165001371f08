# Drops of a variable that was in use restarted every step

**How it showed.** In a scripted test, a step that needed a minute got `Unavailable` beside repeated drops of a variable that only another session's steps used.

**Cause.** If any running step used the variable, its drop ended the epoch at once, and all of the workspace's steps were charged with that.

**Fix.** Only the attempts that use the variable are withdrawn and charged, and the end of the epoch waits for a protected step that is ahead of them.
[A long step that uses the variable itself](drops_of_its_own_variable_wear_a_long_step_out.md) needed more.

**Test.** `a_long_step_finishes_beside_drops_of_a_variable_that_another_step_is_using`, in the coordinator's `tests/stalls/drops.rs`.

**Cost.** The withdrawn steps wait for the protected one, as the steps behind a failed step do.
