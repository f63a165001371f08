# A warm start from a table of 0.2 brings back a padding row that has decayed

**How it showed.** A meta table with `padding_idx`, which 0.2 had trained with weight decay, was the source of a warm start. The new model read the
random row that the old one had hidden. The same holds if the new table has more columns.

**Cause.** Such a row is known by its first element or by its table's initializer. Decay has changed the one, and a warm start does not carry the
other.

**Still open.** Knowing the row by its direction was considered, but a table that began as `sw.init.normal(std=0.01)` has a row in just that
direction, and means it. So no test of the values can tell the two apart. A fix needs the leader to say how the checkpoint's variable began.

**Test.** `test_a_warm_start_from_such_a_row_that_has_decayed_is_right_or_fails`, in `tests/with_torch/test_old_padding_rows.py`.
