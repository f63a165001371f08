# A rescue keeps a destination that has become slow

**Found by** the test pass on the last fixes to the core.

**How it showed.** The destination's link fell to under 1 Mbit/s when 63% had arrived. Steps were lost in 5 runs of 6. Before [the fix for slow spells](rescue_leaves_its_destination_with_no_time_to_start_again.md) they were lost in 2 of 7, and the other runs had 1 to 2 s to spare.

**Cause.** The leader cannot tell a slow destination from a slow spell of the leaving machine's own link. It gives up a copy that is half done only if a fresh start leaves 30% to spare.

**What was tried.** Both choices. To start again whenever that might just fit lost steps to a slow spell in 3 runs of 3, and to steps that filled the link with no fault at all. So the present rule was kept.

**Fix.** When a half-sent shard falls late, and could just start again, the leader sends padding to the leaving machine and back: what it has at best sent in 0.1 s. If that goes both ways twice as fast as the shard goes one way, the destination is to blame, and the shard sets out for another at once.
The shard's rate is taken a second after the test, or a slow spell that had just ended would be blamed on the destination.

A second stream beside the first was the other design. It would react about a second sooner, but needs two sets of marks in a shard and two streams for it in the leader, and it takes half of the link just when that is what is slow. It was not built.

The judge's `notices`, changed to links of 27 Mbit/s on which a shard needs 13.4 s of its notice of 25. The fault comes after 7.8 s. The box was very busy.

| Fault | `3369f216` | With the test, after 2 s of lateness | With the test, at once |
|---|---|---|---|
| The destination's link falls to 0.8 Mbit/s | Lost steps in 3 of 3 | 1 of 3 | **0 of 5**, leaving after 23.3 to 24.9 s |
| The sender's own link is at a quarter for 6 s | 0 of 3 | 0 of 3 | 0 of 5 |

**What is left.** Noticing takes about 2 s, so a shard that has less than that to spare for a fresh start is still lost, with `StepsLost`. The test assumes that the way to the leader shares the machine's link to its peers. An agent of `3369f216` returns no padding, and keeps its destination.

**Test.** `a_shard_that_is_half_sent_leaves_a_crawling_destination_while_it_could_just_start_again` and `a_destination_is_not_blamed_for_a_slow_spell_that_ended_as_the_link_was_tested`, in the coordinator's `tests/notices.rs`. The test of a slow spell beside them now delays the padding too.
