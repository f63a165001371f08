# The comparison with PyTorch ignores a container's memory

**Found by** the test pass on tables, by reading.

**How it showed.** It was not run in a container. A module too large for one would be killed and not refused.

**Cause.** It asked only for the machine's memory.

**Fix.** It reads the container's limit too, as a node does.

**Test.** `tests/with_torch/test_later_calls.py`.
