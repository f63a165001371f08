# A change of a module after its load is ignored

**Found by** the second test pass on the clients, at `18a7ecbb`.

**How it showed.** A table that was frozen after the load still trained. A new attribute, hook or layer was missed by a call like an earlier one, and seen by a call in another mode.

**Cause.** A traced program was kept by its modes and arguments alone, and `requires_grad` was read once.

**Fix.** Each call compares the module's plain state with what was traced, and traces it anew if that differs. A variable follows its parameter's `requires_grad`, until its `trainable` is set or the module is loaded again under another prefix, as a teacher is. Another layer with weights is refused.

**Cost.** Each call walks the module's state once.

**Test.** `tests/with_torch/test_later_calls.py`.
