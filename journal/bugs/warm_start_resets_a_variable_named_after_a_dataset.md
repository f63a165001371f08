# A warm start resets a variable that is named after a dataset

**Still open.** (wrong answer) Under `sw.init.warm`, a variable with `trainable=False` starts afresh, with no warning, if its name begins with a dataset's and a slash, as `clicks/mean` does. Give it another name.

**Found** by the second test pass on the clients. `dd8ab6c7` does it too. No fix has been tried yet.

**Cause.** `_counts_one_run` in `_graph/warm_starts.py` takes every such name for the dataset's own state.

**Test.** `tests/open_bugs/test_open_hashes_and_warm_starts.py`.
