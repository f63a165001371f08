# An ONNX export differs from PyTorch where the exporter has rewritten a call

**How it showed.** At exact ties, `F.adaptive_max_pool1d` in a helper function and a `clamp` between two equal tensors shared a gradient that PyTorch gives
to one element. `logsigmoid` of -200 was infinite, and so was a cross entropy with such a logit. The gradient of `std` over equal numbers was NaN. An `amax`
on the same line as max pooling was taken for pooling.

**Cause.** The exporter writes these as `amax`, as `Max` then `Min`, as `Log` of `Sigmoid`, and as `Sqrt`, and each node was computed as it is written.

**Fix.** A node of a file from PyTorch can see the nodes that gave its inputs, so each of these is recognized as a whole. Pooling in one dimension shows by
the axis that the exporter adds before it.

**Cost.** A variance's square root that is written by hand has a gradient of 0 at 0, where PyTorch's is NaN. In a file without notes, the logarithm of
any sigmoid stays finite. Pooling's very sequence, `x.unsqueeze(-2).amax((-2, -1), keepdim=True)`, is taken for pooling.

**Still open.** In a helper function, `F.adaptive_max_pool2d(x, 1)` and `x.amax((-2, -1), keepdim=True)` give files that are equal byte for byte, as the test
asserts, and their gradients differ at exact ties. So no reader can get both right, and a refusal would stop models with `amax` that train correctly. The same
holds in three dimensions. The file does name the call if it is in a `forward` itself, as with `nn.AdaptiveMaxPool2d`.

**Test.** `test_a_call_that_the_exporter_writes_as_several_nodes_is_pytorchs`, `test_gradients_at_bounds_and_ties_are_pytorchs` and
`test_an_amax_on_the_same_line_as_max_pooling_still_shares_its_gradient`, in `tests/with_torch/test_onnx_exports.py`. For what is open,
`test_max_pooling_in_a_helper_function_has_pytorchs_gradient_at_a_tie`.
