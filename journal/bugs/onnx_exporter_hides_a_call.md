# An ONNX export differs from PyTorch where the exporter has rewritten a call

**How it showed.** At exact ties, `F.adaptive_max_pool1d` in a helper function and a `clamp` between two equal tensors shared a gradient that PyTorch gives
to one element. `logsigmoid` of -200 was infinite, and so was a cross entropy with such a logit. The gradient of `std` over equal numbers was NaN. An `amax`
on the same line as max pooling was taken for pooling.

**Cause.** The exporter writes these as `amax`, as `Max` then `Min`, as `Log` of `Sigmoid`, and as `Sqrt`, and each node was computed as it is written.

**Fix.** A node of a file from PyTorch can see the nodes that gave its inputs, so each of these is recognized as a whole. Pooling in one dimension shows by
the axis that the exporter adds before it.

**Cost.** A variance's square root that is written by hand has a gradient of 0 at 0, where PyTorch's is NaN. In a file without notes, the logarithm of
any sigmoid stays finite. Pooling's very sequence, `x.unsqueeze(-2).amax((-2, -1), keepdim=True)`, is taken for pooling.

**The class.** In a helper function, `F.adaptive_max_pool2d(x, 1)` and `x.amax((-2, -1), keepdim=True)` give files that are equal byte for byte, and their
gradients differ at exact ties. No reader can get both right, so that gradient is now [refused](../onnx-gradients.md), and so is pooling's very sequence in one dimension.

**Test.** `test_max_pooling_in_a_helper_function_has_no_gradient_since_an_amax_looks_the_same` and its neighbours, in `tests/with_torch/test_onnx_exports.py`.
