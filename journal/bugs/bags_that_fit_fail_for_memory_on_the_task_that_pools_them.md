# Embedding bags that fit fail for memory on the task that pools them

**Found by** the independent test pass on arithmetic, at `dd8ab6c7`.

**How it showed.** A table in 8 shards filled 60% of 8 parameter tasks on one machine. A batch named 5 MB of rows on each, where 26 MB were free. The step compiled, and every run failed. Release 0.2 trains it.

**Cause.** `route_for_tasks` in `crates/planner/src/lower/routers.rs` chooses `route_on_holder` by time and traffic alone. That task, or each that `pooling_places` in `lower/bags.rs` shares the sums with, then takes the distinct rows of all the table's shards. When none has room, `pooling_places` falls back to the junction's place, which here is a task too. The planner's check leaves those rows out or guesses few, and a new plan makes the same choice.

**Fix.** [A choice for speed falls back](../one-account-of-a-tasks-memory.md#a-choice-for-speed-falls-back). The agent then routes and pools.

**Test.** `test_bags_are_pooled_where_their_rows_fit` in `tests/cluster/test_plans_that_fit.py`.

**Cost.** A plan that is expected not to fit is drafted twice.
