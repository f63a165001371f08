# A save behind failing steps ends late

**How it shows.** `./run simulate --family relapses --trace 773002982`. A task freezes every 18 s, and a save waits behind its session's steps. Those fail after 25.3 s, and the save ends unconfirmed after 32.8. Nothing is lost.

**Cause.** Not traced.

**Still open.**

**Test.** `a_save_behind_failing_steps_ends_in_time` in `tools/simulator/tests/seeds.rs`, which is expected to fail.
