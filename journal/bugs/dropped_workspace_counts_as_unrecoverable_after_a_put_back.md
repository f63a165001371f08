# A workspace that is dropped after a put-back counts as unrecoverable

**Found by** the independent test pass on the operator's tools, at `dd8ab6c7`.

**How it showed.** Opening the name raised `CheckpointError`, and `stepwise checkpoints` exited with 1.

**Cause.** A drop explained only what may have landed late, and so never both history and parts. But it deletes nothing of an earlier life, where both stay.

**Fix.** A drop explains all that its workspace left in an earlier life. The lookup also knows the range tombstones of its own term, so that holds beyond the last 512 drops.

**Test.** `test_a_name_that_is_dropped_after_a_put_back_can_be_used_again`, in `tests/cluster/test_backups_beside_drops.py`.
