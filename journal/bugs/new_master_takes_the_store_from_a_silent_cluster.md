# A new master took the store from a cluster that was only silent

**How it showed.** A lone master was frozen, and its replacement was started with no `--peers`. After five seconds that claimed the store, which fences the first out for good. It did the same
if the store failed just as it started.

**Cause.** [Such a master](replacing_a_lone_master_fences_the_cluster.md) waited only for a cluster that answered.

**Fix.** It waits until the store has named its last leader. If that has another address, it waits to be added there, whether or not anything answers, and says how to take over instead.

**Test.** `test_a_master_with_no_peers_takes_no_store_from_a_silent_cluster_unless_told_to`, in `tests/cluster/test_replacing_masters.py`.

**Cost.** A lone master that has lost both its log and its address needs `--peers`. The first start of one with no `--peers` serves nothing, not even its dashboard, until the store answers.
