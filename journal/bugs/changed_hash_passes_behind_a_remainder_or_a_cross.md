# A changed hash passes behind a remainder or a cross

**Found by** the second test pass on the clients, at `18a7ecbb`. `dd8ab6c7` has it too.

**How it showed.** With `hashed(2**31)` and then `% n`, a change of either gave every id another's row. So did a change of a column that went into `sw.hash(a * 100 + b)`.

**Cause.** The remainder was left out because the table had a proper hash, and that hash because it had more buckets than rows. Nothing looked behind `sw.hash`.

**Fix.** Every hash on the way is recorded. The one that gives the rows grows with the table. The others are in `NAME/hashed/earlier`, with fixed counts. That is a record of its own, so that those of `dd8ab6c7` stay true.

**Cost.** One more small variable for such a table. A column that feeds a cross cannot change its count unless the cross's record is dropped.

**Test.** `tests/cluster/test_chained_hashes.py`.
