# New files that differ only outside the sample are begun in the middle

**How it showed.** `docs/data.md` had gained an exception to its promise that new files begin at their first batch, so [we tried it](../promises-since-0.2.md). Monday's loop stopped after 15 of 20 batches.
Tuesday's 20 files had the same names and footers, and other labels in every second file. `fit` went on from batch 15, and 150 of 200 rows were never trained on. It warns if the files have moved.

**Cause.** [The sample](second_night_skips_rows_of_look_alike_files.md) took at most 16 files, and of a large one only a little of its first row group. The bug needs files whose sizes and statistics all stay the same.

**Fix.** `sw.data.parquet` hashes every byte of the files, 16 files at a time. Nothing less tells a copy from new files: by the time of the comparison the old ones may be gone,
and taking whatever has moved or been touched for new would train twice on files that were only copied.

The hash is mixed into the low 32 bits of the second number of `NAME/order`. So the graph is unchanged, and a position that has only footers or a sample is still compared by those.
The next new loop on the same files records the hash. Files that differ pass for the same once in 2^32 times.

`compare_data=False` leaves the hash out, for a dataset that the client cannot afford to read. A program may turn it on or off and keep its position.

A sibling: a step that is run without `fit` compared the files only until they first agreed. A restore could then bring back a position in the earlier files, and the step went on from there.
It now compares them again after each rollback that its session accepts, and after each restart by its session, which could take the position to other files too.

A second look found two faults in the hashing. At 70 KB/s its reads of 1 MiB passed for a hang, where 0.2 read the footers in a second. Each call to the file system now reads 64 KiB. Letting them grow while they were quick was not enough, since a file's start may be cached.
The hashing then looked only after every 8 MiB whether it should stop, which on that link put off one file's error by two minutes. It now looks before each call, as `a_hash_that_is_stopped_reads_no_further` shows, and at each piece from S3, as `a_read_from_a_bucket_that_is_stopped_takes_no_further_piece` does.
And a file that was being copied over itself got the hash of neither copy, which would have restarted the dataset. That is now a `GraphError`.

**Test.** In `tests/client/fit_recovery/test_fit_lookalikes.py`, `test_new_files_begin_at_their_first_batch_wherever_they_differ` and the three after it. In `crates/data`, `a_file_that_is_written_before_its_hash_is_whole_is_refused` and `no_call_that_hashes_a_file_would_pass_for_a_hang_on_a_thin_link`.
The first of those two fails if either of the hash's two looks at the file's time is taken out.

**Cost.** Each call of `sw.data.parquet` reads the whole dataset on the client, at the speed of its disk or network, and holds up to 128 MiB meanwhile. Ctrl-C stops that. It breaks a promise of 0.2's, and so is [an open bug](client_reads_the_whole_dataset.md).
Mending a file changes its hash, which [needed a fix of its own](mended_file_is_taken_for_a_new_one.md).

**Since.** [A ledger of files](../files-from-night-to-night.md) has replaced the sample, the hashes and the marks.
