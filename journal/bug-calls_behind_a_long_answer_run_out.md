# Calls behind a long answer run out on a client's thin link

**How it showed.** Over a link of 1,200 kbit/s between a client and the leader, a `read` of 5 MB raised `Unavailable` after 25 s, while its bytes were arriving. One of 40 MB at 8 Mbit/s succeeded. Nothing is lost.

**Cause.** The answers to a client's pings wait behind its other answers, so no leader vouches for its calls meanwhile. They run out if those answers take about 20 s to arrive.

**Still open.** [A lone call](bug-clients_thin_link_passes_for_silence.md) now waits for its own answer. That cannot be done for several: one of the others may need a shard that is out of reach, and must then fail within 30 s.
Answers would have to travel in fragments that pings can overtake, as an agent's reports do. That was not built, since it changes how the leader bounds what waits for a client.

**Test.** `two_calls_wait_for_as_long_as_their_answers_are_arriving`, in `crates/client/tests/session.rs`, is expected to fail.
