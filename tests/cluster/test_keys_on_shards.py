"""Keys are found and admitted by the shards of their buckets, with a serial run's results."""

import numpy as np
import pytest
from probes import bits

import stepwise as sw


@pytest.fixture(scope="module")
def cluster():
    with sw.local(3, 3, machines=3) as cluster:
        yield cluster


def training(session, capacity, shards, options, lookups):
    graph = sw.Graph()
    table = sw.nn.KeyedEmbedding(graph, "items", capacity, 3, shards=shards, padding=0, **options)
    keys = graph.input("keys", (None, 2), "int64")

    def tower(keys):
        rows = table(keys).sum(1)
        return ((rows + (table(keys[:, 0] + 1) if lookups > 1 else 0) - 1) ** 2).sum(1)

    loss = sw.replicate(tower, 5)(keys).sum() + (table(keys[:2] * 2).sum() if lookups > 2 else 0)
    return session.compile(loss, sw.optim.Adagrad(0.1).minimize(loss))


@pytest.mark.parametrize("lookups", [1, 2, 3])
@pytest.mark.parametrize("options", [{}, {"admit_after": 3}, {"admit_after": 2, "evict_idle": 1}])
@pytest.mark.parametrize(("capacity", "shards"), [(16, 5), (88, 4), (96, 1)])
def test_buckets_need_not_be_divided_as_their_rows_are(cluster, capacity, shards, options, lookups):
    def outcome(session):
        step, random = training(session, capacity, shards, options, lookups), np.random.default_rng(1)
        steps = [step.submit({"keys": random.zipf(1.2, (at % 30, 2)) % 300 - 2}) for at in range(40)]
        losses = [bits(it.result().value) for it in steps]
        return losses, {it.name: bits(session.read(it.name)) for it in session.variables()}

    with cluster.session(f"keys-{capacity}-{len(options)}-{lookups}") as session:
        assert outcome(session) == outcome(sw.serial())


def test_no_one_task_admits_all_keys(cluster):
    with cluster.session("spread") as session:
        lines = training(session, 88, 3, {"admit_after": 2}, 1).explain().splitlines()
    [admitting] = [line for line in lines if "admit_keys" in line and "each with" in line]
    assert "3 shards" in admitting


def test_an_absent_key_is_in_no_kind_of_gradient():
    graph, session = sw.Graph(), sw.serial()
    table = sw.nn.KeyedEmbedding(graph, "items", 64, 1, init=2)
    session.compile(updates=sw.optim.SGD(0).minimize(table([5]).sum())).run()

    def gradient(keys):
        return sw.grad(((table(keys) + 1) ** 2).sum(), table.weight)

    keys = graph.constant(np.array([5, 6, 7, 8]))
    own = sw.replicate(lambda keys: gradient(keys).values, 2)(keys)
    second = sw.grad((gradient(keys).values ** 2).sum(), table.weight).values
    assert [it.tolist() for it in session.compile([own, second]).run().value] == [[[6]], [[24]]]
