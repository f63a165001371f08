# A call under `torch.no_grad()` is trained

**Found by** the second test pass on the clients, at `18a7ecbb`.

**How it showed.** A teacher that was called under `no_grad` moved towards its student.

**Cause.** `Model.__call__` did not look at PyTorch's mode.

**Fix.** Its results there have no gradient.

**Test.** `tests/with_torch/test_later_calls.py`.
