# A changed mask or offset gives hashed ids other rows with no error

**Found by** the test pass on the fixes of memory, stores and calls, by reading, and since reproduced.

**How it showed.** A table accepted `sw.hash(x) & 255` after `& 511`, two features that traded offsets, another count behind `one_hot(ids) @ table`, and another remainder of a column that already fitted its rows.

**Cause.** The record had only the counts of columns and of `%`, for lookups and gathers.

**Fix.** A mask counts as a remainder, and such a product as a lookup. Each feature that has only some of the rows gets a record of where they begin. See [the design](../following-ids-to-their-hashes.md).

**Cost.** A variable of 384 bytes for each such feature. Offsets from before the upgrade are taken on trust once.

**Test.** `tests/cluster/test_chained_hashes.py`.
