# The bytes that a peer took hid its faults

**How it showed.** These came with [the fix for thin links](large_feed_on_a_thin_link_passes_for_silence.md). With real processes, on links of 100 Mbit/s or more, a machine that froze under a steady stream of feeds
paused the steps for 1.0 to 2.3 s in 7 of 15 trials, where it had been 0.6 or 0.7. In a test, a link between machines that brought nothing was kept for as long as its peer took what it sent.
That is what a path does that drops large packets in one direction, so a step could have waited for good.

**Cause.** Any busy link has something unacknowledged at most looks, and a frozen machine's kernel goes on taking new feeds. Links between machines had no limit on what that excuses.

**Fix.** The leader counts only a backlog that outlasts a look, 0.25 s, since no shorter queue holds heartbeats up. A link between machines that has brought nothing for 8 s is closed, whatever its peer takes.

**Test.** `a_busy_link_crawls_only_if_its_backlog_outlasts_a_look`, in `transport::delivery`. `a_link_that_brings_nothing_is_given_up_in_time_though_its_peer_goes_on_taking`, in `crates/fabric/tests/mesh.rs`.
`what_a_silent_agent_takes_speaks_for_it_only_while_its_backlog_outlasts_a_look`, in `crates/master/src/link.rs`, shows what the coordinator is told. With real processes,
`test_a_link_that_drops_large_packets_one_way_fails_a_step_that_keeps_the_other_way_busy`, in `tests/chaos/test_cut_links.py`, gets its error, where it had none after a minute. No test times the pause, since a busy machine lengthens it by more than the bug did.
The pause was 0.6 or 0.7 s again in all of 15 trials, and steps on links of 600 to 2,000 kbit/s still succeeded.

**Cost.** A link that fails in that way while it is busy in the other direction is closed after 8 s, where it once took 3. On a kernel older than 4.19 the leader sees no backlog, and judges a machine by what it hears.
