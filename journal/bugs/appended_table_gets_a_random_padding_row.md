# A warm start with "append" fills a padding row with random numbers

**Found by** the last test pass on clients, at `f19ea620`.

**How it showed.** `nn.Embedding(n + 1, d, padding_idx=n)` gained items, and padding then added to every pooled history.

**Cause.** An array gave only its mean and deviation.

**Fix.** If the array has one row of zeroes, that stays zero. A tester's table had a second such row, so a module's `padding_idx` now names it too.

**Test.** `tests/cluster/test_appended_arrays.py`, `tests/torch_programs/test_padding_keys.py` and `tests/with_torch/test_later_calls.py`.
