# A module from the meta device cannot be called once it has its weights

**Found by** the test pass on the fixes of the clients, at `9cc2e464`.

**How it showed.** After `to_empty` and `load_state_dict`, a call in the other mode raised PyTorch's `RuntimeError`. `dd8ab6c7` runs it.

**Cause.** The tracer kept the tensors that the module no longer had.

**Fix.** A call follows tensors that have been replaced by others of the same kind and shape.

**Test.** `tests/with_torch/test_later_calls.py`.
