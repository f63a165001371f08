# A failing disk passed for a full one

**How it showed.** With two copies, `sw.fit` ended with `StepFailed` when one task's disk began to fail its writes, though the other copy was sound.

**Cause.** The log of rows took every failed write for a lack of room, which keeps the task and fails its steps.

**Fix.** Only the errors that mean a lack of room do that. Any other ends the task, as a failed read does.

**Test.** `test_two_copies_outlast_a_disk_whose_first_failure_is_a_write`, in `tests/cluster/test_rows_on_disk.py`.
