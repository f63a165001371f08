# Ids in one matrix confuse the record of hashes

**Still open.** (wrong answer) If hashed ids pass through a float matrix, as DeepCTR-Torch takes them, a changed count gives them other rows with no error. In an integer matrix each table is held to every column, so one table cannot be repeated or grown alone. Keep the counts, or give each table its own column.

**Found** by the second test pass on the clients. `dd8ab6c7` does it too. No fix has been tried yet.

**Cause.** The native `id_sources` stops at a float, and does not follow which column of a stack an index takes.

**Test.** `tests/open_bugs/test_open_hashes_and_warm_starts.py`.
