# A manifest that landed in a backup vouched for files that were not there

**How it showed.** A scripted store was put back from a backup after a save. A second copy of that save's manifest then landed in it before the leader's next listing, as one [can in S3](deletion_lands_in_a_backup.md).
The next manifest was taken to be whole, and the backup's was deleted, though the store lacked the parts of the checkpoint that replaced it.

**Cause.** If the last manifest that was shown to be whole is still in the store, an inspection lists only the files that are new since then.

**Fix.** That manifest's mark must be there too. Otherwise the workspace's whole folder is listed, which finds what is missing. The leader then saves again from the shards, and the backup stays until it has.
That listing gives up all garbage, which at first stayed for as long as the workspace was idle. One more manifest now follows it.

**Test.** `a_manifest_that_lands_in_a_backup_without_its_mark_vouches_for_no_file`, in the coordinator's `tests/repairs`.
Beside it are `a_mark_that_fails_leaves_no_garbage_in_an_idle_workspace`, and one for the stores of earlier releases, which have no marks.

**Cost.** After a mark has failed, the next manifest takes two more listings, one of them of the whole folder. One more manifest is then written, for the garbage.
