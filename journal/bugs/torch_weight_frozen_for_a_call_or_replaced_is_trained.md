# A weight that is frozen for one call, or replaced, is trained

**Found by** the test pass on the fixes of the clients, at `9cc2e464`.

**How it showed.** A weight that was thawed after a call was trained through it, as was one whose parameter was replaced by a frozen one. A tie after the load was missed.

**Cause.** `requires_grad` was read only by the optimizer, and of the first tensor.

**Fix.** Replaced tensors are followed, and a new tie is refused. So is a gradient through a call during which the weight was frozen. To stop that gradient in the graph would change the step of every frozen table, and keep its bags from being pooled beside its shards. The first program does not expect a refusal at `minimize`, and now stops there.

**Test.** `tests/with_torch/test_later_calls.py`, and `tests/torch_programs/test_namesakes.py` without PyTorch.
