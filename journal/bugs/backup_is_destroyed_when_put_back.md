# A cluster that started on a backup deleted it

**How it showed.** The cluster was stopped, a backup of the store was put in place, and the cluster was started with its own log. Within seconds the
backup's manifest and parts were gone, and no checkpoint could be loaded.

**Cause.** The leader trusted its log for what the store held. It wrote a manifest that named parts which were gone, and swept all that was older.

**Fix.** An inspection follows each manifest (`durability/inspection.rs`), and nothing is deleted until it has found the manifest whole. If it is not,
`Repair` in the ledger says so, and the store's older manifests are read. Their newest whole checkpoint is kept again, and the workspace rolls back to
it, with a loss, once a shard can be loaded from nowhere. A sweep looks for the proven manifest again between its listing and its deletion. Recovery
with no log takes the older manifest if the newest lacks its history. Holding manifests back until the repair was the other option. It would have
stopped steps and sessions, and would not have covered a store that goes back just before the write. [A deletion](deletion_lands_in_a_backup.md) that is already on its way can still
land in a backup, since no store deletes conditionally on another object.

**Test.** In the coordinator's `tests/repairs/going_back.rs`: `a_cluster_that_starts_on_a_backup_goes_back_to_it_and_says_so`,
`a_backup_stays_whole_for_as_long_as_nothing_replaces_it`, `a_sweep_deletes_nothing_from_a_backup_that_came_back_before_its_listing`, and
`whenever_the_store_goes_back_and_whatever_follows_the_best_that_is_left_is_loaded`, which puts the store back before each call of a save and adds
each of five faults at each later call.
Seed 7280003178 of `backups` showed that a part which a scrub had missed stayed damaged when the backup brought it back, so that nothing was gone back to.
An inspection now clears it, as `a_backup_is_gone_back_to_although_a_scrub_had_missed_its_parts` shows.

**Cost.** Each new leader lists each workspace's folder once more. While a repair is owed, the workspace's garbage and old manifests stay in the
store. The log has a new state and a new edit. The store's format is as it was.
