# A first write that was spared while it arrived had its error late

**How it showed.** With real processes, a client sent a feed of 6 MB at 1,200 kbit/s, for a step that adds to two rows of a table. The machine with the table's other shard was killed.
If the table was new or had just been restored, the error came after 49 s. It came as late if another of the step's variables had been dropped. For a new table it had taken 22 s before [arriving steps were judged by their rows](bug-arriving_step_fails_for_rows_that_it_leaves_alone.md). Nothing was lost.

**Cause.** A variable's first write since it was loaded needs all of its shards. A step that has a variable to create is planned on all shards of the others. The client knows of neither, so such a step was not stalled until it had arrived.

**Fix.** The leader reports such a step as stalled by any absent shard of those variables, whatever its rows are.

**Test.** `an_arriving_first_write_is_stalled_by_any_shard_of_its_variable` and `an_arriving_step_that_has_a_variable_to_create_is_stalled_by_any_shard_of_its_others`, in the coordinator's `tests/stalls.rs`.
The real cases end after 22 s again. So do steps that reach the absent shard through computed ids, a branch, a loop, Adam's state, a whole read or a dense update, after a reshard, or behind another step.

**Cost.** None is known.
