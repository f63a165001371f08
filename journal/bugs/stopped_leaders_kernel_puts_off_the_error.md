# A stopped leader's kernel put off the error

**How it showed.** With real processes and one master, a client's link dropped to 600 kbit/s, and the master froze 3 s into a fetch of 8 MB. `OutcomeUnknown` came 44 s after the freeze, though calls must fail within 30 s when there is no quorum.
With the master killed, or both followers of three masters, it came after 75 s. Nothing was lost.

**Cause.** [A lone call waits for as long as its answer is arriving](clients_thin_link_passes_for_silence.md), and so does [a read](read_runs_out_on_a_thin_link.md). The kernel of a frozen or killed leader went on sending the megabytes
that it held, and the call's 20 s run from the last of them.

**Fix.** The leader gives its kernel no more of a client's answers while 32 KiB is unsent (`TCP_NOTSENT_LOWAT`). What is in flight is not limited, so a long, fast link is filled as before.
The socket then has no room while lost packets are sent again, which could pass for 30 s of a client that takes nothing. So what a client acknowledges now counts as taken. That is a precaution: no real run needed it.

**Test.** `little_of_an_answer_arrives_after_its_leader_has_stopped` and `a_client_is_kept_while_it_takes_what_is_in_flight`, in `master::link`. The real case now ends after 22 to 26 s, whether the master is frozen or killed, and a read after 23 to 28 s unless the network's own queue is long.
With no fault, fetches and reads of up to two minutes succeed as before at 150 to 1,200 kbit/s, and with 5% loss. Behind a queue of over 30 s, some reads started again, with this change and without it. None did once
the hosts' ARP entries were kept from expiring, whose answers wait in that queue.
Those trials need packets of a real size. A shaped virtual link passes 64 KB at once unless `gso_max_segs` is set, so below about 360 kbit/s it brings nothing for over 1.5 s at a time, and that is a stall with this change or without it.
A fetch failed at 330 kbit/s, and succeeded at 400, or at 300 with smaller packets. A client that was paused for 15, 42 or 70 s with answers on their way had the same outcomes as before.

**Cost.** None showed in reads and fetches of 32 MB on a fast link under TLS, on a host whose noise was about 10%. A leader that steps down delivers less of a long answer than it did, so a retry has to fetch it, and may get `ResultExpired`.
[What the network itself holds still puts the error off.](buffered_answer_puts_off_the_error.md)
