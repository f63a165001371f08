# A warm start brought back a random padding row

**How it showed.** On the second night, the padding id of a large table on the meta device stood for a random vector.

**Cause.** An initializer could not zero one row, so the row was masked where it was read. Only the first night's process knew
that.

**Fix.** The native initializers take a row to leave at zero, so the variable itself is right, and the masking is gone.

**Test.** `test_the_padding_row_of_a_large_table_is_zero_in_its_checkpoint_and_in_a_warm_start`, in
`tests/with_torch/test_idioms.py`.

**Cost.** The stored initializer has a new optional field, in version 4 of the format. A table that 0.2 made still holds its
random row, whose values follow from the variable's name. A lookup that finds those values fails its step and says how to zero
the row, as `tests/with_torch/test_old_padding_rows.py` shows. It is not masked, since
a user who passed the module's own distribution as `init` has the same values and may mean them.
