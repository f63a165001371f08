# Common rows that are sorted among new ones are trained on again

**Still open.** (wrong answer) Copied rows are trained on again if their file has no rare row and they are sorted among new ones, if a lone file is reordered under its old name, or if the copy lacks most of the sampled rows. Pass `only_new` without `files_expire` for a folder that is compacted, and let a compaction delete its inputs before the night begins.

**Found** while [the evidence of copied rows](../evidence-of-copied-rows.md) was replaced. It is what remains of [an older bug](sorted_repack_of_a_read_file_is_trained_on_again.md).

**Cause.** If every row is common, such a merge can have the very bytes of an unrelated, larger day, so no rule can refuse only the first. A copy of unsampled rows could be found, but only by keeping or reading again all the rows that were ever read.

**Judged again** when [the default got the same evidence](../what-a-rerun-must-not-pass-over.md#a-compaction). Two days of 20,000 draws from 400 users, merged and sorted, are distributed exactly as one sorted day of 40,000.
Even every old row, kept for good, would not tell them apart: the larger day holds each at least as often with a probability of over 0.99. Only a table's log can, so this goes when such folders are read through one.

**Test.** `tests/cluster/test_data_records.py`.
