# The replacement of a lone master took the store from it

**How it showed.** A new master that was started with a lone master's configuration, as the runbook said, founded a cluster of its
own and claimed the store. No save of the real cluster was acknowledged again.

**Cause.** A master with no `peers` was its own only peer, and a new log takes the store from anyone. `masters replace` did not
notice that the new master was in another cluster.

**Fix.** A master with no log and no `peers` first reads the store's highest fence, which names the last leader. If a master
answers there, it waits to be added to that cluster, and says so. A master whose `peers` name it takes the store over as before,
so a second cluster can still be started on purpose. The runbook's command now passes `--peers`, which is safe even while the old
master or the store does not answer. `masters add` and `replace` refuse a master that runs in another cluster.

**Test.** `test_a_master_with_no_peers_and_no_log_waits_for_the_cluster_that_has_its_store`, and
`a_member_of_another_cluster_is_not_added` in `crates/consensus/tests/faults`.

**Cost.** The first start of a master with no `peers` waits up to 10 s for a store that hangs, and 5 s for a last leader that
does. To take a store from a running cluster now needs `--peers`.
