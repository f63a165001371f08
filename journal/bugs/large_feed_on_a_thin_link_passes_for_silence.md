# A large feed on a thin link passed for silence

**How it showed.** With real processes and one copy of each shard, a step with a feed of 5 MB got `Unavailable` after 13.5 s on a link of 1,200 kbit/s with a long queue. At 600 kbit/s it failed in both of two trials, and so did a step
that sent 2.5 MB from one machine to another over such a link. Nothing was lost.

**Cause.** The feed fills the link's queue, and the acknowledgements of the agent's heartbeats wait behind it. TCP then holds the next heartbeats back for seconds, and the leader judged a machine only by what it received from it.
Once the queue overflows, the lost packet is sent again through all of it. The agent can read nothing meanwhile, though packets keep arriving, and so it hung up. Links between machines had both faults.

**Fix.** Both ends ask their kernels (`transport::delivery`). 16 KiB that arrives beyond a lost packet is a sign of life, like any other part of [a long message](long_message_on_a_thin_link_passes_for_silence.md).
So is 16 KiB that the peer acknowledges while more is waiting, with a limit, since a frozen machine's kernel acknowledges as much as its buffers hold:

- It excuses a machine's silence only for 8 s after the machine itself was last heard. From then on the whole of that silence counts against its steps, which so end in time.
- The leader keeps the connection for up to 30 s, since the feed would only be sent again.
- A link between machines is closed after 8 s in which it has brought nothing. [At first it had no limit, and any busy link counted.](taken_bytes_hid_faults.md)

A link that really brings nothing for half a second or more at a time is still silent, [as documented](../../docs/promises.md#how-long-a-call-waits). So is one whose shaper lets 64 kB through at a time, if it is slow enough: steps still failed
at 300 kbit/s to the leader and at 1,200 between machines, and succeeded at 600 and 2,000. A queue of seconds that a machine's other connections fill can silence its link to the leader too. [Clients had faults of their own.](clients_thin_link_passes_for_silence.md)

**Test.** `test_the_leader_keeps_a_machine_that_is_taking_a_large_feed`, in `tests/cluster/test_thin_links.py`. `a_long_step_goes_on_while_its_feed_holds_up_its_machines_heartbeats` and
`a_step_fails_in_time_on_a_frozen_machine_whose_kernel_goes_on_taking_its_feed`, in the coordinator's `tests/stalls/slow_links.rs`. `what_arrives_beyond_a_lost_packet_is_progress`, in `transport::connection`.
`a_peer_that_sends_nothing_is_kept_for_as_long_as_it_takes_a_backlog`, in `crates/fabric/tests/mesh.rs`. With real processes, a step whose machine was frozen or cut off in the middle of its feed failed 12 to 19 s later.

**Cost.** A machine that freezes while a feed trickles to it is suspected up to 8 s later, and given up up to 27 s later. The leader, agents and clients look at each of their links to one another four to eight times a second.
A kernel older than 5.4 does not tell what arrives beyond a lost packet.
