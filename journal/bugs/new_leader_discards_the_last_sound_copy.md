# A new leader gave up the last sound copy of a shard

**How it showed.** A scrub had found a part damaged. The shard's machine was paused for 12 s across an election, was given up after 6 s, and was told
to drop the shard when it woke.

**Cause.** The leader took a loss for painless whenever every step was saved, without asking whether the checkpoint could be loaded.

**Fix.** A loss is painless only once this leader has shown the store to be whole, and knows of no damage. A shard whose replacement would need a
damaged part is not given up at all, unless a store that went back has an older checkpoint. Then it has its whole grace.

**Test.** In the coordinator's `tests/repairs`: `a_shard_whose_checkpoint_is_damaged_is_waited_for` and
`a_machine_that_stays_away_from_a_store_that_went_back_costs_only_what_the_backup_lacks`.

**Cost.** A workspace with a damaged checkpoint and a machine that never returns stays unavailable until an operator acts. The runbook says how.
