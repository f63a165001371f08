# A request that kills a master at once is not traced to its user

**How it showed.** By reading. [A leader names whom it is working for](bug-one_request_can_stop_each_leader_in_turn.md) once a turn has taken a second, or has panicked. A process that
dies sooner, as of a stack overflow or one vast allocation, names nobody. Nor does one that dies in the planner or in decoding. No request is known that does either.

**Cause.** To the other masters, such a death is the same as a kill.

**Still open.** A leader could name each user before it handles their request, but a kill would then blame whoever was being served, and a run of elections would bar honest users.
A handler for the signal of an abort could name the payer, though not when the kernel kills the process for its memory. That has not been tried.

**Test.** `a_turn_that_kills_the_process_within_a_second_has_been_blamed`, in `crates/master/src/strikes.rs`, is expected to fail.
