# `stepwise up` remembered a mistyped `--store`

**How it showed.** A cluster was started once with a slip in `--store`. Every later start without the flag, and `stepwise export --data`, used that location, where saves failed.

**Cause.** The data folder recorded whatever it was given. It could not refuse the location, since a cluster may start while its store is away.

**Fix.** While the masters have a log, a new location takes the old one's place only if it has a store's identity, and the old one does not show another. One that has none yet is recorded as tried, and is asked again at the next start.

At first every new location was judged only at the next start. If the store was away just then, the cluster went back to the copy that it had left, and forgot where its later checkpoints were.

And while its own store was away, any other cluster's passed for it, and was kept for good. So the data folder now records its store's identity, once the cluster is up or as it stops, and goes by that while the store is away.

**Test.** `test_a_local_cluster_does_not_remember_a_store_that_is_not_its_own`, `test_a_local_cluster_does_not_go_back_to_its_old_store_while_the_new_one_is_away` and `test_a_local_cluster_does_not_take_anothers_store_while_its_own_is_away`, in `tests/client/test_files.py`.
