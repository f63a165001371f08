# `torch.jit.save` of a served table by key kills the process

**Found by** the last test pass on clients, at `f19ea620`.

**How it showed.** It ended with SIGSEGV.

**Cause.** `KeyedWeight` claimed a storage of its shape, with no memory behind it.

**Fix.** Its storage is empty. The file is then written, and PyTorch refuses to load it. To make access to the storage raise also broke copying, pickling and `torch.export`.

**Test.** `tests/with_torch/test_served.py`. The fault is inside PyTorch, so no stored program can show it.
