# Following forgot the nightly files outside its first folder

After nights over `logs/`, a loop followed `logs/day=3` and then `logs/`, and trained on the earlier days again. And the next day's `part-0.parquet` was called a rewrite.

**Cause.** Only the files that were present were carried over from the ledger, and names were paths from whichever folder was followed.

**Fix.** The first record has the ledger's other files too. The log says which folder its names start from, and they are worked out again when that changes.

**Test.** In `tests/cluster/test_data_following.py`.
