# Marking one file as read repeats and skips rows of the others

**Found** at `dd8ab6c7`, by the test pass on connectors.

**How it showed.** In the middle of a pass, `already_read` for one file repeated 900 of 7,000 rows and skipped 1,500.

**Cause.** The position was carried into the order of the remaining files.

**Fix.** `already_read` takes all the files of a pass that is under way, or none. Keeping the file's place while skipping its rows would need a new operation.

**Test.** `test_no_file_leaves_a_pass_that_goes_on`, in `tests/cluster/test_data_records.py`.

**Cost.** To leave out a bad file, the pass must be undone by a restore.
