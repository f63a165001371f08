# An ONNX model was trained through a `no_grad` block

**How it showed.** A model that computes a scale under `torch.no_grad()` trained otherwise than in PyTorch, even from a file that was exported with
`optimize=False`.

**Cause.** The exporter inlines the block. All that is left of it is that its nodes' stack traces name generated code, as those of an `autocast` block
do.

**Fix.** Training is refused if such a node depends on a trained weight, unless `without_detach=True` says that there was no such block.

**Test.** `tests/with_torch/test_onnx_exports.py`.

**Cost.** A model with an `autocast` block needs `without_detach=True`.
