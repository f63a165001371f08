# A slow standby held up every step

**How it showed.** A standby's machine ran for a moment in every 0.4 s. Sixteen steps of 2 s in all took over 90 s, though a third machine had room,
and a dead standby costs a second.

**Cause.** The only remedy for a straggler's shards was to swap home and standby, but a commit waits for every copy. A copy was left behind only after
0.5 s of unbroken silence.

**Fix.** A standby on a straggler that lags by 200 ms or more is replaced, as one on an evacuated machine is: a new copy is streamed to a parameter
machine that is as safe and not as slow, and only then is the old one dropped. With no such machine [it is left
behind](slow_standby_with_no_replacement_holds_up_steps.md).

**Test.** `a_standby_that_is_very_slow_is_replaced_before_it_is_dropped`, in the coordinator's `tests/remedies.rs`.

**Cost.** A slow spell can now cost the making of new copies. The same sixteen steps took 16 s in one run, and 56 s in another on a
heavily loaded machine, while steps waited for the slow copy until its replacement was whole. They now wait for 5 s.
