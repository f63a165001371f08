# `huber` lost the gradient of small differences

**How it showed.** In float32 with `delta=1000`, a difference of 0.001 had a gradient of 0.00098, and one of 0.00001 had none. With `delta=1e6` nor had 0.01. An infinite `delta` gave NaN, and the second derivative at 0 was 0.

**Cause.** The gradient of a near difference had `delta` taken from it and added again, which rounded it to the precision of `delta`.

**Fix.** The straight part is selected only where the difference is far.

**Test.** `test_the_gradient_of_huber_keeps_small_differences`, in `tests/graph/test_numpy_corners.py`.

**Cost.** Such a step is other work than in 0.2, so its loop cannot be resumed across the upgrade.
