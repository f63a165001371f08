# The decay of a table with two copies runs only once

**Found by** the independent test pass on shards and commits, at `dd8ab6c7`.

**How it showed.** A table filled 60% of three tasks. `table.assign(table * 0.999)` compiled and committed, and every later run was refused. With one copy, on tasks that are as full, it runs any number of times.

**Cause.** `new_values_without_room` (`crates/planner/src/lower/slices.rs`) spills a new value only if its one reader is the write on its own task. The send to a standby is a second reader. The first plan still passes the check of memory, and the plan that follows the first shortage does not.

**Fix.** A new value goes by way of a file if the task of any copy lacks room for it, and each standby then makes its own. The first plan had passed only because it did not count the new standbys as taking memory, which it now does.

**Test.** `test_both_copies_of_a_large_table_decay_again_and_again` in `tests/cluster/test_plans_that_fit.py`.

**Cost.** A step that does not fit beside its new standbys is refused at once, where it was refused at its second plan.
