# Write of a pandas column goes to other rows

**Found** at `dd8ab6c7`, by the independent test pass on clients.

**How it showed.** A column of a sorted frame, written at its ids, put 999 of 1,000 values in other rows.

**Cause.** The values were indexed by position, which pandas takes for labels.

**Fix.** They are made an array first.

**Test.** `tests/client/test_odd_values.py`.

**Cost.** None.
