# A silent part can fail a workspace that waits behind slow ones

**How it showed.** In a model of a task's turns at the store, one workspace's part was silent and others' took between 1 and 12 s. In 20,000 random mixes, 3 workspaces with prompt parts and 92 with slow ones
failed along with a silent one. Nothing is lost.

**Cause.** A workspace [tries its part](three_workspaces_silent_parts_fail_a_fourth.md) only once all reads are overdue, and they never are while slow ones keep beginning. When the silent read ends, the task
fails those that have had neither a turn nor a try for 10 s, in case the whole store is silent.

**Earlier.** Two ways were built and run on the same mixes, and neither was kept:

- A workspace that had waited 4 s tried its part as soon as any read was overdue. No prompt one failed, but 82 slow ones still did, and on a store that is only slow more loads took over 25 s.
- A silent read failed no other workspace if a later read had been answered. No prompt one failed, but 54 slow ones still did. Beside parts that are [silent in their middles](parts_silent_in_their_middles_fail_another_workspace.md),
  230 of those parts' own errors took over 25 s, against 132.

**Fix.** A workspace that has waited 2 s [goes on by itself](../workspaces-apart-at-the-store.md), and no failure is shared. There are no tries any more.

**Test.** `a_silent_part_does_not_fail_a_workspace_that_waits_behind_slow_ones` and `no_mix_of_slow_and_silent_parts_costs_a_workspace_more_than_a_wait_for_each_turn`, in `crates/node/src/intake.rs`.
