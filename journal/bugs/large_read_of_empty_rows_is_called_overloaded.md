# A large read of empty rows is called overloaded

**Found by** the independent test pass on shards and commits, at `dd8ab6c7`.

**How it showed.** A read of 9,000 rows of a variable of shape `(10000, 0)` raised "a shard gave other rows than it was asked for". One of 8,000 gives the empty array.

**Cause.** `Snapshots::begin_read` (`crates/coordinator/src/snapshots/reads.rs`) counts the ids' bytes, so the answer goes in parcels, which have no bytes. `Filling::contents` (`crates/protocol/src/parcel.rs`) takes such a parcel for full, and gives no tensor for it.

**Fix.** Rows with no bytes never go in a parcel. Feeds and fetches already kept their empty tensors out of one.

**Test.** `test_many_rows_with_no_elements_can_be_read` in `tests/cluster/test_neighbours.py`.

**Cost.** None.
