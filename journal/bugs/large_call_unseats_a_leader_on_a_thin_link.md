# A large call unseats a leader whose own link is thin

**How it showed.** With real processes, each of three masters had a cable of 1,200 kbit/s with a long queue. A read of 4.8 MB raised `Unavailable` after 25 s, and a step with as large a feed `OutcomeUnknown`, once only after 80 s, of which one leader had lasted 70.
Otherwise the leader changed about every five seconds, which interrupts every other user too. A read failed likewise at 4 Mbit/s, and one of 9.6 MB at 10 Mbit/s. Nothing was lost, and work went on once the cables were mended.
An idle cluster kept its leader on such cables. Release 0.2 loses its leaders in the same way, and there the read had not ended after 50 s.

**Cause.** Feeds, fetches and reads pass through the leader, which sends and takes them as fast as TCP lets it. They fill the queue of its cable, and its heartbeats to the other masters wait behind them.
Those take it for gone, and elect another. The call starts again there, and does the same to that one. [Clients'](clients_thin_link_passes_for_silence.md) and
[machines'](large_feed_on_a_thin_link_passes_for_silence.md) thin links are excused by the bytes that arrive, but a follower sees none of these.

**Fix.** Large feeds, fetches and reads now [go around the leader](../parcels.md).

**Tried before.** Followers that waited longer would slow every failover. So five ways to keep the queue short were built, and none was kept. The last four act on the leader's connections to clients and machines, in both directions.
The table has one run of each, with real processes. It gives the elections during the calls, and whether those failed. The thin cables had 1,200 kbit/s, and carried 2.4 MB in all.

| | A read | A feed | Four reads at once | 9.6 MB at 10 Mbit/s | 96 MB on fast cables |
|---|---|---|---|---|---|
| As it is | 5, failed | 4, failed | 6, failed | 4, failed | 0.29 s |
| BBR in place of CUBIC | 6, failed | 3, failed | 6, failed | 0 | 0.41 s |
| Socket buffers of 16 KiB | 4, not done in 100 s | 1, failed | 2, three failed | 0 | 0.75 s |
| Buffers that shrink when round trips grow by 0.1 s | 7, not done in 100 s | 4, failed | 3, one failed | 0 | 0.38 s |
| The same, but they start small | 3, failed | 1 | 2 | 0 | 0.40 s |
| That, with sending paced by the same delay | 0 | 1, failed | 1 | 0 | 0.63 s |

However small its buffer was, a socket still queued 60 to 80 kB. That is half a second on such a cable, which is all that a follower waits. Pacing mends that, and so a single read, but a feed and several reads still cost an election.
Each way was also slower on fast cables, and a buffer whose size has been set is no longer tuned by the kernel, which distant clients need. A whole fix would need one budget for all of the leader's connections, which their senders keep to.

If only the leader's cable is thin, one election mends it: the read then took 5 s.

**Test.** `test_a_large_read_does_not_unseat_a_leader_whose_own_link_is_thin`, in `tests/chaos/test_cut_links.py`. It needs network namespaces.
