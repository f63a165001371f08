# A float16 update commits infinity

**Found by** the independent test pass on leads, at `dd8ab6c7`.

**How it showed.** One outlier put infinities in a float16 table, and the export kept them.

**Cause.** The optimizer's checks were in float32, before the rounding.

**Fix.** `as_assignment`, through which every rounded update goes, fails the step unless the rounded value is finite. A first version let infinite values through, and checked in float32. That kept a whole table from being updated in slices, which `test_whole_tables.py` caught.

**Cost.** One more pass over the updated rows of a float16 variable. Such steps are other work than before.

**Test.** In `tests/graph/test_exact_arithmetic.py`, `test_an_update_beyond_the_range_of_float16_fails_its_step`.
