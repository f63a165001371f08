# A rollback soon after a load read every shard on disk again

**How it showed.** By arithmetic, for the true size: after a restart, the loss of one machine would have had all the others read 1.2 TB.

**Cause.** A restore point may take an eighth of its shard's memory. For a shard on disk that was what its cache had so far, which after a load is little more than the changed rows themselves.

**Fix.** It is an eighth of what the cache may take.

**Test.** `a_shard_that_has_just_been_loaded_onto_disk_keeps_its_restore_point`, in `shard`.
