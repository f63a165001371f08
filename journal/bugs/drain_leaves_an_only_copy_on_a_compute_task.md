# A drain leaves a shard's only copy on a compute task

**How it showed.** In the simulator's `failovers` 740033022, a drain moved a variable with one copy to a compute task, though two other parameter machines had room. That task crashed 4 s later, and the workspace
rolled back, with `StepsLost`. Another fault had spoilt that variable's part of the checkpoint for good, so the run never finished.

**Cause.** A new copy goes beside the standby of a variable that has the same homes, and that outranks the kind of task (`Chooser::choose`). Here that standby had been made on a compute task, for want of another.
The rule is meant for second copies, but it also places the copy that replaces a drained only one. The shard then stays there.

As a rule a drain first waits a second for more changes. The other variable hands over meanwhile, and no longer has the same homes. There is no such wait for a machine that
has been joining or changing for 10 s without a calm of 30 s, or once the whole cluster has been for a minute.

A drain while no other parameter task was up did the same, and so did one with a compute task in another zone.

**Fix.** [The reconciler](../one-reconciler-for-shards.md) counts a copy on a compute task as a flaw unless it was asked for, and moves it once a parameter task has room. An only copy follows no neighbour, and no zone.

**Tests.** `a_drain_moves_an_only_copy_to_a_parameter_task_though_its_neighbours_standby_is_on_a_compute_task`, in the coordinator's `tests/maintenance.rs`, and the first two in `tests/reconciling.rs`.
The first of those used to wait 3 s before its drain. The neighbour's standby now leaves the compute task in that time, so it no longer waits.
