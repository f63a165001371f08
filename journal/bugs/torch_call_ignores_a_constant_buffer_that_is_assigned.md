# A call ignores a new value of a buffer that is not persistent

**Found by** the last test pass on clients, at `f19ea620`.

**How it showed.** After `module.mask = other`, a call computed with the old mask.

**Cause.** The tracer kept a constant's first tensor, since `to_empty` replaces it with arbitrary values.

**Fix.** A call follows the new tensor. If it came along with other memory for all the parameters, and has other values, the call is refused.

**Test.** `tests/with_torch/test_later_calls.py`. The fault was in code that handles PyTorch's own tensors, so no stored program can show it.
