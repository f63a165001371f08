# A warm start with "append" fills a padding row with random numbers

**Found by** the last test pass on clients, at `f19ea620`.

**How it showed.** `nn.Embedding(n + 1, d, padding_idx=n)` gained items, and padding then added to every pooled history.

**Cause.** An array gave only its mean and deviation.

**Fix.** If the array has one row of zeroes, that stays zero. [A module's `padding_idx` names it too](appended_table_with_another_zero_row_gets_a_random_padding_row.md).

**Test.** `tests/cluster/test_appended_arrays.py`, `tests/torch_programs/test_padding_keys.py` and `tests/with_torch/test_later_calls.py`.
