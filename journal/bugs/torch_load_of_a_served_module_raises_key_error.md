# `sw.torch.load` of a module that serves by key raises a bare `KeyError`

**Found by** the last test pass on clients. **Cause.** `load_weights` had replaced its table by one that cannot be traced. **Fix.** `load` says so.

**Test.** `tests/with_torch/test_served.py`. It takes PyTorch's own tensors, so no stored program can show it.
