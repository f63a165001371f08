# A replaced master's address leads clients to another cluster

**How it showed.** Found by the independent test pass on operating. At the next election a job was told that its workspace was gone, and dashboards showed the other cluster.

**Cause.** Clients never forgot an address, and followed whoever answered as a leader.

**Fix.** They forget masters that leave the list, and pass over a leader of another store. See [knowing a cluster](../knowing-a-cluster.md).

**Test.** `another_cluster_is_followed_only_if_it_has_most_of_the_masters_addresses` in the client's `tests/session/leaders.rs`.

**Cost.** A ping's answer has one more field.
