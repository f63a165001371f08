# New files that differ only outside the sample are begun in the middle

**How it showed.** `docs/data.md` had gained an exception to its promise that new files begin at their first batch, so [we tried it](promises-since-0.2.md). Monday's loop stopped after 15 of 20 batches.
Tuesday's 20 files had the same names and footers, and other labels in every second file. `fit` went on from batch 15, and 150 of 200 rows were never trained on. It warns if the files have moved.

**Cause.** [The sample](bug-second_night_skips_rows_of_look_alike_files.md) takes at most 16 files, and of a large one only a little of its first row group. It needs files whose sizes and statistics all stay the same.

**Still open.** No fix was built. These were weighed against the code:

- Taking any file that has moved or been touched for new would train twice on the rows of files that were only copied, which breaks the same promise. With `compare_times=False` it would not see this case at all.
- Hashing all of the data tells the two apart, but the old hash is needed too. So every `sw.data.parquet` would read the whole dataset on the client.

**Test.** `test_new_files_begin_at_their_first_batch_wherever_they_differ`, in `tests/client/test_fit_recovery.py`, is expected to fail.
