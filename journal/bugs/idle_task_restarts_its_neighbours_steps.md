# An idle task's faults restart the steps of its neighbours

**How it showed.** In seed 7310343 of the simulator's `relapses`, a task that held no shard and ran no step kept freezing, and was started again every 3 s. Steps that never used it got `Unavailable`, one after another.

**Cause.** The crash or freeze of a task ended the epoch if its machine held any of the workspace's shards, whichever task had them. The running steps were charged with each restart.

**Fix.** The leader keeps the holders by task. Any other task enters the present epoch when it starts again, as those of a compute machine always have.

**Test.** `a_long_step_finishes_beside_an_idle_task_of_its_machine_that_keeps_crashing`, in the coordinator's `tests/stalls/bystanders.rs`. The seed passes too.

**Cost.** None.
