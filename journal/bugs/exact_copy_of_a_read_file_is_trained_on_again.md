# An exact copy of a read file is trained on again

**Found** at `dd8ab6c7`, by the test pass on connectors.

**How it showed.** On the first night with `only_new`, a second upload of Monday's file counted as new. Two identical new files were both read too.

**Cause.** Known files had no samples until after the check, and new ones were not compared with each other.

**Fix.** Both are sampled first, and a file with another's footer and rows is a copy however small it is: see [the new evidence](../evidence-of-copied-rows.md).

**Test.** `test_an_exact_copy_is_refused_on_the_first_night_with_only_new`, in `tests/cluster/test_data_records.py`.

**Cost.** Identical files that are meant need `resume(session)`.
