# A machine that hears the leader only now and then passes for well

**How it showed.** In seed 75003674 of the simulator's `relapses`, the leader's messages reached a machine only every 2 s, while the machine's own arrived at once. A save waited behind its session's steps, which
went on committing, and got its error after 30.4 s.

**Cause.** A machine that has said anything since a ping is not taken for silent, because a long command may be ahead of that ping. So a cut in that one direction counts only once it has lasted long enough to end the connection.

**Still open.** To count every late answer to a ping would fail healthy steps whose feeds fill the link. The leader would have to know what is ahead of each ping, and that has not been tried.

**Test.** `a_save_fails_in_time_on_a_machine_that_hears_the_leader_only_now_and_then`, in the coordinator's `tests/stalls.rs`, is expected to fail.
