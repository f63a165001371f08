# A manifest that 0.2 left behind passed for a backup's

**How it showed.** A scripted store was left as 0.2 leaves it when it is stopped just after a save, with older manifests beside the newest. One file of the newest was missing during the
first start. The workspace was recovered from an older manifest, with the usual loss of a lost log, and the acknowledged checkpoint was then deleted.

**Cause.** An older manifest beside one that lacks files shows that the store has gone back, because a save [waits for the older ones to go](missing_part_passes_for_a_backup.md). In 0.2 it did not.

**Fix.** A manifest of version 3 counts as marked: neither recovery nor an inspection takes one from before it for a backup's. The workspace names the missing file, and waits.

**Test.** `nor_does_one_that_an_earlier_release_left_behind`, in the coordinator's `tests/repairs/leftovers.rs`. `a_backup_that_an_earlier_release_made_is_gone_back_to` shows that a real backup still serves.
