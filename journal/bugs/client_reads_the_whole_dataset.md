# The client reads the whole dataset

**How it showed.** Release 0.2 promised of `sw.data.parquet` that nothing passes through the client, which read only footers. Then each call read every byte of every file there.
That takes as long as copying the dataset, and from S3 it is billed as a download. Batches still go straight to the tasks, and no result is wrong.

**Cause.** It came with [the fix for new files that look like unfinished ones](new_files_that_differ_outside_the_sample_are_begun_in_the_middle.md), which tells them from copies by a hash of all their bytes.

**What was tried first.** The reading cannot be kept for the rare night on which footers agree. The hash that is needed then is the earlier files', and those may be gone or overwritten.
Nor can a loop hash its files only if it is left unfinished, since a crash gives no notice. We tried two ways of doing without that hash, against `tests/client/fit_recovery`:

- Going by footers and the sample. New files were begun in the middle again, in all 16 cases of `test_new_files_begin_at_their_first_batch_wherever_they_differ`.
- Also taking files for new if their folder or times have changed. Copies were then begun again, so that rows were trained on twice. With `compare_times=False`, files that were replaced in place were still begun in the middle.

To refuse in place of guessing would stop every loop whose files were only copied, and would miss that last case too. The tasks could do the hashing, but that needs a new operation, and was not tried.
The fix stays, because rows that are skipped in silence are worse than a slow start.

**Fix.** The client now knows a large file by its footer and its time or ETag, and refuses where those cannot tell a copy from a new file. See [files from night to night](../files-from-night-to-night.md).

**Test.** `test_the_client_reads_little_of_a_dataset`, in `tests/client/fit_recovery/test_fit_lookalikes.py`.
