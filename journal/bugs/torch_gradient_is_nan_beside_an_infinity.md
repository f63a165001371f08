# An imported gradient is NaN beside an infinity, where PyTorch's is not

**How it showed.** In a comparison with PyTorch on extreme float32 values. These gradients are NaN here, in some elements or in all:

| Call | Row | PyTorch's gradient |
|---|---|---|
| `var` | -3.4e38, 1, 2 | -2.3e38, 1.1e38, 1.1e38 |
| `std`, `norm` | -3.4e38, 1, 2 | 0, 0, 0 |
| `var` | inf, 1, 2 | NaN, -inf, -inf |
| `var(correction=3)` | 1, 2, 4 | inf, inf, inf |
| `std(1, correction=4)` | 1, 2, 4 | finite |

So it is with an instance or batch norm of such a large value, and with a norm of order 3 whose cubes overflow. An infinite `var` or `std` can be NaN too, if `correction` is that large and the squares underflow.
`hypot` showed no such difference. In most of these cases PyTorch's own result is not finite, or its gradient is wrongly 0.

**Cause.** PyTorch has one formula for each of these gradients. Here they are derived operation by operation, which can multiply an infinity by 0 or subtract it from itself.
The slope of a square, `2 * x`, is infinite above 1.7e38. The gradient also passes through the mean, where it cancels only if it is finite. And a `correction` that large divides by 0.

**Fix.** An operation that carries its own slope was weighed, and not built: it would compute that slope in inference too. Each piece has a safe gradient instead.
Squares are products, so a gradient of 0 stays 0. `var` and `std` are summed once, in float64, where they used to be summed in both precisions. Norms of other orders than 0, 1, 2 and infinity
use float64 too, so they are finite where PyTorch's powers overflow. No gradient goes through a mean that is infinite, or that has no degrees of freedom.

Twelve calls were compared with PyTorch on 165 rows of extreme values. What remains is NaN in the result as well: a row whose float32 sum overflows, in an instance or batch norm, and the `var`
of equal values with no freedom. These calls now build other graphs, which the changelog says.

**Test.** `test_a_gradient_is_nan_only_where_pytorchs_is` in `tests/with_torch/test_extreme_values.py`.
