# Tiny steps waited for over 30 s on a lossy link

**How it showed.** With a machine's link lossy and held to 200 to 1,000 kbit/s, 43 tiny steps took over 30 s, the longest 38.6, and then committed. With six sessions and 5% loss at 200 kbit/s on a
shard's machine, one step got its error after 45.8 s.

**Cause.** Such a link stalls for seconds at a time, and none of those silences was long enough to count as a fault.

**Fix.** A late ping is a stall in [the account of stalls](../one-account-of-stalls.md). So is a link's silence, on the word of one end, since a link can fail in one direction. That end measures the time
for which nothing came though something had been sent: the next frame's stamp shows that, or the half of a frame that it has. So a peer that is idle or busy is not taken for a silent link. A silence counts if it lasts
half a second, and a shorter one if its link has lately been silent for most of the time while it carried little.

The first fix counted only silences of 0.8 s that both ends reported, and guessed their length. It left a wait of 31.6 s.

Waits of that length remain where they are for tensors, which the bound allows. With six sessions whose steps each move 64 kB both ways, at 200 kbit/s and 5% loss, a round is 31 s of sending. Steps then commit
after up to 40 s. With 8 kB each way, and 15%, 25% and 35% loss, the longest waits were 4.5, 14.3 and 16.5 s.

**Test.** In the coordinator's `tests/stalls/silences.rs`, `a_link_that_keeps_stalling_is_charged_to_the_steps_that_cross_it` and `a_step_fails_in_time_on_a_link_that_keeps_stalling_in_one_direction`.
`downtime.rs` and the fabric's `tests/mesh.rs` test the measure.

**Cost.** A heartbeat has one more field, and an agent sends one at its next tick after a silence. On a link as bad as that, steps fail that would have committed late: 5 of 23 in the run at 5% loss, against none of 22 before.
