# A step whose optimizer is under a false `sw.when` or `sw.cond` evicts a keyed table's trained keys

**Found** at `dd8ab6c7`, by the independent test pass on arithmetic.

**How it showed.** Steps under a false `sw.when` evicted nearly all trained keys.

**Cause.** Upkeep was made with no condition.

**Fix.** Each change records its condition. A lookup is of no key, and the table's clock stands, unless an update that depends on it applies.

**Test.** `test_a_step_whose_update_is_switched_off_changes_nothing` in `tests/cluster/test_table_upkeep.py`.
