# Days that hardly differ are refused as copies

**Found** by the test pass on the fixes of datasets. With one label in 1,000, several of five nights were refused.

**Cause.** 28 of the 32 witnesses came back unchanged, and the changed ones only raised the chance.

**Fix, in part.** One changed witness rules a copy out, where ids have one row each (`test_days_of_the_same_users_are_no_copies`).

**The rest is a refusal.** Reading both files whole would find the few rows that differ, but would prove nothing. A copy in which two labels have been mended has the very bytes of such a day, and accepting it would train on all its rows twice. The error names the remedy, which is to read a column that has the day.

**Test.** `test_a_day_that_differs_from_the_last_in_two_rows_may_be_a_mended_copy` in `tests/cluster/test_data_records.py`. It replaces an expected failure that wanted the day accepted.
