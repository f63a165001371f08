# A module's frozen weight trains when it is listed

**Found by** the second test pass on the clients, at `18a7ecbb`.

**How it showed.** Optimizers that were given variables by name from `model.variables` trained a frozen table and a buffer.

**Cause.** `requires_grad` only set `trainable`, which a list overrides.

**Fix.** An optimizer leaves such a variable alone, as PyTorch's do, and `clip_norm` does not count it. Setting its `trainable` ends that.

**Test.** `tests/with_torch/test_later_calls.py`, and `tests/torch_programs/test_namesakes.py` without PyTorch.
