"""A checkpoint can be restored twice, and a loader of any size can be evaluated beside training."""

import numpy as np
import pytest

import stepwise as sw
from stepwise._evaluate import replay


@pytest.fixture
def session():
    with sw.local(1, 1) as cluster, cluster.session() as session:
        yield session


def test_a_save_of_nothing_new_leaves_the_restored_checkpoint(session):
    step = session.compile(updates=sw.Graph().variable("w", ()).add(1))
    for _ in range(6):
        step.run()
        session.save()
    oldest = session.checkpoints()[0]
    session.restore(oldest)
    assert session.save().step == oldest.step
    kept = [it.id for it in session.checkpoints()]
    assert oldest.id in kept


def test_a_loader_with_no_length_is_gone_through_again(session, monkeypatch):
    monkeypatch.setattr(replay, "REPLAYED_BYTES", 1 << 20)
    g = sw.Graph()
    logits = g.input("x", (1, None)).sum(1) * g.variable("w", ())
    step = session.compile({"logits": logits, "labels": g.input("labels", (1,))})
    writes = {5: lambda: session.write("w", 2.0)}

    class Loader:
        def __iter__(self):
            for index in range(10):
                writes.pop(index, int)()
                yield {"x": np.full((1, 1 << 16), index, "float32"), "labels": [1.0]}

    assert sw.evaluate(step, Loader(), [sw.metrics.LogLoss()], in_flight=1).examples == 10
