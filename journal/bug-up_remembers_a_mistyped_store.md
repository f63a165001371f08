# `stepwise up` remembered a mistyped `--store`

**How it showed.** A cluster was started once with a slip in `--store`. Every later start without the flag, and `stepwise export --data`, used that location, where saves failed.

**Cause.** The data folder recorded whatever it was given. It could not refuse the location, since a cluster may start while its store is away.

**Fix.** While the masters have a log, a new location is recorded only as tried. It takes the old one's place if it has a store's identity by the next start, and the old one does not show another.

**Test.** `test_a_local_cluster_does_not_remember_a_store_that_is_not_its_own`, in `tests/client/test_files.py`.
