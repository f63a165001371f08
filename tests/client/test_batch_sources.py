"""`sw.fit` and `sw.evaluate` each take every batch once, from a source that has a length."""

import numpy as np
import pytest

import stepwise as sw


class Slices:
    """It gives empty batches past its end, and no `IndexError`."""

    def __len__(self):
        return 3

    def __getitem__(self, index):
        assert index < 100, "it is asked for ever"
        return {"x": np.arange(12, dtype="float32")[4 * index : 4 * index + 4]}


class Stream:
    """As a subclass of PyTorch's `IterableDataset` is."""

    def __len__(self):
        return 3

    def __iter__(self):
        return (Slices()[index] for index in range(3))

    def __getitem__(self, index):
        raise NotImplementedError

    __getitem__.__module__ = "torch.utils.data.dataset"


@pytest.mark.parametrize("source", [Slices, Stream])
def test_each_batch_is_taken_once(source):
    g, session = sw.Graph(), sw.serial()
    w, x = g.variable("w", ()), g.input("x", (None,))
    sw.fit(session.compile(updates=w.add(x.sum())), source())
    report = sw.evaluate(session.compile({"logits": x * w, "labels": x > 5}), source(), [sw.metrics.AUC()])
    assert (session.read("w"), report.examples) == (66, 12)
