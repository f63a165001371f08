# A lost connection undid a short attempt, and no stall was counted

**How it showed.** In the simulator's `relapses` 620037899, broken connections restarted a step again and again. One attempt ran for 7.3 s, until the client's own connection broke. That time was charged to nobody,
and the error came 27.6 s after the commit ahead of the step. The promises count any attempt of under 12 s that a fault undoes.

**Cause.** The leader's account goes with the connection, so the client charges that attempt itself. It took the attempt to be as old as the connection, or as its last commit. Both were over 12 s old.

**Fix.** The client also looks at when the leader last reported its first step as restarted, or as kept from its launch. If that was under 12 s ago, the time since is a stall. No message changes.

**Test.** `a_short_attempt_that_a_lost_link_undoes_is_a_stall_however_old_the_link`, in the client's `tests/session.rs`.

**Cost.** A step that loses its connection soon after another fault is charged up to 12 s more, as it would be for any other second fault. So it may fail where it used to get through.
The client still cannot see an attempt that began with no stall, as after a wait for its turn, and counts that one as long.
