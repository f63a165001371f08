# A call puts a 16-bit table's first values back in the module

**Found by** the last test pass on clients, at `f19ea620`.

**How it showed.** After `module.float()` and `load_state_dict`, a call of the model undid the loading of the table.

**Cause.** The table is widened for a call, and then got the data that it had at `load`.

**Fix.** It gets the data that it had before that call.

**Test.** `tests/with_torch/test_later_calls.py`. The fault was in code that handles PyTorch's own tensors, so no stored program can show it.
