# `sw.fit` raises `TypeError` for a `DataLoader` over an `IterableDataset` with no length

**Found** at `dd8ab6c7`, by the independent test pass on leads.

**How it showed.** `fit` raised `TypeError`.

**Cause.** A `DataLoader` has a `__len__` that may raise.

**Fix.** `fit` and `evaluate` take that for an unknown length.

**Test.** `test_fit_takes_a_loader_whose_length_raises` in `tests/cluster/test_table_upkeep.py`.
