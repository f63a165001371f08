# Common rows that are sorted among new ones are trained on again

**Still open.** (wrong answer) With `only_new`, copied rows are trained on again if their file has no rare row and they are sorted among new ones, or if the copy lacks most of the sampled rows. That takes the original to be still there, or `files_expire=True`. Let a compaction delete its inputs before the night begins, and do not pass `files_expire` for a folder that is compacted.

**Found** while [the evidence of copied rows](../evidence-of-copied-rows.md) was replaced. It is what remains of [an older bug](sorted_repack_of_a_read_file_is_trained_on_again.md).

**Cause.** If every row is common, such a merge can have the very bytes of an unrelated, larger day, so no rule can refuse only the first. A copy of unsampled rows could be found, but only by keeping or reading again all the rows that were ever read.

**Test.** `tests/cluster/test_data_records.py`.
