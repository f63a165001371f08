# A missing part passed for a store that had been put back

**How it showed.** `test_a_damaged_part_is_named_and_nothing_older_passes_for_it[remove]` failed two runs in three after the inspection of manifests
was added. A cluster was stopped just after a save, and one part was taken away. The next leader rolled back to the checkpoint before, where it should
have named the part and waited.

**Cause.** A save was acknowledged as the deletion of the older manifests began, so a stop could leave one. A whole older manifest beside a newer one
that lacks parts is how a store that has gone back is recognized.

**Fix.** A save is acknowledged once the store has answered that deletion. If the deletion fails, [a mark](undeleted_manifest_passes_for_a_backup.md)
takes its place. [Every save waits for one now](late_manifest_passes_for_a_backup.md).

**Test.** `a_save_is_acknowledged_only_once_the_manifests_from_before_it_are_deleted`, in the coordinator's `tests/repairs`, and the test above.

**Cost.** One more request to the store before each save returns.
