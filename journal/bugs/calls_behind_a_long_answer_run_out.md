# Calls behind a long answer run out on a client's thin link

**How it showed.** Over a link of 1,200 kbit/s between a client and the leader, two steps that each fetched 5 MB raised `OutcomeUnknown` after 25 s, while the first answer was arriving. Nothing is lost.

**Cause.** The answers to a client's pings wait behind its other answers, so no leader vouches for its calls meanwhile. They run out if those answers take about 20 s to arrive.

**Narrowed.** It was left only for what the leader's connection still carries, since feeds, fetches and reads of over 64 KiB now [go around it](../parcels.md). What follows was tried before that.

[A lone call](clients_thin_link_passes_for_silence.md) now waits for its own answer, and [a read](read_runs_out_on_a_thin_link.md) for its chunks. That cannot be done for other calls: one of the others may need a shard that is out of reach, and must then fail within 30 s.
Answers were tried in fragments that pings can overtake, as an agent's reports travel. Two such steps then succeeded in only two of five trials, at 600 to 4,000 kbit/s, and in neither on a link that had been fast before.
A ping overtakes nothing that the leader's kernel already holds. Answers that wait in a lane also escape the bound on what waits for a client. So that was not kept.
The kernel [has since been made to hold little](stopped_leaders_kernel_puts_off_the_error.md), but fragments were not tried again. Pings on a second connection [wait in the network's queue](buffered_answer_puts_off_the_error.md).

**Fix.** Answers go in fragments of 32 KiB, which the answers to pings overtake, and [the leader answers unasked](buffered_answer_puts_off_the_error.md) while they wait. They are still encoded at once, so the bound on what waits for a client holds.

**Test.** `two_calls_wait_for_as_long_as_their_answers_are_arriving`, in `crates/client/tests/session/slow_links.rs`, whose scripted leader now does the same, and
`pings_are_asked_in_the_place_of_a_client_that_is_behind_and_overtake_its_answers` in `crates/master/src/link.rs`.
