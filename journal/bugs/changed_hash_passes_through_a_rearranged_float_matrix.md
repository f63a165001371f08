# A changed hash passes through a rearranged float matrix

**Found by** the test pass on the last fixes, at `e64a14ec`. `dd8ab6c7` has it for every float matrix.

**How it showed.** If hashed ids were computed with as floats, or were stacked as floats and then flattened or taken whole, a changed count gave them other rows with no error.

**Cause.** Floats were followed only through operations whose positions were known.

**Fix.** Floats are followed as integers are. Where positions are lost, the table is held to every column. [The design](../following-ids-to-their-hashes.md) says why positions are still followed.

**Cost.** In that case, the growth of another table of the matrix is refused until `NAME/hashed` is dropped.

**Test.** `tests/cluster/test_chained_hashes.py`.
