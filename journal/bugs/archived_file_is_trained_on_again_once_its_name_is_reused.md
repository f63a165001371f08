# An archived file is trained on again once its name is reused

**Found** at `dd8ab6c7`, by the test pass on connectors.

**How it showed.** Each night's export landed at one path and was then moved. Given the archive, `fit` trained on the older files again.

**Cause.** The ledger dropped an entry when another file was read at its path.

**Fix.** The entry stays, with no path.

**Test.** `test_a_file_is_remembered_after_another_has_been_read_at_its_path`, in `tests/cluster/test_data_records.py`.

**Cost.** The ledger grows by an entry for each such file.
