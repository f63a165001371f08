# A scatter took a boolean mask for rows 0 and 1

**How it showed.** `table.scatter_assign(mask, 0)` with a NumPy mask overwrote rows 0 and 1. `scatter_add` and `gather` took the same rows.

**Cause.** `Variable._ids` converted anything to int64.

**Fix.** It refuses booleans, as it already did in a tensor, and says to use `np.flatnonzero`.

**Test.** `test_booleans_are_not_taken_for_row_ids` in `tests/graph/test_numpy_corners.py`.
