# A changed hash passes through a rearranged float matrix

**Still open.** (wrong answer) If hashed ids are computed with as floats, or are stacked as floats and then flattened or taken whole, a changed count gives them other rows with no error. Pick the columns before that, or keep ids as integers.

**Found by** the test pass on the last fixes, at `e64a14ec`. `dd8ab6c7` has it for every float matrix.

**Partly fixed.** Positions are now followed on every axis, through transposes, strides and slices of rows, which were the cases that it showed. What is left is a reshape that merges the columns' axis, a matrix of which no columns are picked, and arithmetic on the floats. To hold the table to every column there would refuse the growth of any other table of that matrix, which `dd8ab6c7` allows. A matrix that was stacked as integers is held so.

**Test.** `tests/cluster/test_chained_hashes.py`.
