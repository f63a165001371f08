# A served table by key could not be compiled, or make a tensor like itself

**Found** by the test pass on the fixes to serving, which had brought it in.

**How it showed.** `weight.new_zeros(...)` raised `TypeError` in a served module, and `torch.compile` failed on NumPy.

**Cause.** `KeyedWeight` refused operations that read none of its values, and found its rows in NumPy where the compiler traces.

**Fix.** Those operations are allowed. Its keys are a tensor, and finding rows is an operation of PyTorch's.

**Test.** `test_a_server_may_be_compiled_and_make_tensors_like_its_table` in `tests/with_torch/test_generated_servers.py`.
