# A write through `.data` to a weight on the meta device is lost

**How it showed.** `module.apply(f)`, where `f` calls `layer.weight.data.normal_(std=0.01)`, left a meta table with a deviation of 1.

**Cause.** A meta tensor has no values, and `.data` has a count of writes of its own, so nothing is left of the write. PyTorch and TorchRec lose it too when they give such a weight memory.

`load` searches the module's constructors, the code that is calling it and the functions which that names, and refuses if it finds such a write. It cannot find one in a notebook's
earlier cell, in a method of another class, or in a function that has returned and is not named.

**Closed with no change of code: the result is PyTorch's.** We had listed it as a wrong result by comparing with the same program on the CPU. But the promise is to follow PyTorch on the module that is given.
That module pickles to the same bytes as one that was never written to, and FSDP gives it a deviation of 1.0006, as we do.

The one rule that would catch every such write is to refuse every meta weight that `init=` does not name. That breaks every program with a large table, which is the documented use of the meta device,
and each would be mended by asking for the very defaults that it gets now. So it was not chosen. The guide and the promises state the limit.

**Test.** `test_one_with_no_sign_of_such_a_write_starts_as_pytorch_would_start_it` in `tests/with_torch/test_modules.py`. It replaces an expected failure that asked for the CPU's values or a refusal.
