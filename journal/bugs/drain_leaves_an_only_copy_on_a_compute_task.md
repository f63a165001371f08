# A drain leaves a shard's only copy on a compute task

**How it showed.** In the simulator's `failovers` 740033022, a drain moved a variable with one copy to a compute task, though two other parameter machines had room. That task crashed 4 s later, and the workspace
rolled back, with `StepsLost`. Another fault had spoilt that variable's part of the checkpoint for good, so the run never finished.

**Cause.** A new copy goes beside the standby of a variable that has the same homes, and that outranks the kind of task (`Chooser::choose`). Here that standby had been made on a compute task, for want of another.
The rule is meant for second copies, but it also places the copy that replaces a drained only one. The shard then stays there.

As a rule a drain first waits a second for more changes. The other variable hands over meanwhile, and no longer has the same homes. There is no such wait for a machine that
has been joining or changing for 10 s without a calm of 30 s, or once the whole cluster has been for a minute.

**Still open.** No fix was tried, since it was found too late to test one. `missing_copy` could name no neighbour for a variable with one copy.

**Test.** `a_drain_moves_an_only_copy_to_a_parameter_task_though_its_neighbours_standby_is_on_a_compute_task`, in the coordinator's `tests/maintenance.rs`, is expected to fail.
