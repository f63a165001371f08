# One file of history costs every checkpoint

**Still open.** (other) If a file of history is missing or damaged in a backup, and the masters' log is lost too, its workspace is refused even after `put-back --incomplete`. Run `stepwise store check` on each backup. `stepwise export` still gives any of its checkpoints, from which a new workspace can start.

**Found by** the test pass on the core and the operator's tools, at `4fbad071`.

**Cause.** Recovery can fall back only on an older manifest, which an ordinary backup lacks.

**Fix.** None has been built. The history has the keys by which a step is applied once, so a checkpoint cannot be served without the files up to its step.
To cut it back to the last whole file would have to remove the later checkpoints, named ones too, and so delete weights that an export can still read. Files are merged, so the damaged one often has the first step.

**Test.** `test_an_incomplete_backup_falls_back_from_a_missing_file_of_history`, in `tests/open_bugs/test_open_backups_and_copies.py`.
