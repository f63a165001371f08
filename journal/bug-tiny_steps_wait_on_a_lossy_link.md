# Tiny steps waited for over 30 s on a lossy link

**How it showed.** With a machine's link lossy and held to 200 to 1,000 kbit/s, 43 tiny steps took over 30 s, the longest 38.6, and then committed. With six sessions and 5% loss at 200 kbit/s on a
shard's machine, one step got its error after 45.8 s.

**Cause.** Such a link stalls for seconds at a time, and none of those silences was long enough to count as a fault.

**Fix.** A late ping is a stall in [the account of stalls](one-account-of-stalls.md), and so is a silence that both ends of a link between workers report. The longest wait in the same run is now 27.6 s.
A step can still take longer and commit, if the link keeps carrying its tensors or those of the steps ahead of it. One took 31.6 s at 200 kbit/s, where each step of its session sent 64 kB.

**Test.** In the coordinator's `tests/stalls.rs`, `a_link_that_keeps_stalling_is_charged_to_the_steps_that_cross_it`.
