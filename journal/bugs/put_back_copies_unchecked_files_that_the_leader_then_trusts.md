# `put-back` copies unchecked files that the leader then trusts

**Still open.** (lost data) If a backup has a damaged part of a save that is later than its manifest, it passes the check, and after a put-back the leader takes that save for whole. It confirms saves on it and does not fall back to the backup's checkpoint, so reads raise `CheckpointError` once a shard is lost. Take backups from a snapshot.

**Found by** the independent test pass on the operator's tools, at `dd8ab6c7`.

**How it showed.** The backup's manifest was copied before a save, and its parts after it. The last part was empty, as after a loss of power. A running cluster saved nothing from its shards, deleted the backup's checkpoint from the store, and confirmed a save that could not be loaded after a stop. In a stopped one, reads still failed after 70 s. With that part missing instead, both recovered.

**Likely cause.** `Backup::copy_files` copies the files that no manifest names without checking them, and the leader's inspection goes by names alone. No fix has been tried.

**Test.** `test_a_whole_backup_serves_though_a_later_part_in_it_is_cut_short` in `tests/open_bugs/test_operators_tools.py`.
