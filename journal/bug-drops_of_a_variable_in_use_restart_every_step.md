# Drops of a variable that is in use restart every step

**How it showed.** In seed 9002199 of the simulator's `relapses`, as it then was, a client kept dropping a variable that running steps used. With no fault, one step went through five new epochs and
committed after 47 s. In a scripted test, a step that needs a minute gets `Unavailable`, though only another session's steps use the variable.

**Cause.** If any running step uses the variable, its drop ends the epoch, which restarts all of the workspace's steps. The drop waits only until a protected step has run for 12 s, since saves wait behind it.

**Still open.** This is what [the fix for other drops](bug-drops_starve_a_long_step.md) leaves. The fix left to try is to withdraw only the attempts that use the variable, as is done with one that is
refused memory, and to put off the end of the epoch. That would not help a long step that uses the variable itself.

**Test.** `a_long_step_finishes_beside_drops_of_a_variable_that_another_step_is_using`, in the coordinator's `tests/stalls.rs`, is expected to fail.
