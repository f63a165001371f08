# After `grow` of a table by key with more shards than buckets, the graph of the new size is refused

**Found** at `dd8ab6c7`, by the independent test pass on leads.

**How it showed.** After `grow`, the graph of the new size was refused for the shards of `NAME/keys`.

**Cause.** Growth kept a count of shards that had been capped at the buckets.

**Fix.** `Growth.shards` applies the cap afresh.

**Test.** `test_a_table_with_more_shards_than_buckets_grows` in `tests/cluster/test_table_upkeep.py`.
