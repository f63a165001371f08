# A stale shard is confirmed within its epoch

**How it showed.** By reading, and then in a test of a task. When it entered an epoch for the second time, it confirmed any shard that it had from that epoch, even one that lacked a committed step. That needs an agent
which returns after a namesake has held its shard, all within one epoch, and it has not been seen in a cluster. Every read names its version, so the shard could not have given a wrong value.

**Cause.** The check allows for a shard that is ahead, since launches may overtake the message. It did not ask which way the shard differed, and had no need to until [an epoch could outlast the loss of a
holder](flapping_machine_restarts_steps_that_do_not_use_it.md).

**Fix.** A shard that is behind the version in its assignment is missing.

**Test.** `a_shard_that_lacks_a_committed_step_is_missing_even_within_its_epoch`, in the worker's `task/tests.rs`.
