# A machine in a crash loop blocked recovery

**How it showed.** While one machine kept restarting, no lost shard was replaced, no second copy was made, and `session.move` hung.

**Cause.** Those all wait for a quiet second or two, since machines come in waves. Every join began that wait again, with no limit.

**Fix.** `cluster::waves` counts a machine's returns only for their first 10 s, until it has been calm for 30. The returns of all machines together
count for at most a minute. Both limits grow with the cluster.

**Test.** `a_machine_that_keeps_restarting_does_not_put_off_the_recovery_from_anothers_loss`, in the coordinator's `tests/faults.rs`.
