# A rescue leaves its destination with no time to start again

**Found by** the test pass on the fixes for [interrupted rescues](change_of_leader_starts_a_rescue_again.md). `dd8ab6c7` loses the same steps.

| How it showed | Cause |
|---|---|
| The destination was drained, and then the leader restarted | The new leader looked for the destination among the machines that stay |
| The destination was paused, or cut off from the masters, for 4 s late in the notice | A failed rescue always went elsewhere, and the silence also made it seem late |
| The leaving machine's link ran at a quarter of its speed for 6 s | The shard seemed late, and set out again over the same link |
| The destination got notice too. The shard arrived, and its next copy began again when the first machine stopped | That copy was sent from the home, whose notice ended first |

**Fix.** A rescue is *committed* if it can still arrive at the best rate that it has had, and could not from the start. If over half has arrived, a fresh start must also leave 30% to spare. A new leader goes by the shards' whole sizes.
A committed rescue keeps its destination, even one that is leaving, and waits 5 s for one that has fallen silent. That machine is not released meanwhile. The next copy is sent from there.

**What failed.** The best rate was first taken over about a second. Pieces are confirmed in bursts, so it came out at 1.9 MB/s on a link of 1.2, and the slow spell still lost steps in 5 runs of 7. It is now averaged over 4 s.
A rescue that a new leader took over was at first always committed. It then kept a destination that had slowed to a crawl, with 50 s to spare, and lost steps.

**Test.** In the coordinator's `tests/notices.rs`: `a_new_leader_goes_on_with_a_rescue_to_a_machine_that_is_leaving_too`, `a_slow_spell_sends_no_shard_elsewhere_that_has_no_time_to_start_again`, `a_silent_destination_is_awaited_for_a_while_if_there_is_no_time_to_start_again`, and `a_shard_arrives_and_then_moves_on_if_its_destination_is_drained_or_has_a_late_notice`.

**Cost.** If a silent destination never returns, the shard sets out for another 5 s later than it did. That matters only if the other is much faster. A new leader releases no machine until half a second after all have found it.
