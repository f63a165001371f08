# A neighbour's plan reserves half a task, and a drain finds no room

**How it showed.** Found by the independent test pass on operating. Another user's step, which needed kilobytes of a parameter task, kept a shard off it until the notice ran out.

**Cause.** A plan reserved the same share of every task as of its tightest.

**Fix.** It reserves at most twice its predicted peak on each, and a doomed shard heeds no reservation. See [the rule for rescues](../rescuing-shards.md). A plan that a new leader inherits has no prediction, and reserves as before.

**Test.** `test_a_plan_that_fills_a_compute_task_reserves_little_of_a_parameter_task` in `tests/cluster/test_operating.py`.

**Cost.** A rescue may leave a neighbour's step short of memory.
