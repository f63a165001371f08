# A step that was still arriving failed for another step's shard

**How it showed.** With real processes, a client sent a feed of 6 MB at 1,200 kbit/s, and a machine froze whose only variable was that of another compiled step of the session. The step raised `OutcomeUnknown` after 25 s.

**Cause.** [The leader charged all calls that had yet to arrive](arriving_step_outlasts_its_shard.md), since it cannot know which steps they are.

**Fix.** It names the compiled steps that have a variable with a shard out of reach, and the client charges its own steps of those kinds that have yet to arrive.

**Test.** `an_arriving_step_fails_in_time_for_a_shard_of_its_own_and_for_no_other`, in `crates/client/tests/session/slow_links.rs`, and `a_step_that_is_still_arriving_is_stalled_while_a_shard_that_it_may_need_is_out_of_reach`, in the coordinator's `tests/stalls/slow_links.rs`.
The real case now succeeds after 42 s. A step that did need the frozen machine ended 19 s after the freeze, as before.

**Cost.** The answer to a ping has a new field. [A step can still fail for rows that it leaves alone.](arriving_step_fails_for_rows_that_it_leaves_alone.md)
