# A lost connection undid a short attempt, and no stall was counted

**How it showed.** In the simulator's `relapses` 620037899, broken connections restarted a step again and again. One attempt ran for 7.3 s, until the client's own connection broke. That time was charged to nobody,
and the error came 27.6 s after the commit ahead of the step. The promises count any attempt of under 12 s that a fault undoes.

**Cause.** The leader's account goes with the connection, so the client charges that attempt itself. It took the attempt to be as old as the connection, or as its last commit. Both were over 12 s old.

**Fix.** The client also looks at when the leader last reported its first step as restarted, or as kept from its launch. If that was under 12 s ago, the time since is a stall. No message changes.

At first that held even for a wait from before the last commit. A step that had waited behind a running one was then charged with that one's work, though it had committed: in a scripted case, 12 s of real stalls failed it.
Such a wait is now left out, and so is one from before the failure of the step ahead, which did the same.

**Test.** `a_short_attempt_that_a_lost_link_undoes_is_a_stall_however_old_the_link`, `a_lost_link_does_not_charge_a_step_with_the_work_of_one_that_committed`,
`nor_with_the_work_of_one_that_failed` and `a_long_step_outlasts_an_election_and_a_reset_however_far_apart`, in the client's `tests/session/stalls.rs`.

**Cost.** A step that loses its connection soon after another fault is charged up to 12 s more, as it would be for any other second fault. So it may fail where it used to get through.
That time may also have gone on a load or on a wait for its turn, which the client cannot tell from an attempt. [Few seeds are touched](../last-sweep-of-seeds.md#a-review-of-the-three-rules-and-the-clients-fix).
The client still cannot see an attempt that began with no stall, as after a wait for its turn, and counts that one as long.

The cost was measured in 6,600 scripted cases of a long step with one or two faults, against `b9e0fccc`. Elections took 1 to 5 s, recoveries up to 5 s, and the attempt between the faults 1 to 20 s. No error came later, and no step failed
for one fault. Two faults failed 152 steps before, and fail 140 more now. Each of those had an attempt of 5 to 12 s undone, and about 20 s of stalls as [the promises](../../docs/promises.md#how-long-a-call-waits) count them.
An election and then a reset fail a step only if the election and both recoveries take 7 s or more in all. A machine's failure that is charged with 3 s, and an election of 3 s some 11 s later, can be enough.
