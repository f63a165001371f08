# A rerun after a crash trains a warm start on its source's files

**Found by** the third test pass on the clients, at `4fbad071`. It is in `dd8ab6c7` too.

**How it showed.** A warm start with `only_new` and a hashed column was killed before its first save, and lost its shards. When it was run again, `fit` trained on all the source's files, and returned.

**Cause.** An unacknowledged loss puts off a compile's checks until the first step. One of those told the dataset which weights read it, so the pass was planned for a model with no weights, and so with no source.

**Fix.** The dataset learns its weights from the built step, with no session. And `fit` makes any checks that were put off before it plans.

**Test.** `tests/cluster/test_data_around_compiles.py`.
