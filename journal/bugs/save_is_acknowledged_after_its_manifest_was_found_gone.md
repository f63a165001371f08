# A save was acknowledged after its manifest had been found gone

**How it showed.** A scripted folder was put back from a backup just before the older manifests were deleted. The deletion [found the new manifest missing](deletion_lands_in_a_backup.md) and spared them, and the save
was acknowledged all the same.

**Cause.** A save waits for that deletion, and took any answer but an error for its end.

**Fix.** It then waits for the next manifest's inspection, and raises `SaveUnfinished` if that finds a part missing.

**Test.** `a_save_is_not_acknowledged_by_a_deletion_that_finds_its_manifest_gone`, in the coordinator's `tests/repairs`. The test before it had expected that acknowledgement.
