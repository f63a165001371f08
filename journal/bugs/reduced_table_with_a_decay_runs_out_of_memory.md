# A table that is reduced and decayed in one step runs out of memory

**How it showed.** With shards of over half their tasks' memory, a step that had `t.max(0)` or `t @ vector` beside `t.assign(0.5 * t)` compiled, and then always failed for memory.

**Cause.** Three things made a copy of the shard that the planner had not counted.

- A reduction's part held views of the shard: its unsummed terms, and a tensor of no rows that only gives the shape. The spilled write could then not change the shard in place.
- A product with very few columns is computed as its own transpose, for which the kernel transposed the whole table. That had nothing to do with the decay. A few rows times a transposed table did the same.
- The write waited only for those readers of the old value whose outputs were small. We found this by reading.

**Fix.** Parts own their bytes. A large factor is transposed 16,384 elements at a time. The write waits for every reader, and for the readers of any large output, which may be a view.

`t.T` and `t.ravel()` are still counted as tensors of their own, so a step with no room for them is refused when it is compiled.

**Test.** `test_a_table_is_reduced_and_decayed_in_one_step`, and the cases "decay and ..." of `test_it_equals_the_serial_run`, in `tests/cluster/test_whole_tables.py`.
