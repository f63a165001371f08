# Releasing a name forgets a damaged first value

**Found** at `dd8ab6c7`, by the independent test pass on the store.

**How it showed.** A save was confirmed on a first value that a scrub had reported as damaged.

**Cause.** A change of names forgot all damage that no checkpoint needed yet.

**Fix.** The first values of unsaved variables count as needed.

**Test.** `tests/cluster/test_damaged_first_values.py`.

**Cost.** None.
