# New days are refused as copies every night

**Found** at `dd8ab6c7`, by the test pass on connectors.

**How it showed.** Tables with a row for each user, and sorted clicks, were refused from the second night on.

**Cause.** Samples left out the large columns, and equal rows in a run counted as independent.

**Fix.** See [the new evidence](../evidence-of-copied-rows.md).

**Test.** `test_days_of_the_same_users_are_no_copies`, in `tests/cluster/test_data_records.py`.

**Cost.** The client reads more.
