# A following loop ended at an empty mark, or a file that moved before it was read

`hour=1/DONE` ended it after ten minutes, and a file that was touched or moved between its taking and its first batch ended it at once.

**Cause.** Any short file was taken for one that had been begun. And only the start of an attempt put changed files back.

**Fix.** An empty file is left out until it changes. A failure that names a file which has changed begins a new attempt, with a new plan.

**Test.** In `tests/cluster/test_data_following.py`.
