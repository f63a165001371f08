# A read ran out on a client's thin link

**How it showed.** Over a link of 1,200 kbit/s between a client and the leader, a `read` of 5 MB raised `Unavailable` after 25 s, while its bytes were arriving. Nothing was lost, but no retry could succeed.

**Cause.** A read asks for several chunks at once, each as a call of its own. The answers to pings wait behind them, and only [a lone call](clients_thin_link_passes_for_silence.md) did without those.

**Fix.** Chunks of one snapshot count as a lone call, if the session has no other.

**Test.** `a_read_waits_for_as_long_as_its_chunks_are_arriving_but_vouches_for_no_other_call`, in `crates/client/tests/session`. The real case now succeeds after 35 s, and one of 4 MB at 600 kbit/s after 55.

**Cost.** A read hears of a fault only after [the chunks that are on their way](buffered_answer_puts_off_the_error.md).
