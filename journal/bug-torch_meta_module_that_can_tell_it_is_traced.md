# A module on the meta device that can tell that it is traced

**How it showed.** A forward pass computed something else when `torch.compiler.is_compiling()` was true, when `type(x.size(0))` was not `int`, or once a
parameter had a `.grad`. With real values, the comparison with PyTorch refuses it. With a weight or the example on the meta device, it trains on the
traced branch.

**Cause.** The tracer's answers to these questions are not PyTorch's, and nothing is compared without values.

**Still open.** Libraries ask these questions to take an equivalent path that can be traced, so other answers or a refusal would stop models that train
correctly. Load a small version of the module once, with real values.

**Test.** `test_a_module_that_can_tell_that_it_is_traced_is_right_or_refused`, in `tests/with_torch/test_idioms.py`.
