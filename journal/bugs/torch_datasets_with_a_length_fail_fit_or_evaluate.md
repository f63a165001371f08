# Datasets with a length fail `fit` or `evaluate`

**Found by** the second test pass on the clients. It is in `dd8ab6c7`.

**How it showed.** `sw.fit` raised `NotImplementedError` for a PyTorch `IterableDataset` with a length. `sw.evaluate` never ended on an object with only a length and a `__getitem__` that slices.

**Cause.** `fit` indexed anything that had `__getitem__`, which every dataset of PyTorch's inherits. `evaluate` iterated everything, and Python then waits for an `IndexError`.

**Fix.** `fit` iterates a source whose `__getitem__` is PyTorch's stub. `evaluate` goes by the length of one that cannot be iterated.

**Test.** `tests/client/test_batch_sources.py`.

**Cost.** None.
