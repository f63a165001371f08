# The second derivative of `prod` was wrong at zeroes

**How it showed.** Gradients of gradients were compared with finite differences at whole numbers. For `x * y * z` at (0, 3, 5), the derivative by `y` and then by `x` was 0, and not 5.

**Cause.** Where another factor was zero, the gradient was the constant 0, which has the right value and no slope.

**Fix.** It is now a multiple of that factor. Where several others are zero it is a power of their sum, so the second derivative is right there too. With two zeroes or more, a third derivative may be NaN, where it was a wrong 0.

**Test.** `test_the_second_derivative_of_a_product_is_right_at_zeroes` and the one after it, in `tests/graph/test_numpy_corners.py`.

**Cost.** The gradient of `prod` takes about twice as many operations. Such a step is other work than in 0.2, so its loop cannot be resumed across the upgrade.
