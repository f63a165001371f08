# Norms of very large values differed from PyTorch's

**How it showed.** Imported norms were run on float32 values from 1 to 1e37, beside PyTorch 2.14 and ONNX Runtime 1.32, with float64 for the truth.

| Where | Stepwise gave | They give |
|---|---|---|
| `LayerNorm` and `GroupNorm`, from 1e20 | Zeroes, so a model that had diverged trained on | NaN |
| ONNX's `BatchNormalization` in training, once the variance overflows | Zeroes | NaN |
| The gradients of layer, group, instance and batch norms, from about 1e14. So too `sw.nn.layer_norm` | A gradient without the variance's part | The right one, in PyTorch |
| `std`, `var` and `hypot`, once the sum of squares overflows | Infinity, and so zeroes after a division | The right value |

**Cause.** An infinite variance has an inverse root of 0. The slope of that root is a cube, which underflows long before. And PyTorch sums the squares of `std` and `var` in float64, and scales those of `hypot`.

**Fix.** In the first two cases a variance that overflows gives NaN. That includes a band below 1e20 in which PyTorch gives zeroes, which are wrong.
At first `load` refused an example in that band, so its comparison now keeps the zeroes, which no step gives.
A large variance has its root taken in a larger unit, as have the extreme sides of `hypot`. A `std` or `var` that is infinite is replaced by one from float64, as is one under 1e-15, whose squares may have underflowed to 0. `hypot` of infinity and NaN is infinite, as in PyTorch.
Ordinary values give the same bits as before, in gradients too. A norm's second derivatives can differ by rounding.

The other zeroes are no bug of the translation, and stay. PyTorch gives them too for `InstanceNorm`, `BatchNorm`, `RMSNorm` and `normalize`, and its gradient of `RMSNorm` underflows alike.
ONNX Runtime gives them for `LayerNormalization`, `RMSNormalization`, `InstanceNormalization`, `GroupNormalization` and `LpNormalization`.

**Test.** `tests/with_torch/test_extreme_values.py`, `test_a_norm_of_large_values_has_the_right_gradient_and_overflows_as_in_onnx_runtime` in `tests/onnx_models/test_training.py`,
and `test_the_gradient_of_a_layer_norm_is_right_for_large_rows` in `tests/graph/test_numpy_corners.py`.

**Cost.** A norm has a few more operations for each row. On 2,048 rows of 512, with the gradient, `LayerNorm` took 9.0 ms for 8.6, and a division by `std` 24 ms for 9.
A key belongs to one graph, so a loop that 0.2 began with any of the mended operations cannot be resumed. To mend the slope of `rsqrt` itself would have done that to more loops, and changed ordinary gradients' last bits.
