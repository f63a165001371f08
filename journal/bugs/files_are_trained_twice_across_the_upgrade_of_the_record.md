# Files are trained on twice across the upgrade of the record

**Found** by the test pass on the fixes of datasets. It was new at `2bf736ca`.

**How it showed.** A client of `dd8ab6c7` read every file again after a newer one had left the position at 0. And with `files_expire`, a merge on the night of the upgrade passed.

**Cause.** That release takes an unknown format for no ledger, and its samples cannot be compared with the new ones.

**Fix.** A ledger begins with two words on which that release fails, with a `ValueError`. New files beside missing ones are refused while the samples are that release's.

**Test.** `test_a_merge_is_not_missed_for_want_of_that_releases_samples`, in `tests/cluster/test_data_records.py`.

**Cost.** A job with `files_expire` needs one `resume(session)` after the upgrade.
