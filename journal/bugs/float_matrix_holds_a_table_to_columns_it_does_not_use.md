# A float matrix holds a table to columns that it does not use

**Found by** the test pass on the last fixes, at `e64a14ec`. `dd8ab6c7` does not have it.

**How it showed.** A table that was looked up by `x[:, [0, 2]]` could not grow. An unchanged program was refused after the upgrade if its table had one direct column, and another through floats.

**Cause.** Our fix for matrices followed a span of columns. It also put what it newly saw in the main record, where that of `dd8ab6c7` lacks it.

**Fix.** It follows sets of positions. Beside a direct hash, those that come through floats go in `NAME/hashed/earlier`.

**Test.** `tests/cluster/test_chained_hashes.py`.
