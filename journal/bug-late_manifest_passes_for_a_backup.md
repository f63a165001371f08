# A manifest that landed late passed for a backup's

**How it showed.** In a scripted case, an older manifest was written again after a save had deleted it and been acknowledged. S3 can do that with a write that was
[sent twice](bug-one_reset_connection_fails_a_save.md), and any store with that of a leader which was frozen. The workspace stayed idle, and later one file of the checkpoint was away during a restart. If that was a part,
the workspace went back to the checkpoint before, and the later one had to be restored by hand. If it was a file of history and the log was lost too, the acknowledged checkpoint was deleted.

**Cause.** [A whole older manifest beside one that lacks files](bug-missing_part_passes_for_a_backup.md) is how a store that has gone back is recognized. Only the next manifest removed the latecomer, and an idle workspace writes none.

**Fix.** The leader lists the manifests every five seconds anyway. If it finds an older one after it has deleted them all, it [marks](bug-undeleted_manifest_passes_for_a_backup.md) its own. It deletes nothing for that,
since the older one may be the first file of a backup that is being copied in.

**Test.** `a_manifest_that_lands_late_does_not_pass_for_a_backup_once_the_leader_has_listed_it`, in the coordinator's `tests/repairs.rs`. The test after it shows what is left.

**Cost.** One write and one read when it happens.

**Still open.** In part. If the manifest lands after the masters' last listing before they stop, and a file is away at the next start, the store is just what a backup that came back during a save would leave.
Nothing in it tells the two apart. A mark beside every manifest should, for one more write and read each time. That was begun, and undone before it was shown to close the gap: it changes what
every store looks like, and eight of the coordinator's tests failed, most because they count the files among the manifests or take the last for the manifest itself. Marks in a folder of their own would avoid that.
