# Manifests piled up when their marks were refused

**How it showed.** A scripted store took manifests and refused every [mark](late_manifest_passes_for_a_backup.md). After 40 s an idle workspace had 43 manifests there. Its save failed, as it should.

**Cause.** A mark that fails is followed by a new manifest, and the older ones are deleted only once a mark has been written.

**Fix.** When a mark fails, the leader deletes the manifests that it has itself written between the newest marked one and the one that it has just shown to be whole. None of those has confirmed a save.
The newest marked manifest stays, and so does any that an earlier leader or release wrote. So such a store keeps a manifest or two for each leader, until a mark succeeds.

**Test.** `manifests_do_not_pile_up_in_a_store_that_refuses_their_marks`, in the coordinator's `tests/repairs`.

**Cost.** One more deletion for each mark that fails after another. The leader still tries a new manifest every second, [unless that deletion fails too](refused_marks_bring_endless_manifests_and_keep_garbage.md).
