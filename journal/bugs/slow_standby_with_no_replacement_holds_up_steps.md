# A slow standby that nothing can replace holds up steps

**How it showed.** As [the slow standby](slow_standby_holds_up_every_step.md) did, in a cluster with no other parameter machine to take its copy.
Steps commit, but at its pace. They also do
so while a replacement is being made.

**Cause.** A commit waits for every copy, and a slow copy was dropped only once another had taken its place.

**Fix.** A copy that steps are waiting for is left behind as a lagging copy once its machine has *stuttered* for 5 s, if another is sound. Lateness alone cannot tell that from a standby
that is merely far away. So its tasks must wake 200 ms late by its own clock. Or else it must answer that late, have been prompt before, have slowed the steps, and be in the other copy's zone.
Such a machine gets no copy until it is taken back.

**Test.** `steps_go_on_without_a_very_slow_standby_that_no_machine_can_replace` and the two tests after it, in the coordinator's `tests/remedies.rs`.

**Cost.** The shard has one copy until another is made, as after a freeze, and the status says so. Steps still wait for a standby in another zone whose only fault is its network.
