# Evaluation ran a module's own `train`, and kept what it did

**How it showed.** A LoRA layer that merges its adapter in `train(False)` predicted without the adapter, and the user's module was
left changed.

**Cause.** The override wrote to the module's tensor and not to the variable, and only the `training` flags were put back.

**Fix.** `in_mode` refuses a write to a weight before it is made, and puts back all attributes afterwards.

**Test.** `test_a_mode_that_would_change_a_weight_is_refused_and_changes_nothing`, in `tests/with_torch/test_buffers_and_weights.py`.
