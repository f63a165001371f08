# A warm start resets a variable that is named after a dataset

**Found by** the second test pass on the clients, at `18a7ecbb`. `dd8ab6c7` has it too.

**How it showed.** `clicks/mean`, which was not trainable, started afresh beside the dataset `clicks`.

**Cause.** Every name under a dataset's was taken for its position.

**Fix.** Only the variables that the dataset declares are.

**Test.** `tests/cluster/test_chained_hashes.py`.
