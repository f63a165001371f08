# An ONNX export differs from PyTorch where the exporter has rewritten a call

**How it showed.** At exact ties, `F.adaptive_max_pool1d` in a helper function and a `clamp` between two equal tensors share a gradient that PyTorch gives
to one element. `logsigmoid` of -200 is infinite, and so is a cross entropy with such a logit. The gradient of `std` over equal numbers is NaN. By default, an
optimizer fails a step for the last two.

**Cause.** The exporter writes these as `amax`, as `Max` then `Min`, as `Log` of `Sigmoid`, and as `Sqrt`, and each node is computed as it is written.

**Still open.** The first leaves no note of the call, and the others need several nodes to be recognized together. `sw.torch.load` gets them all right.

**Test.** `test_a_call_that_the_exporter_has_rewritten_is_pytorchs`, in `tests/with_torch/test_onnx_exports.py`.
