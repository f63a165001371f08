# The wait for a machine is left out of a call's stalls

**Found by** a sweep of the simulator (`reshards` 1530036506 at `4fbad071`).

**How it showed.** A move waited 12 s for a machine, then 10 s for a leader, and then 12 s for that machine again. It ended after 34.1 s.

**Cause.** A move that has nowhere to go yet had only its own patience, which each leader begins afresh. Its client was told of no stall. A restore onto other counts of shards had the same gap.

**Fix.** Both waits are charged to the call, like any other trouble.

**Test.** `that_wait_adds_up_with_the_calls_other_stalls`, in the coordinator's `tests/passing_conditions.rs`.

**Cost.** None.
