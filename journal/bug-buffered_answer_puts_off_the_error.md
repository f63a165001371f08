# An answer that is on its way puts off the error

**How it showed.** With real processes and one master, a client's link dropped to 600 kbit/s, and the master froze 3 s into a fetch of 8 MB. `OutcomeUnknown` came 44 s after the freeze, though calls must fail within 30 s when there is no quorum.
At 1,200 kbit/s it came after 26 s. On links that had always been thin, whose sockets hold less, it came within 29 s. Nothing is lost.

**Cause.** [A lone call waits for as long as its answer is arriving](bug-clients_thin_link_passes_for_silence.md), and so does [a read](bug-read_runs_out_on_a_thin_link.md). The kernel of a frozen leader goes on sending the megabytes
that it holds, and the call's 20 s run from the last of them. Likewise a read learns of a shard that is out of reach only after the chunks that were sent before.

**Still open.** Those bytes are the same as a live leader's, so the client cannot tell from its link, and without the wait no such call ever succeeded. [Pings that overtake the answer](bug-calls_behind_a_long_answer_run_out.md) were tried, and wait in the
same buffers. A limit on what the kernel holds would not cover a tunnel's buffers. The client would have to ask on a second connection, which was not built.

**Test.** `a_call_fails_in_time_though_its_frozen_leaders_kernel_goes_on_sending`, in `crates/client/tests/session.rs`, is expected to fail.
