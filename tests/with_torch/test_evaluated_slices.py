"""An evaluation that starts again keeps copies of its batches, not of the tensor that they are cut from."""

import torch

import stepwise as sw
from stepwise._evaluate import replay
from stepwise.metrics import LogLoss


def test_slices_of_a_large_tensor_are_given_again(monkeypatch):
    monkeypatch.setattr(replay, "REPLAYED_BYTES", 100_000)
    g, values = sw.Graph(), torch.ones(1_000_000)
    weight = g.variable("weight", (1,))

    class Stream:
        indices = iter(range(10))

        def __iter__(self):
            for index in self.indices:
                if index == 5:
                    session.write(weight, 2.0)
                yield {"x": values[index : index + 1], "labels": [1.0]}

    with sw.serial() as session:
        session.write(weight, 1.0)
        fetches = {"logits": g.input("x", (None,)) * weight, "labels": g.input("labels", (None,))}
        report = sw.evaluate(session.compile(fetches), Stream(), [LogLoss()], in_flight=1)
    assert report.checkpoint and report.examples == 10
