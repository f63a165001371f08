# An answer that is on its way puts off the error

**How it showed.** With real processes, a client's link dropped to 600 kbit/s, and the only master froze 3 s into a read of 8 MB. A router's queue held 1.2 MB of it, and `Unavailable` came 38 s after the freeze, though calls must fail within 30 s
when there is no quorum. With 5 s of a fetch in that queue and both followers killed, the error came after 30 to 31 s, since the leader goes on sending until it has stepped down. Nothing is lost.

**Cause.** [A lone call waits for as long as its answer is arriving](clients_thin_link_passes_for_silence.md), and so does [a read](read_runs_out_on_a_thin_link.md). The call's 20 s run from the last byte.
[The leader's kernel now holds little](stopped_leaders_kernel_puts_off_the_error.md), but a router, a tunnel or a proxy may hold many seconds of it. TCP fills whatever queue there is: one that dropped nothing grew to over 30 s.
Likewise a read learns of a shard that is out of reach only after the chunks that were sent before.

**Narrowed.** It was left only for what the leader's connection still carries, since feeds, fetches and reads of over 64 KiB now [go around it](../parcels.md). What follows was tried before that.

Those bytes are the same as a live leader's, so the client cannot tell from its link, and without the wait no such call ever succeeded. [Pings that overtake the answer](calls_behind_a_long_answer_run_out.md) were tried, and wait in the
same buffers. So does a second connection. Beside a healthy fetch at 600 kbit/s, one took 20 and 24 s over its TCP and TLS handshakes alone, so a client that relied on it would give up a live leader. It was therefore not built into the client.
The leader could keep the network's queue short if clients said how much they had read. That changes the protocol, and was not tried.

**Fix.** The bytes are no longer the same as a live leader's. While answers wait for a client's link, the leader puts its word on the calls between their fragments, about once a second, and each has its time.
The client takes each as of when it was given, and no longer takes arriving bytes for a word. So a call's 20 s run from the freeze, however much the network holds.

Credits from the client were designed too. They would keep the queue short, but cap a fast and distant link, and deadlock with the rule that a client which is far behind is not read.

**Cost.** A link that delays every byte by 20 s now counts as out of reach, also for a lone call whose answer is arriving. No client can tell that from a leader that froze 20 s ago.

**Test.** In `crates/client/tests/session/slow_links.rs`, `a_call_fails_in_time_though_its_frozen_leaders_kernel_goes_on_sending` is unchanged, and `a_call_fails_in_time_from_its_leaders_freeze_however_long_the_networks_queue_has_grown` is new.
The scripted live leader of `a_lone_call_waits_for_as_long_as_its_answer_is_arriving` now sends those words, as a real one does.
