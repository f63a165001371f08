"""`sw.unreplicate`: a wide sharded layer inside replicas, whose examples go to its shards."""

import re

import numpy as np
import pytest

import stepwise as sw

WIDTH = 256


def model(g, classes, wrap):
    out = g.variable("out", (classes, WIDTH), init=sw.init.normal(std=0.05, seed=1), shards=4)
    w = g.variable("w", (WIDTH, WIDTH), init=sw.init.normal(std=0.05, seed=2))
    head = wrap(lambda x, labels: sw.nn.sparse_softmax_cross_entropy(x @ out.T, labels))
    inputs = g.input("x", (None, WIDTH)), g.input("labels", (None,), "int64")
    losses = sw.replicate(lambda x, labels: head(sw.nn.relu(x @ w), labels), 3)(*inputs)
    return {"losses": losses}, sw.optim.Adagrad(0.1).minimize(losses.mean())


def batch(size):
    random = np.random.default_rng(size)
    return {"x": random.standard_normal((size, WIDTH), np.float32), "labels": random.integers(0, 1000, size)}


def train(session, classes, wrap):
    step = session.compile(*model(sw.Graph(), classes, wrap))
    losses = np.concatenate([step.run(batch(size))["losses"] for size in (7, 2, 12)])
    return step, losses, session.read("out"), session.read("w")


def bytes_between_machines(plan):
    amount, unit = re.search(r"Transfers: ([\d.]+) (\w+) between", plan).groups()
    return float(amount) * 1000 ** ["B", "kB", "MB", "GB"].index(unit)


def test_it_has_the_serial_bits_and_nearly_those_of_a_plain_call_and_sends_no_weights():
    with sw.local(4, 3, machines=7) as cluster, cluster.session("a") as one, cluster.session("b") as other:
        step, *found = train(one, 10_000, sw.unreplicate)
        plain_step, *plain = train(other, 10_000, lambda f: f)
        plan, plain_plan = step.explain(), plain_step.explain()
    with sw.serial() as serial:
        _, *expected = train(serial, 10_000, sw.unreplicate)
    for ours, theirs, near in zip(found, expected, plain, strict=True):
        assert ours.tobytes() == theirs.tobytes()
        np.testing.assert_allclose(ours, near, rtol=1e-4, atol=1e-6)
    assert "sw.unreplicate" in plain_plan and "put together" not in plan
    assert 5 * bytes_between_machines(plan) < bytes_between_machines(plain_plan)


def test_a_layer_that_fits_in_no_replica_is_refused_with_the_remedy_which_trains():
    memory = {"parameter_memory": "160MiB", "compute_memory": "64MiB"}
    with sw.local(4, 3, machines=7, **memory) as cluster, cluster.session("a") as session:
        with pytest.raises(sw.PlacementError, match=r"sw\.unreplicate"):
            train(session, 75_000, lambda f: f)
        assert np.isfinite(train(session, 75_000, sw.unreplicate)[1]).all()


def test_ragged_and_shared_arguments_and_a_call_outside_replicas():
    g = sw.Graph()
    table = g.variable("table", (9, 2), init=sw.init.normal(seed=1))
    bags = sw.Ragged(g.input("ids", (None,), "int64"), g.input("lengths", (None,), "int64"))
    pool = sw.unreplicate(lambda bags, scale: {"sums": scale * sw.nn.embedding_bag(table, *bags)})
    fetch = [sw.replicate(lambda own: pool(own, scale=table.sum()), 3)(bags), pool(bags, table.sum())]
    with sw.serial() as session:
        step = session.compile({"inside": fetch[0]["sums"], "outside": fetch[1]["sums"]})
        found = step.run({"ids": np.arange(9), "lengths": np.array([2, 0, 3, 4])})
    assert found["inside"].shape == (4, 2) and found["inside"].tobytes() == found["outside"].tobytes()


@pytest.mark.parametrize(
    ("tower", "message"),
    [
        (lambda x: sw.unreplicate(sw.sum)(x), "a row for each example"),
        (lambda x: sw.unreplicate(lambda it: it.sum(axis=0))(x), "a row for each example"),
        (lambda x: sw.unreplicate(sw.exp)(x.sum()), "no rows to join"),
        (lambda x: sw.unreplicate(lambda: x)(), "no argument differs"),
        (lambda x: sw.unreplicate(lambda it: it + x.sum())(x), "as arguments"),
    ],
)
def test_misuse_is_refused(tower, message):
    with pytest.raises(sw.GraphError, match=message):
        sw.replicate(tower, 2)(sw.Graph().input("x", (6, 5)))
