# An answer that is on its way puts off the error

**How it showed.** With real processes, a client's link dropped to 600 kbit/s, and the only master froze 3 s into a read of 8 MB. A router's queue held 1.2 MB of it, and `Unavailable` came 38 s after the freeze, though calls must fail within 30 s
when there is no quorum. With 5 s of a fetch in that queue and both followers killed, the error came after 30 to 31 s, since the leader goes on sending until it has stepped down. Nothing is lost.

**Cause.** [A lone call waits for as long as its answer is arriving](clients_thin_link_passes_for_silence.md), and so does [a read](read_runs_out_on_a_thin_link.md). The call's 20 s run from the last byte.
[The leader's kernel now holds little](stopped_leaders_kernel_puts_off_the_error.md), but a router, a tunnel or a proxy may hold many seconds of it. TCP fills whatever queue there is: one that dropped nothing grew to over 30 s.
Likewise a read learns of a shard that is out of reach only after the chunks that were sent before.

**Still open.** But only for what the leader's connection still carries, since feeds, fetches and reads of over 64 KiB now [go around it](../parcels.md). What follows was tried before that.

Those bytes are the same as a live leader's, so the client cannot tell from its link, and without the wait no such call ever succeeded. [Pings that overtake the answer](calls_behind_a_long_answer_run_out.md) were tried, and wait in the
same buffers. So does a second connection. Beside a healthy fetch at 600 kbit/s, one took 20 and 24 s over its TCP and TLS handshakes alone, so a client that relied on it would give up a live leader. It was therefore not built into the client.
The leader could keep the network's queue short if clients said how much they had read. That changes the protocol, and was not tried.

**Test.** `a_call_fails_in_time_though_the_network_goes_on_delivering_its_frozen_leaders_answer`, in `crates/client/tests/session.rs`, is expected to fail.
