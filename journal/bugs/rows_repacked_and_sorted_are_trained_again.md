# Repetitive rows that are repacked and sorted are trained on again

**How it shows.** With `only_new`, a file of ids below 400 had been read. It was merged with new rows and sorted, and all of the merged file was trained on.

**Cause.** It is what [the samples](rows_repacked_elsewhere_are_trained_again.md) left. Out of order, such rows match those of any new file as well, so the night looks like one on which a file has expired.

**Fix.** No evidence can tell the two apart. So `only_new` refuses whenever a known file goes while a new one comes, unless the dataset declares with `files_expire=True` that its files are never merged.
The samples now only check that declaration. We had rejected this rule because it would stop a folder whose files expire every night, and two rounds of better evidence each left a case open.
The special rule for a folder with no known file left went. The tests of the samples and of expiry now make the declaration.

**A second look** found two ways round it. A part that a pattern left out, but that was still in its folder, did not count as missing. And a pass that was resumed with no new file let a deleted part go,
so its merged file passed on a later night. Now every known file that the dataset lacks is missing, and only the program's word lets one go.

**Test.** `test_nor_is_a_sorted_compaction_of_repetitive_rows_trained_on` and `test_nor_if_its_part_is_still_there_or_went_before_it_came` in `tests/cluster/test_data_nights.py`.
