# Nothing compared a translation with PyTorch

**How it showed.** Each idiom that tracing got wrong trained wrongly in silence, and no list of them can be whole.

**Cause.** `load` trusted the exporter.

**Fix.** `load` runs the module and the translation twice on the example, and refuses a difference in outputs, gradients or
buffers. An example of ones is all ties, and BatchNorm magnifies its rounding. So a difference counts only if it is far beyond
what a nudge of the weights does to PyTorch's own answer, and if it is still there once weights and inputs are shaken off their
ties. Dropout and the common draws give fixed values on both sides. The module runs in place, since a copy would not follow its
closures, and every write is undone.

**Test.** `tests/with_torch/test_comparison_at_load.py`.

**Cost.** Two forward passes and a backward pass on each side for each mode, and several times the weights' memory meanwhile. [The
guide](../../docs/pytorch.md#the-comparison-with-pytorch) lists the modules that are not compared.
