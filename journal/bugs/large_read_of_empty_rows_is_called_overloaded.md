# A large read of empty rows is called overloaded

**Still open.** (other) Reading over 8,192 ids of a variable whose rows have no elements always raises `Overloaded`. Read fewer at a time.

**Found by** the independent test pass on shards and commits, at `dd8ab6c7`.

**How it showed.** A read of 9,000 rows of a variable of shape `(10000, 0)` raised "a shard gave other rows than it was asked for". One of 8,000 gives the empty array.

**Likely cause.** `Snapshots::begin_read` (`crates/coordinator/src/snapshots/reads.rs`) counts the ids' bytes, so the answer goes in parcels, which have no bytes. `Filling::contents` (`crates/protocol/src/parcel.rs`) takes such a parcel for full, and gives no tensor for it.

**Test.** `test_many_rows_with_no_elements_can_be_read` in `tests/open_bugs/test_open_neighbours.py`.
