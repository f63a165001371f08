# A key that returns after a long absence is evicted by the very step that trains it, though idle keys remain

**Found** at `dd8ab6c7`, by the independent test pass on arithmetic.

**How it showed.** A key that returned after a long absence was trained and evicted in one step.

**Cause.** Admission saw only the stamps from before the step.

**Fix.** The slots that the step trains count as used now.

**Test.** `test_a_key_is_not_evicted_by_the_step_that_trains_it` in `tests/cluster/test_table_upkeep.py`. Two older tests expected such an eviction, and now evict a key that is really idle.

**Cost.** With `evict_idle`, one task admits all keys. [The decision](../what-a-table-is.md) has the figures.
