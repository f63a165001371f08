# A served table by key fails in ordinary modules

**Still open.** (other) A served module raises under `torch.compile`, or if it calls `new_zeros` or `new_ones` on a table by key. Serve it uncompiled, and use `torch.zeros`.

**Found by** the independent test pass on the fixes of tables, at `a906cb40`. `dd8ab6c7` did not have it. No fix has been tried.

**Cause.** `KeyedWeight` refuses operations that take only its type and device, and calls NumPy on fake tensors.

**Test.** The one marked with this name in `tests/with_torch/test_open_modules.py`.
