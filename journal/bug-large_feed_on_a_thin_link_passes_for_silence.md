# A large feed on a thin link passes for silence

**How it showed.** With real processes and one copy of each shard, a step with a feed of 5 MB got `Unavailable` after 13.5 s on a link of 1,200 kbit/s with a long queue. The leader gave the machine up in one of five
more trials too. Nothing was lost.

**Cause.** The feed fills the link's queue, and the acknowledgements of the agent's heartbeats wait behind it. In the later trial the socket showed that TCP then held the next heartbeats back for over 3 s.
The leader judges a machine by what it receives from it, and not by what the machine takes, so it gives the machine up while the feed is still arriving.
[The fix for long messages](bug-long_message_on_a_thin_link_passes_for_silence.md) helps only the side that receives one.

**Still open.** No fix has been tried. The leader could count the bytes that a machine acknowledges as signs of life, but a frozen machine's kernel acknowledges some too, and its steps must still end in time.

**Test.** `test_the_leader_keeps_a_machine_that_is_taking_a_large_feed`, in `tests/cluster/test_thin_links.py`, is expected to fail. A relay lets a feed trickle to the agent at 150 kB/s, and holds the agent's bytes meanwhile.
So it imposes what TCP did in that trial, and for longer. It does not show how often a real link does so.
