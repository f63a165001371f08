# An ONNX export's gradients differed from PyTorch's at bounds and ties

**How it showed.** Exactly at a bound, an exported `clamp`, `hardtanh` or hinge loss passed the whole gradient, where PyTorch passes none. So a weight
that starts at its bound moved here and not there. `maximum`, `max(dim)`, `prelu`, adaptive max pooling and `scatter_reduce` differed at ties,
and `fmod` and `xlogy` at 0.

**Cause.** ONNX defines only values, and its rules took the gradients of Stepwise's own operations. Only `sw.torch.load` had been given PyTorch's.

**Fix.** In a file that PyTorch wrote, these operations have its gradients. The exporter's note on a node tells a bound that was a number from one that
was a tensor, and `max(dim)` from `amax`. Pooling shows only as a layer or in the source line of a `forward`. Elsewhere the file says `amax`, and its ties
share the gradient. So do those of a `clamp` between two equal tensors.

**Test.** `test_gradients_at_bounds_and_ties_are_pytorchs`, in `tests/with_torch/test_onnx_exports.py`.
