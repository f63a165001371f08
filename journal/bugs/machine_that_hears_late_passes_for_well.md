# A machine that heard the leader only now and then passed for well

**How it showed.** In seed 75003674 of the simulator's `relapses`, the leader's messages reached a machine only every 2 s, while the machine's own arrived at once. A save waited behind its session's steps, which
went on committing, and got its error after 30.4 s.

**Cause.** A machine that has said anything since a ping is not taken for silent, because a long command may be ahead of that ping. So a cut in that one direction counted only once it had lasted long enough to end the connection.

**Fix.** Only the agent can tell a queue from a cut, since a queue keeps bringing bytes. When not a byte has come from the leader for 0.7 s, or longer in a large cluster, it says so as soon as one does (`Report::HeardNothing`).
The leader counts that as a silence of the machine, if a ping had been waiting in it for as long as any silence needs. It does not if it had itself said nothing for about as long, as when a long report holds up the heartbeats that it answers.

The leader could have counted the bytes ahead of each ping instead. But it does not know how fast the link is, nor what the machine's peers are sending over it, so it would have failed healthy steps on a thin one.

**Test.** `a_save_fails_in_time_on_a_machine_that_hears_the_leader_only_now_and_then`, in the coordinator's `tests/stalls/slow_links.rs`, whose agent now makes that report. The two tests after it have pings that are late for honest reasons.
In `node::leader`, `a_silence_is_reported_before_the_ping_that_ends_it_is_answered` and `a_link_that_brings_anything_at_all_is_not_silent` use a real socket. The seed had stopped showing it before the fix, as other changes moved its faults.

With real processes behind a proxy that passed the leader's bytes on every 2 s, an endless step was still running after 55 s before, and fails after 24 s now. Steps that spent 40 s on their feeds at 150 kB/s, or on their
fetches at 250 kB/s, succeed.

**Cost.** One more kind of report. A long step now fails on a machine that cannot hear the leader for most of the time, as it does on one that is frozen.
