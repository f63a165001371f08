# A save behind failing steps ends late

**How it shows.** `./run simulate --family relapses --trace 773002982`. A task freezes every 18 s, and a save waits behind its session's steps. Those fail after 25.3 s, and the save ends unconfirmed after 32.8. Nothing is lost.

**Cause.** The steps were given up for repeating their work in vain, which was charged to them alone. Their second attempt was long enough to be a setback and not a stall, and a save has no setbacks. So the save had 16 s against it, after waiting 25 s for nothing.

**Fix.** When the leader gives a step up, the attempts that faults undid become stalls for the calls behind it. It refuses those that have then expired in the same turn, so such a save gets `Unavailable`. One that was asked for lately goes on.

**Test.** `a_save_that_has_waited_for_a_steps_failed_attempts_fails_with_it_and_a_recent_one_does_not`, in the coordinator's `tests/stalls/restarts.rs`, and the seed in `tools/simulator/tests/seeds.rs`.
