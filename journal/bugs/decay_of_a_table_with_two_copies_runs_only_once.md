# The decay of a table with two copies runs only once

**Still open.** (other) With `copies=2`, an update of a whole table that fills over half of its tasks commits once, and then raises `PlacementError`. Give the tasks room for a second value of their shards, or keep one copy.

**Found by** the independent test pass on shards and commits, at `dd8ab6c7`.

**How it showed.** A table filled 60% of three tasks. `table.assign(table * 0.999)` compiled and committed, and every later run was refused. With one copy, on tasks that are as full, it runs any number of times.

**Likely cause.** `new_values_without_room` (`crates/planner/src/lower/slices.rs`) spills a new value only if its one reader is the write on its own task. The send to a standby is a second reader. The first plan still passes the check of memory, and the plan that follows the first shortage does not.

**Test.** `test_a_decay_of_a_table_with_two_copies_runs_again` in `tests/open_bugs/test_open_plans_that_fit.py`.
