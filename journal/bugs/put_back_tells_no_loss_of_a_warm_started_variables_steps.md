# A put-back tells no loss of a warm-started variable's steps

**Found by** the test pass on the operator's tools, at `f19ea620`.

**How it showed.** The only variable that had been trained since a backup was warm-started since then too. After a put-back and a full stop no loss was told. Once the variable was dropped, `sw.fit` took its loop for done, and saved the first value.

**Cause.** The workspace went back to the backup only for a variable that this would let it load.

**Fix.** It also goes back for one of which rows had been saved. That variable must still be dropped, but its steps are told as lost and run again.

**Cost.** The workspace's other variables go back with it, even if their shards live. So they do if a full save had written the rows, and no step had.

**Test.** `the_steps_of_a_variable_whose_first_value_went_with_the_store_are_told_as_lost`, in the coordinator's `tests/repairs/going_back.rs`.
