# An upgraded agent refuses a step that ran, until the masters follow

**Found by** the test pass on the fixes to the core. It came with [counting replaced values in full](replaced_values_hide_behind_loaded_shards.md), and was never released.

**How it showed.** A job that ran on `dd8ab6c7` by passing its task's limit got `PlacementError` at every step, once its agents were new and its masters were not.

**Cause.** A task spills replaced values only if the launch allows it, and an old leader's launch cannot say so.

**Fix.** A launch that does not say allows it.

**Test.** `a_launch_from_an_older_leader_may_spill` in `crates/master/src/golden.rs`.

**Cost.** Until the masters are upgraded, a task that is short may spill where running singly would have done.
