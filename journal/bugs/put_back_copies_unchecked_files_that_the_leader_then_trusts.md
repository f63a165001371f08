# `put-back` copies unchecked files that the leader then trusts

**Found by** the independent test pass on the operator's tools, at `dd8ab6c7`.

**How it showed.** The backup's manifest was copied before a save, and its parts after it. The last part was empty, as after a loss of power. A running cluster saved nothing from its shards, deleted the backup's checkpoint from the store, and confirmed a save that could not be loaded after a stop. In a stopped one, reads still failed after 70 s. With that part missing instead, both recovered.

**Cause.** `Backup::copy_files` copies the files that no manifest names without checking them, and the leader's inspection goes by names alone.

**Fix.** A save's part that no manifest in the backup names is not copied, so the leader finds it missing. Other unnamed files are checked as far as they can be: history by its own checksum, and a first value by its length.

**Cost.** A save that is later than the backup's manifest is never used, even if its parts were whole.

**Test.** `test_a_whole_backup_serves_though_a_later_part_in_it_is_cut_short` in `tests/cluster/test_backups_beside_drops.py`.
