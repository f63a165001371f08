# A slow standby that nothing can replace holds up steps

**How it showed.** As [the slow standby](bug-slow_standby_holds_up_every_step.md) did, in a cluster with no other parameter machine to take its copy.
Steps commit, but at its pace. They also do
so while a replacement is being made.

**Cause.** A commit waits for every copy, and a slow copy is dropped only once another has taken its place.

**Still open.** The fix left to try is to leave it behind as a lagging copy. That gives up the second copy of a machine that is still answering, and
must not happen to a standby that is merely far away, in another zone. Lateness alone cannot tell the two apart.

**Test.** `steps_go_on_without_a_very_slow_standby_that_no_machine_can_replace`, in the coordinator's `tests/remedies.rs`, is expected to fail.
