# The random padding row of a table from 0.2 was still read, or exported

**How it showed.** On a store that 0.2 wrote, a model that AdamW had trained gave other predictions with no error, and so did a warm start under
another prefix. `state_dict` and `save_weights` gave the random row, which 0.2 had zeroed. Every resumed run was also warned that its initializer had
changed, and told to drop the table.

**Cause.** The row was known only by its first element, as drawn for the table's present name. Weight decay changes that element. Only lookups were
checked.

**Fix.** The workspace records each variable's initializer, and 0.2's lacks the zero row. If a table has that one, there is no warning, but a step
that looks it up is refused while the row is not zero. `state_dict` and `save_weights` refuse it too. A warm start draws the row for the name in the
checkpoint.

**Test.** `tests/with_torch/test_old_padding_rows.py`, which takes over the earlier test of this row.

**Cost.** Compiling a step over a table that 0.2 made costs up to two more small compilations and a read of one row.
