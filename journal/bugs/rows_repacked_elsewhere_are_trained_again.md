# Rows that are repacked into another folder, or with new rows, are trained on again

**How it showed.** With `only_new`, two files that had been read were merged into another folder, or with a third that was new. Their rows were read twice, and nothing raised.

**Cause.** The ledger knows files, not rows. `refuse_rewritten` compares only the counts of rows that have left and entered one folder.

**Still open.** By counts, both cases look like a folder whose old files expire as new ones come, which is ordinary. To refuse whenever a file goes and another comes would stop such a job every night.
Comparing sums across folders would catch only a night with no new rows, and a folder that has been emptied is not known to have been listed. What could work is a fingerprint of a few rows of
each file in the ledger, to be sought in new files when known ones have gone. That reads the new files an extra time, and changes the ledger's format. The footers' ranges of a time column are a cheaper hint.

**Test.** `test_nor_one_into_another_folder_or_with_new_rows` in `tests/cluster/test_data_nights.py`, which is expected to fail.
