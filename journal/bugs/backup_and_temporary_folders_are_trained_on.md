# Backup and temporary folders are trained on

**Found** at `dd8ab6c7`, by the test pass on connectors.

**How it showed.** `day=1.bak/` and `day=2.tmp/` were read.

**Cause.** Only a file's own name was held against those endings.

**Fix.** So is each folder below the location. Leaving out `event=order.partial` would lose rows in silence, so a partition whose value is no number or date is refused instead.

**Test.** `test_a_folder_that_is_set_aside_is_left_out`, in `tests/cluster/test_data_values.py`.

**Cost.** That refusal.
