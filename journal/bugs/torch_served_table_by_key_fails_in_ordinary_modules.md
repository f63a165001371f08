# A served table by key fails in ordinary modules

**Found by** the independent test pass on the fixes of tables, at `a906cb40`. `dd8ab6c7` did not have it.

**Cause.** `KeyedWeight` refuses operations that take only its type and device, and calls NumPy on fake tensors.

**Fix.** Operations that read none of the table's values are allowed. Its keys are a tensor, and finding rows is an operation of PyTorch's, so `torch.compile` works, as `tests/with_torch/test_generated_servers.py` shows.

**Test.** In `tests/with_torch/test_ordinary_tables.py`.
