# Tiny steps waited for over 30 s on a lossy link

**How it showed.** With a machine's link lossy and held to 200 to 1,000 kbit/s, 43 tiny steps took over 30 s, the longest 38.6, and then committed. With six sessions and 5% loss at 200 kbit/s on a
shard's machine, one step got its error after 45.8 s.

**Cause.** Such a link stalls for seconds at a time, and none of those silences was long enough to count as a fault.

**Fix.** In part. A late ping is a stall in [the account of stalls](one-account-of-stalls.md), and so is a silence that both ends of a link between workers report. The longest wait in the same run is now 27.6 s.

**Still open.** A link's silence is not counted if it lasts less than 0.8 s, or if only one end reports it. Nor are [very short freezes](bug-very_short_freezes_go_unseen.md). At 200 kbit/s one step still
committed after 31.6 s. Each step of its session sent 64 kB, and it is not known how much of that wait was for those tensors, which the bound allows, and how much was silence. The fix left to try is to count
one end's report when the other end has been answering its pings.

[Seed 9002230](bug-calls_end_late_under_a_fault_that_repeats.md) of the simulator's `relapses` may be the same bug. Two machines are cut apart about once a second, and a step gets its error after 40.3 s. For 14 s of that it was charged with no stall,
since the attempt then under way lasted long enough to count as a setback.

**Test.** In the coordinator's `tests/stalls.rs`, `a_link_that_keeps_stalling_is_charged_to_the_steps_that_cross_it` shows what is fixed, and
`a_step_fails_in_time_on_a_link_that_keeps_stalling_in_one_direction` is expected to fail.
