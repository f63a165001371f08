# A large call unseats a leader whose own link is thin

**How it showed.** With real processes, each of three masters had a cable of 1,200 kbit/s with a long queue. A read of 4.8 MB raised `Unavailable` after 25 s, and a step with as large a feed `OutcomeUnknown`, once only after 80 s, of which one leader had lasted 70.
Otherwise the leader changed about every five seconds, which interrupts every other user too. A read failed likewise at 4 Mbit/s, and one of 9.6 MB at 10 Mbit/s. Nothing was lost, and work went on once the cables were mended.
An idle cluster kept its leader on such cables. Release 0.2 loses its leaders in the same way, and there the read had not ended after 50 s.

**Cause.** Feeds, fetches and reads pass through the leader, which sends and takes them as fast as TCP lets it. They fill the queue of its cable, and its heartbeats to the other masters wait behind them.
Those take it for gone, and elect another. The call starts again there, and does the same to that one. [Clients'](bug-clients_thin_link_passes_for_silence.md) and
[machines'](bug-large_feed_on_a_thin_link_passes_for_silence.md) thin links are excused by the bytes that arrive, but a follower sees none of these.

**Still open.** No fix was tried. The leader would have to pace its transfers by the delay of its heartbeats, or the followers wait longer, which would slow every failover.
If only the leader's cable is thin, one election mends it: the read then took 5 s.

**Test.** `test_a_large_read_does_not_unseat_a_leader_whose_own_link_is_thin`, in `tests/chaos/test_cut_links.py`, is expected to fail. It needs network namespaces.
