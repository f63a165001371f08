# Drops of its own variable wear a long step out

**How it showed.** In seed 9002199 of the simulator's `relapses`, as it then was, a client kept dropping a variable that running steps used. With no fault, one step went through five new epochs and
committed after 47 s. In a scripted test, a step that needs a minute gets `Unavailable` if its variable is dropped every 16 s.

**Cause.** A step cannot commit to a variable that has been dropped, so it starts again. The drop waited only until a protected step had run for 12 s, since saves waited behind it.

**Fix.** Saves pass a drop that is waiting for a step, so the drop can wait for all of the step's protection, which doubles. A step that has been restarted twice always gets 12 s. Each longer wait is followed by as long without one, in case the step
never ends. They are no longer charged to the steps that they restart. An attempt that one drop had withdrawn used to be charged again by each later drop, and to hold those up.

**Test.** `a_long_step_finishes_beside_drops_of_its_own_variable` and the two tests after it, in the coordinator's `tests/stalls/drops.rs`.

**Cost.** The drop of a variable that a twice restarted step is using waits for up to 12 s or twice as long as that step has ever run, whichever is more. It used to be whichever is less.
