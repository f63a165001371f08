# A backup lost its manifest if it came back while a mark was written

**How it showed.** In a review of [marking every manifest](late_manifest_passes_for_a_backup.md), a scripted bucket was put back from a backup just before the mark's write.
The leader then deleted the backup's only manifest. A real S3 server showed the same.

**Cause.** The older manifests used to be deleted straight after the listing that showed the new one. The mark's write now came between the two, and it can take seconds.
So [the gap in which a deletion lands in a backup](deletion_lands_in_a_backup.md) was that much wider. A folder was safe. The simulator excuses every deletion whose last listing came before the backup, so it could not tell.

**Fix.** The driver lists the workspace's manifests again just before it deletes older ones, and spares them if the new one has gone. The save then waits for the next manifest.

**Test.** `test_a_backup_that_comes_back_to_s3_as_a_mark_is_written_keeps_its_manifest`, in `tests/cluster/test_stores.py`.

**Cost.** One more listing for each manifest. It is part of the coordinator's seventh round, so a save waits for eight requests in turn. It is not repeated if it is late, and the simulator's figures do not include it.
