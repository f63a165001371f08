# A lost store cannot be filled again as the guide says

**Found by** the test pass that recorded clients, at `4fbad071`.

**How it showed.** An empty folder was given a lost store's identity, and put back onto itself. That was refused, for a workspace with no manifest.

**Cause.** Saves that were waiting wrote their parts as soon as the identity was there.

**Fix.** In a store with no fence and no manifest, such a folder is only remarked on. Its files are kept, so masters with no log still refuse its name. As a backup of another store it is still refused, for want of a fence.

**Test.** `test_a_lost_store_is_filled_again_though_a_waiting_save_has_written_to_it`, in `tests/cluster/test_damaged_records.py`.
