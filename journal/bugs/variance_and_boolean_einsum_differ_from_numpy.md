# A variance and an `einsum` of booleans differed from NumPy's

**How it showed.** `var([1, 3], ddof=3)` was -2, `std([], ddof=1)` was 0, and an `einsum` of booleans gave counts.

**Cause.** The divisor could be negative, and booleans were promoted to integers and left so.

**Fix.** The divisor is at least 0, and an `einsum` of booleans gives whether the count is above 0.

**Test.** `tests/graph/test_numpy_corners.py` compares both with NumPy.
