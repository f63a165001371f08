# Ids in one matrix confuse the record of hashes

**How it showed.** If hashed ids pass through a float matrix, as DeepCTR-Torch takes them, a changed count gives them other rows with no error. In an integer matrix each table is held to every column, so one table cannot be repeated or grown alone.

**Found** by the second test pass on the clients. `dd8ab6c7` does it too.

**Cause.** The native `id_sources` stops at a float, and does not follow which column of a stack an index takes.

**Fix.** It follows a constant index or a slice of the last axis into a concatenation, and through floats that only carry ids. A record that `dd8ab6c7` made still lists every column, so drop it before a growth.

**Test.** `test_a_table_is_held_to_its_own_column_of_a_matrix`, in `tests/cluster/test_chained_hashes.py`.
