# `stepwise up` forgot its store and its TLS

**How it showed.** After `up --store ELSEWHERE`, `stepwise export` wrote a stale model from the data folder's old store. A cluster that had run with
`--tls` came up open to everyone if the flag was left out.

**Cause.** The data folder's record had no store, and its `tls` was overwritten at each start.

**Fix.** The record keeps the store's absolute location, unless it is the folder's own, and both `up` and `export` default to it. A cluster that has
had TLS keeps it. To turn it off, set `tls` to false in `cluster.json`.

**Test.** `test_a_local_cluster_remembers_where_its_store_has_gone` and `test_a_local_cluster_that_had_tls_keeps_it`, in `tests/client/test_files.py`.
