# A link to the latest day has its rows trained on twice

**Found** at `dd8ab6c7`, by the test pass on connectors.

**How it showed.** A day and the link `latest` were both read in one pass.

**Cause.** Paths were compared by their spelling.

**Fix.** One path is kept for each real one.

**Test.** `test_a_file_with_two_paths_is_read_once`, in `tests/cluster/test_data_values.py`.

**Cost.** None.
