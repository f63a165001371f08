# A large warm-started table could not be saved

**How it showed.** Each save of a table with 8,000 shards, whose first value had 75,000 parts, stopped the leader for seconds and deposed it. No
checkpoint was ever written.

**Cause.** The order for each shard's save, and the recipe for each load, scanned all the parts of the first value. Each save's record also repeated
the list of them, so every kept checkpoint had its own copy in every master.

**Fix.** `Declaration::first_parts_for` searches the parts, which are in order. A save's record leaves out a first value that the catalog has, and
each master takes it from there. A sweep lists a first value once, and not for each kept checkpoint.

**Test.** In `crates/coordinator/src/tests/long_turns.rs`, `a_save_and_a_load_do_not_go_through_a_first_value_for_each_shard`,
`a_sweep_does_not_go_through_a_first_value_for_each_checkpoint` and `the_record_of_a_save_does_not_repeat_a_first_value` all failed before.
