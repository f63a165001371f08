# A manifest that could not be deleted passed for a backup's

**How it showed.** A scripted store refused deletions, and two saves were acknowledged. One part of the second was missing while the cluster restarted,
and the workspace rolled back to the first. When such a store was really put back, the workspace went back to the second of its ten saves.

**Cause.** A whole older manifest beside one that lacks files is how a store that has gone back is recognized, and a save was acknowledged even if the
older ones had failed to go. Only the eight oldest are read.

**Fix.** If that deletion fails, the leader writes an empty mark beside the manifest that it has shown to be whole, and the save waits for that.
Neither an inspection nor recovery looks at a manifest from before the newest mark. Failing the save was the other option, but a store that forbids
deletions could then take none. [Every manifest is marked now](late_manifest_passes_for_a_backup.md).

**Test.** In the coordinator's `tests/repairs`: `a_manifest_that_could_not_be_deleted_does_not_pass_for_a_backup`,
`the_backup_of_a_store_that_takes_no_deletions_is_gone_back_to` and `a_save_waits_while_the_store_takes_neither_a_deletion_nor_a_mark`.

**Cost.** The store has a new kind of object, which goes with its manifest. A save takes one more write when a deletion fails.
