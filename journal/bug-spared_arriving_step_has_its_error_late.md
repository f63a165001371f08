# A step that was spared while it arrived had its error late

**How it showed.** With real processes, a client sent a feed of 8 MB at 1,200 kbit/s, and a machine with a shard of its table was killed. A step that looked up a row of that shard's range in a second table had its error after 63 s, and so did one with no ids.
With 8,000 shards out of reach and 600 kbit/s, a step that looked up one of their rows had it after 40 s. Each had taken 22 s before [arriving steps were judged by their rows](bug-arriving_step_fails_for_rows_that_it_leaves_alone.md). Nothing was lost.

**Cause.** A plan takes more shards than its ids touch: variables that are divided alike get the same ones, and one with no ids gets its first. The client knew only of the ids, so such a step was not stalled until it had arrived.
And the list of absent rows had no bound. It went out several times a second, faster than a thin link could carry it, so the client heard of its stalls later and later.

**Fix.** The client counts a row as touched in each of the step's variables that has as many rows, and counts the first shard of a variable with no ids in range. The list takes about 4 KiB at most, and a variable that does not fit counts as wholly out of reach.

**Test.** `an_arriving_step_fails_in_time_for_a_shard_that_its_plan_takes_without_a_row`, in `crates/client/tests/session.rs`, and `the_list_of_absent_rows_is_too_short_to_fill_a_thin_link`, in the coordinator's `tests/stalls.rs`.
The real cases end after 22 s again.

**Cost.** [Some steps fail needlessly again.](bug-arriving_step_fails_beside_many_absent_shards.md)
