# A listed export was silent about the rows that it did not list

**How it showed.** A tester found two wrong answers in serving a table by key of over 2^26 rows.

- A server that followed deltas with `sw.serving.read` kept keys that a delta back to an earlier checkpoint had taken away. Assigning to `ListedRows` also raised `TypeError`.
- A user's own variable, named `TABLE/x` and with as many rows as the table, was exported with zeroes for the rows that it had never written.

**Cause.** Both come of leaving the unlisted rows to be inferred. A delta that took rows away replaced a whole list, or left it out, which only `apply` could tell. And a variable was elastic by its name and shape alone, whatever its initializer.

**Fix.** A delta's list names the ids that have gone, and `read` gives those rows as they began. An export records the number that a listed variable began as. A variable that is named after a table is elastic only if it begins as a number, or is the package's own state.

**Test.** `test_unwritten_rows.py`: the test of exports now follows the deltas in memory too, and a second exports such variables. `tests/golden/export-3` has a delta that goes back.
