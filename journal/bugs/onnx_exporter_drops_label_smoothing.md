# An ONNX export trained without its label smoothing

**How it showed.** A model that computed `cross_entropy` with `label_smoothing` trained on the plain loss. One that took a mean with `scatter_reduce`
trained on the last value of each group.

**Cause.** PyTorch's exporter drops both arguments in silence, and only its note on the node still has them.

**Fix.** Training is refused if a note shows either, with what to write instead.

**Test.** `test_an_argument_that_the_exporter_has_dropped_refuses_training`, in `tests/with_torch/test_onnx_exports.py`.
