# An inspection mistook which manifest was the newest that 0.2 wrote

**How it showed.** In two scripted cases. A store of 0.2 lacked one part for a while, and its newest manifest could not be read a second time. A [leftover](leftover_manifest_of_an_earlier_release_passes_for_a_backup.md)
then passed for a backup's, and the acknowledged checkpoint was deleted. In the other, a real backup of 0.2 was put back, no save ended for two minutes, and the log and the shards were lost. The workspace
could not be loaded, and did not go back to the backup's checkpoint.

**Cause.** Only the newest manifest of version 3 may be a backup's. One that could not be read was not counted. And if there were more manifests than are read, all of version 3 were passed over,
even after one of version 4.

**Fix.** A manifest that cannot be read may be of version 3. One of version 4 shows that no later one is.

**Test.** `a_leftover_does_not_pass_for_the_newest_manifest_while_that_cannot_be_read` and `so_it_is_after_many_manifests_and_a_lost_log`, in the coordinator's `tests/repairs/leftovers.rs`.
