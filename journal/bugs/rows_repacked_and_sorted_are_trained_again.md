# Repetitive rows that are repacked and sorted are trained on again

**How it shows.** With `only_new`, a file of ids below 400 had been read. It was merged with new rows and sorted, and all of the merged file was trained on.

**Cause.** It is what [the samples](rows_repacked_elsewhere_are_trained_again.md) left. Out of order, such rows match those of any new file as well, so the night looks like one on which a file has expired.

**Still open.** No evidence can tell the two apart. The sound rule is to refuse whenever a known file goes while a new one comes, unless the dataset declares that its files expire and are never merged.
The samples would then only check that declaration.

**Test.** `test_nor_is_a_sorted_compaction_of_repetitive_rows_trained_on` in `tests/cluster/test_data_nights.py`, which is expected to fail.
