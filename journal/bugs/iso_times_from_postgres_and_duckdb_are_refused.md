# ISO times from PostgreSQL and DuckDB are refused

**Found** at `dd8ab6c7`, by the test pass on connectors.

**How it showed.** `2027-01-03 12:00:00+00` was "no time".

**Cause.** Only RFC 3339 was parsed.

**Fix.** chrono parses the date, the time and the zone in turn, each in its long or short forms.

**Test.** `test_times_in_iso_8601_are_read_as_python_reads_them`, in `tests/cluster/test_data_values.py`.

**Cost.** None.
