# A flapping machine failed a step that was only waiting for its turn

**How it showed.** In a scripted test, a step waited for room behind other sessions' long steps. A machine that none of them used lost its connection every 14 s. The long steps
[went on](flapping_machine_restarts_steps_that_do_not_use_it.md), but the waiting one got `Unavailable`.

**Cause.** [The account of stalls](../one-account-of-stalls.md) took any wait for a turn in the 10 s after a fault to be for the recovery from it, even if the fault had interrupted nothing.

**Fix.** A wait for a turn is charged only after a fault that ended the epoch. A step that waits for its own plan or shards is charged after any fault, as before.

**Test.** `a_step_waits_behind_long_ones_beside_a_flapping_machine_that_none_of_them_uses`, in the coordinator's `tests/stalls/bystanders.rs`.
