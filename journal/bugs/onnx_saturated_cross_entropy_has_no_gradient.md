# An ONNX export's cross entropy of a saturated sigmoid had a gradient of NaN

**How it showed.** With `F.binary_cross_entropy(x.sigmoid(), y)` in the file, a logit of 20 gave NaN where PyTorch gives 0, so an optimizer failed the step.

**Cause.** The exporter writes the maximum of a logarithm and -100. At a probability of 0, the gradient of that is zero times infinity.

**Fix.** The two nodes are recognized together, and the logarithm is not taken of 0.

**Test.** `test_cross_entropy_of_a_saturated_sigmoid_has_pytorchs_gradient`, in `tests/with_torch/test_onnx_exports.py`.

**Cost.** None.
