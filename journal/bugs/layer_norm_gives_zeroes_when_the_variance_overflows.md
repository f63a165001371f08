# `layer_norm` gave zeroes when the variance overflowed

**How it showed.** A float32 row of 1e20, 2e20 and 4e20 became zeroes, and so did its gradient. The loss stayed finite, so a model that had diverged went on without learning.

**Cause.** The variance was infinite, and the row was divided by its root.

**Fix.** Such a row is NaN, so an optimizer fails the step. Other rows give the same bits as before.
The norms of imported models, and the gradient for rows that are only large, [had a fix of their own](norms_of_large_values_differ_from_pytorchs.md).

**Test.** `test_a_layer_norm_whose_variance_overflows_is_nan_and_not_zero`, in `tests/graph/test_numpy_corners.py`.

**Cost.** One more comparison for each row. Such a step is other work than in 0.2, so its loop cannot be resumed across the upgrade.
