# Finished evaluations exhaust the masters for good

**Found by** the independent test pass on stress, at `dd8ab6c7`.

**How it showed.** Each workspace that had run one evaluation cost the leader 70 MB. Under a limit of 1 GiB the masters were killed after 13 to 21 of them, and again at every start.

**Cause.** Fetches that are kept for retries had a bound for each workspace and each user, and none for the cluster.

**Fix.** `sharing/kept_fetches` holds the cluster to 32 MiB for workspaces in use and 16 MiB for the others, divided fairly among users and then among each user's workspaces. It replaces the rule for each user and its floor. It uses the edit that the log already had, so it acts in a new leader's first record, also during an upgrade. Raft's last 1,000 entries stayed in memory whatever their size, so those before the last snapshot but one now go too. Masters that resume from a log which is already too large trim it before they write their first snapshot (`Replicated::shed`).

**Cost.** In a busy cluster a retry gets `ResultExpired` for a younger step than before. With sixty users who all fetch a lot at once, each keeps 1.25 MiB, which is a floor for [the steps in flight](neighbours_push_out_the_fetches_of_steps_in_flight.md). The floors add up to 80 MiB at most.

**Test.** `kept_fetches_are_bounded_for_the_cluster_and_unused_workspaces_give_way`, and `only_a_log_with_too_many_fetches_sheds_its_oldest`.
