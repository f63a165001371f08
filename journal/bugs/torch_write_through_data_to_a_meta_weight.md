# A write through `.data` to a weight on the meta device is lost

**How it showed.** `module.apply(f)`, where `f` calls `layer.weight.data.normal_(std=0.01)`, left a meta table with a deviation of 1.

**Cause.** A meta tensor has no values, and `.data` has a count of writes of its own, so nothing is left of the write. PyTorch and TorchRec lose it too when they give such a weight memory.

**Still open.** `load` searches the module's constructors, the code that is calling it and the functions which that names, and refuses if it finds such a write. It cannot find one in a notebook's
earlier cell, in a method of another class, or in a function that has returned and is not named. The one rule that would close this is to refuse every meta weight that `init=` does not name.
That breaks every program with a large table, which is the documented use of the meta device, so it was not chosen.

**Test.** `test_nor_one_that_code_which_is_no_longer_named_has_initialized_so` in `tests/with_torch/test_modules.py`, which is expected to fail.
