# A remainder that is no hash holds a table to its count

**Found by** the last test pass on the clients, at `4fbad071`. `dd8ab6c7` runs these programs.

**How it showed.** Three were refused "under another hash": in-batch negatives with a new batch size, sampled negatives with more items, and `ids % ROWS` as a guard on fed ids that had been hashed as the column was.

**Cause.** Any remainder that depended on an input was taken for the table's hash.

**Fix.** It must depend on an input's values, and not only on its length. The remainder of a sum does not count beside a lookup of the same rows by that input's plain ids. On fed ids, it agrees with a recorded column of the same count.

A table whose only lookup has a guard still looks hashed, and so does one whose first step is the guarded one. Nothing tells those from a hash.

**Test.** `tests/cluster/test_chained_hashes.py`.
