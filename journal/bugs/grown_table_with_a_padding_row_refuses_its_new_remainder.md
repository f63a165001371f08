# A grown table with a padding row refuses its new remainder

**How it showed.** After `grow(table, 2, reserve=1)`, a table that was looked up by `1 + x % n` refuses the right `1 + x % (2 * n)` with a `GraphError`.

**Found by** the test pass on the last fixes, at `389a993b`. `dd8ab6c7` runs the program, since it records no bare remainders.

**Cause.** `Hash.is_fixed` in `_graph/hashed_tables.py` takes any bare remainder other than the table's rows for one that stays as it is when they grow.

**Fix.** If every remainder of a table is `k + x % n`, with `k + n` its rows and `k < n`, it is a hash that reserves `k` rows, as a hashed column's is. A cast or a reshape may come between the two, which a first fix missed. So `grow` and `"repeat"` also find the reserve by themselves. They used to repeat the padding row, and give ids other rows.

**Cost.** Such a table can gain rows only as a hashed one can.

**Test.** `test_a_table_with_a_padding_row_takes_the_remainder_that_it_has_grown_to`, in `tests/cluster/test_table_kinds.py`.
