"""A table that is larger than any task can be used without its padding row, or with one more."""

import numpy as np
import pytest

import stepwise as sw

CHANGES = {"sliced": lambda items: items[1:], "padded": lambda items: sw.pad(items, [(1, 0), (0, 0)])}


def sequence_logits(items, states):
    loss = sw.nn.cross_entropy(states @ items.T, np.array([[1, 2], [3, 4]])).mean()
    return loss, sw.optim.SGD(0.1).minimize(loss)


def attention(items, states):
    return sw.nn.attention(states[0], items, items).sum(), ()


def layer_norm(items, states):
    loss = sw.nn.cross_entropy(states[0] @ sw.nn.layer_norm(items).T, np.array([1, 2])).mean()
    return loss, sw.optim.SGD(0.1).minimize(loss)


@pytest.mark.parametrize("model", [sequence_logits, attention, layer_norm])
@pytest.mark.parametrize("change", CHANGES)
def test_it_stays_in_its_shards(model, change):
    g, states = sw.Graph(), np.ones((2, 2, 64), "float32")
    items = g.variable("items", (200_000, 64), init=sw.init.normal(seed=1, std=0.1), shards=16)
    step = model(CHANGES[change](items), g.input("states", states.shape))
    with sw.local(16, 1, parameter_memory="48MiB", compute_memory="48MiB") as cluster:
        assert np.isfinite(cluster.session().compile(*step).run({"states": states}).value)
