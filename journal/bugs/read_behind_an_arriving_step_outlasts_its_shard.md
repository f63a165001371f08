# A read or a save behind an arriving step outlasted its shard

**How it showed.** With real processes, a machine was frozen, and a client sent a feed of 8 MB at 1,200 kbit/s for a step that did not need it. A `read` that followed the step had its error after 66 s, and a `save` after 54.

**Cause.** Those calls were still behind the feed, so the leader could not charge them. Since [only the steps that need the shard were charged](arriving_step_fails_for_another_steps_shard.md), nobody did.

**Fix.** The unasked answer also says since when any shard has been out of reach, and the client charges the saves and reads that follow a step which has yet to arrive. The leader does the same for those in its queues.
It also goes through each variable's absent shards once for such an answer, and not once for each compiled step.

**Test.** `a_save_or_a_read_behind_an_arriving_step_fails_in_time_for_any_shard`, in `crates/client/tests/session/slow_links.rs`. The real cases now end after 25 s.

**Cost.** The answer has one more time in it. A client gives all of its calls up together, so the step in front then ends with `OutcomeUnknown`, though it would have succeeded alone.
A read or a save [that needs no such shard](call_behind_a_step_is_not_judged_by_its_own_shards.md) now fails there too.
