# New files with last night's footers were begun in the middle

**How it showed.** Monday stopped early. Tuesday's files had the same names, sizes and statistics, so `fit` went on from Monday's position,
and 150 of 200 rows were never trained on.

**Cause.** Files were known only by their names and footers.

**Fix.** Their identity now has a sample of up to 16 files: the whole of one up to 1 MiB, and of a larger one the last 64 KiB of each column
in its first row group. A sample [cannot prove](new_files_that_differ_outside_the_sample_are_begun_in_the_middle.md) that files are the same, and all of the data has since been hashed too. `fit` also warns when it reads on in files that have moved. The
check inside each step is as it was, because changing the graph would keep a run of release 0.2 from resuming. So
[the client compares the sample](look_alike_files_pass_a_resumed_loop_and_a_plain_step.md).

**Test.** `test_new_files_with_the_footers_of_unfinished_ones_begin_at_their_first_batch` and
`test_files_that_have_been_copied_are_read_on`, in `tests/client/fit_recovery/test_fit_lookalikes.py`.

**Cost.** `sw.data.parquet` reads that sample. The second number in `NAME/order` has a new meaning, and the old one is still recognized.

**Since.** [A ledger of files](../files-from-night-to-night.md) has replaced the sample, the hashes and the marks.
