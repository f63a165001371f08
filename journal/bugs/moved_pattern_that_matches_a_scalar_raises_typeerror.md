# A pattern in `moved` that matches a scalar raises `TypeError`

**Found by** the last test pass on the clients, at `4fbad071`. `dd8ab6c7` runs the program.

**How it showed.** `moved={"*": 0}` failed for a model with a scalar.

**Cause.** The search for a variable's hashes took its number of rows first.

**Fix.** A scalar has no hashes.

**Test.** `test_a_pattern_of_moves_may_match_a_scalar`, in `tests/cluster/test_chained_hashes.py`.
