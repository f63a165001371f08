# A small weight is refused because its task must hold every replica's gradient

**Found by** the independent test pass on arithmetic, at `dd8ab6c7`.

**How it showed.** Four layers of 4 MB were to train on 16 replicas, on one machine. The plan needed 67.1 MB on a parameter task with 46 MB free, though the compute tasks had ample room. Release 0.2 trains it.

**Cause.** `sum_on_tasks` and `holders_beside` in `crates/planner/src/lower/tasks.rs` move the sum over replicas to the tasks that hold variables. The longer the replicas' work, the fewer of them share it, down to one. Unlike `is_made_on_holders` and `delegate_to_tasks`, they never ask for `free_bytes`, and the plan that then fails `memory::steps_that_fit` is not made again without them.

**Fix.** [A choice for speed falls back](../one-account-of-a-tasks-memory.md#a-choice-for-speed-falls-back). The replicas' tasks then make the sum.

**Test.** `test_replicas_gradients_are_summed_where_they_fit` in `tests/cluster/test_plans_that_fit.py`.

**Cost.** A plan that is expected not to fit is drafted twice.
