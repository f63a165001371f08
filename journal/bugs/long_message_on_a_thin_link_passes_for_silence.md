# A long message on a thin link passed for silence

**How it showed.** A machine's link to the leader carried 150 kB/s. A step that fetched 6 MB from it raised `Unavailable` after 24 s, saying that the machine kept falling silent, though its bytes had never stopped arriving.

**Cause.** Heartbeats wait behind a long message, so its arrival stands in for them. But a receiver told of that only at each 256 KiB, and under about 175 kB/s that is more than the 1.5 s after which a machine is silent.
Agents and clients watch the leader by the same signs, and so hung up on it in the middle of a long message on a still thinner link.

**Fix.** Once a frame has been arriving for 250 ms since its last sign, 16 KiB more is another. On a fast link the signs are as few as before, since the leader answers each one.

Not every byte counts, or a trickle could hold a call for ever. A machine that gets less than 16 KiB through in 1.5 s, about 11 kB/s, is still silent, and its steps move or fail in time.

**Test.** `a_long_message_on_a_thin_link_shows_progress_every_half_second`, in `transport::connection`, on a paused clock. `a_trickle_is_a_silence` and `a_message_on_a_fast_link_shows_progress_seldom` hold the two bounds.
With real processes behind a proxy, steps that spent 40 s on their fetches at 150 kB/s or 30 kB/s now succeed, and one at 9 kB/s fails after 24 s.
Later trials on shaped links broke it in two ways, which are fixed: [a lost packet](large_feed_on_a_thin_link_passes_for_silence.md) hid the signs, and [a client](clients_thin_link_passes_for_silence.md) kept its link but not its call.

**Cost.** A machine on a link of between 11 and 175 kB/s is now slow and not silent while it sends a long report. So other steps on it wait for their turn on that link, where they used to move or fail.
In the other direction, an agent now hangs up in the middle of a long command below about 7 kB/s, and not 100 kB/s.
