# Days that hardly differ are refused as copies

**Still open.** (other) With `only_new`, a day is refused as a copy if it has all of an earlier file's sampled rows unchanged, as a table of the same users with fixed features and a very rare label may. Read a column that has the day too, or call `data.resume(session)`.

**Found** by the test pass on the fixes of datasets. With one label in 1,000, several of five nights were refused.

**Cause.** 28 of the 32 witnesses came back unchanged, and the changed ones only raised the chance.

**Fix, in part.** One changed witness rules a copy out, where ids have one row each (`test_days_of_the_same_users_are_no_copies`). If no sampled row has changed, only reading both files whole could tell.

**Test.** `tests/cluster/test_data_records.py`.
