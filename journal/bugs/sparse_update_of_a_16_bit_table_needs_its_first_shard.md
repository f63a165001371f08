# A sparse update of a 16-bit table needs its first shard

**Still open.** (other) A sparse update of a 16-bit table raises `Unavailable` while the machine of its first shard is away, even if its ids lie elsewhere. Retry it, or keep the table in float32.

**Found by** the independent test pass on arithmetic, at `dd8ab6c7`.

**How it showed.** With that machine frozen, `scatter_add` on the last row of a bfloat16 table failed. For a float32 table it commits at once.

**Likely cause.** Every update reads and adds to one scalar, `NAME/roundings`, which lives with the first shard (`_counter_of` and `as_assignment` in `python/stepwise/_graph/rounding.py`).

**Options, weighed but not built.** With no counter, a small change that is repeated on one value would round the same way for ever. A counter for each shard would make the bits depend on the number of shards. Counters for fixed ranges of rows do not begin where shards do, so some ids would still need a neighbour. A counter for each row is right. But it adds 4 bytes to each row, and a lookup and a scatter to each update, so a model that fits today might not, and no loop with a 16-bit table could be resumed across the upgrade. We judged that worse than a clear error while a machine is away.

**Test.** `test_a_sparse_update_of_a_16_bit_table_needs_only_the_shards_of_its_ids` in `tests/open_bugs/test_open_neighbours.py`.
