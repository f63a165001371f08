# `model.train()` left parts in evaluation mode

**How it showed.** A pretrained part kept its dropout off and its old statistics after `model.train()`.

**Cause.** The module's `train` was not called if its root was in training mode already.

**Fix.** `train()` means what it does in PyTorch. `train(None)` goes back to the module's own modes.

**Test.** `test_train_reaches_every_part_and_none_gives_the_modules_own_modes_back`, in `tests/with_torch/test_buffers_and_weights.py`.

**Cost.** A job that relied on `train()` to keep a part frozen must call `train(None)`.
