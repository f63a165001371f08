# Changed offsets pass behind a hash of a stack, or if they are computed

**Found by** the test pass on the last fixes of the clients, at `9d5a3fc6`.

**How it showed.** Two features traded rows under `sw.hash(sw.stack(...)) % n + offsets`, and under `+ sw.arange(3) * n`.

**Cause.** A feature was known by the whole matrix, and only plain constants counted as offsets.

**Fix.** Each column is followed to its own inputs, and short vectors that are made from constants are worked out.

**Test.** `tests/cluster/test_chained_hashes.py`.
