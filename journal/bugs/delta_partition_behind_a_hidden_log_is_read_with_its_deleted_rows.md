# A Delta partition behind a hidden log is read with its deleted rows

**Found** at `dd8ab6c7`, by the test pass on known bugs and review.

**How it showed.** 190 rows were trained on for a table's 90.

**Cause.** A hidden log counted only against listed files with Spark's names.

**Fix.** It counts against any file, until `plain_files=True`.

**Test.** `test_files_are_refused_if_the_bucket_hides_where_their_log_would_be`, in `tests/cluster/test_data_columns.py`.

**Cost.** Users who may not list the folder above their partitions need that argument.
