# A changed remainder passes beside the plain ids

**Found by** the test pass on the last fixes of the clients, at `9d5a3fc6`.

**How it showed.** `where(x > 0, x % n, x)` took another `n`, as did one column of a matrix beside a plain lookup by another.

**Cause.** [Our rule for negatives](remainder_that_is_no_hash_holds_a_table_to_its_count.md) passed over any remainder of an input that was also looked up plainly.

**Fix.** It is only for the remainder of a sum, and ids that pass a `where` are not plain.

**Test.** `tests/cluster/test_chained_hashes.py`.
