# A double that is too large for float32 is read as infinity

**Found** at `dd8ab6c7`, by the test pass on connectors.

**How it showed.** The largest double gave `inf`.

**Cause.** The cast was not checked.

**Fix.** It fails the step, naming the file and the column.

**Test.** `test_a_double_that_float32_cannot_hold_fails_the_step`, in `tests/cluster/test_data_values.py`.

**Cost.** None.
