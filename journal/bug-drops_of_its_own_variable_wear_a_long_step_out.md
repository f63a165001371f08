# Drops of its own variable wear a long step out

**How it showed.** In seed 9002199 of the simulator's `relapses`, as it then was, a client kept dropping a variable that running steps used. With no fault, one step went through five new epochs and
committed after 47 s. In a scripted test, a step that needs a minute gets `Unavailable` if its variable is dropped every 16 s.

**Cause.** A step cannot commit to a variable that has been dropped, so it starts again. The drop waits only until a protected step has run for 12 s, since saves wait behind it.

**Still open.** The wait of 12 s lets shorter steps finish. A drop that waited longer would hold up every save, so the fix left to try is to let saves pass a drop that is waiting.

**Test.** `a_long_step_finishes_beside_drops_of_its_own_variable`, in the coordinator's `tests/stalls.rs`, is expected to fail.
