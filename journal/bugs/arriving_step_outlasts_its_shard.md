# A step that was still arriving outlasted its shard

**How it showed.** With real processes, a client sent a feed of 8 MB at 1,200 kbit/s, and the only machine was cut off after 15 s. The error came 51 s after that.

**Cause.** [The leader vouches for a client whose request is slow to arrive](clients_thin_link_passes_for_silence.md), but charged stalls only to the calls that it had read.

**Fix.** Whenever it answers a ping unasked, the steps that have yet to arrive are charged if a shard of one of their variables is out of reach.

**Test.** `a_step_that_is_still_arriving_is_stalled_while_a_shard_that_it_may_need_is_out_of_reach`, in the coordinator's `tests/stalls/slow_links.rs`. The real case now ends 19 s after the cut, with `OutcomeUnknown`.

**Cost.** A step that takes over 20 s to arrive can fail for [a shard that has none of its rows](arriving_step_fails_for_rows_that_it_leaves_alone.md). At first it failed for [any that its session used](arriving_step_fails_for_another_steps_shard.md).
