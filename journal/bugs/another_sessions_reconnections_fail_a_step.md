# One session's reconnections failed another's step

**How it showed.** In seed 882002616 of the simulator's `relapses`, other clients kept losing their connections while their steps ran. A step whose own connection and machines were well
was restarted every few seconds, and got `Unavailable` after 24 s.

**Cause.** A closed connection's steps leave aborted slots, and the end of the epoch that clears those waits for a protected step. But when the session opened again it ended the epoch at once,
and every running step was charged with that as with a fault.

**Fix.** Opening a session no longer ends the epoch. Its aborted slots can never commit, and are cleared as a cancelled step's are. The barriers of its old connection are taken out of the order.

**Test.** `a_long_step_finishes_beside_a_session_that_keeps_reconnecting`, in the coordinator's `tests/stalls/bystanders.rs`.

**Cost.** A session that reconnects with steps running may have to wait for another's twice restarted step, as it does after a cancel.
