# A warm start from a table of 0.2 brings back a padding row that has decayed

**How it showed.** A meta table with `padding_idx`, which 0.2 had trained with weight decay, was the source of a warm start. The new model read the
random row that the old one had hidden. The same holds if the new table has more columns.

**Cause.** Such a row is known by its first element or by its table's initializer. Decay has changed the one, and a warm start does not carry the
other.

**Fix.** The answer to a compile says which random initializer each warm start's source began with, if the user may read that source. If it is the one
that 0.2 gave such a table, a step that looks the table up is refused while the row is not zero, and so are `state_dict` and `save_weights`. That
holds for a new table with real values too. Knowing the row by its direction was rejected: a table that began as `sw.init.normal(std=0.01)` has a row in
just that direction, and means it.

**Test.** `test_a_warm_start_from_such_a_row_fails_until_it_is_zeroed` and `test_so_does_one_on_a_cluster_whatever_the_new_table_is_like`, in
`tests/with_torch/test_old_padding_rows.py`.

**Cost.** A new field in protocol 10. Compiling a step over a table that descends from one of 0.2's reads one row.
