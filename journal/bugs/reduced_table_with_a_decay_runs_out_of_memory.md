# A table that is reduced and decayed in one step runs out of memory

**How it shows.** With shards of over half their tasks' memory, a step that has `t.max(0)` or `t @ vector` beside `t.assign(0.5 * t)` fails for memory.

**Cause.** The reduction's part holds a view of the shard, so the spilled write has to copy all of it. The product's case has not been diagnosed.

**Still open.** The reduction should take a copy of its part's result, and let the view go.

**Test.** `test_a_table_is_reduced_and_decayed_in_one_step` in `tests/cluster/test_whole_tables.py`, which is expected to fail.
