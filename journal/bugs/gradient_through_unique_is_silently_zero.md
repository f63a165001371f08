# The gradient through `sw.unique` was zero

**How it showed.** A loss that went through the values of `sw.unique` lost that part of its gradient, with no error.

**Cause.** `Unique` had no gradient rule, and the default was zero.

**Fix.** Equal elements share their value's gradient equally. The default is now an error, so `stop_gradient` states its zero. No other operation from
floats to floats lacked a rule.

**Test.** `test_the_gradient_goes_through_distinct_values` in `tests/graph/test_numpy_corners.py`. The graph crate's comparison with finite
differences now reaches `unique`, and fails for any operation with no rule.
