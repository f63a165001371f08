"""A plan that is chosen for its speed gives way to one that fits."""

import numpy as np
import pytest

import stepwise as sw


def run_twice(target, build):
    fetch, update, feeds = build(sw.Graph())
    step = (
        target.session().compile(fetch, update)
        if isinstance(target, sw.LocalCluster)
        else target.compile(fetch, update)
    )
    return [step.run(feeds).value for _ in range(2)]


def bags(g):
    table = g.variable("table", (630_000, 128), init=0.01, shards=8)
    towers = sw.replicate(lambda ids: sw.sin(sw.nn.embedding_bag(table, ids)).sum(), 4)
    loss = towers(g.input("ids", (2048, 40), "int64")).sum()
    return (
        loss,
        sw.optim.SGD(1e-4).minimize(loss),
        {"ids": np.random.default_rng(0).integers(630_000, size=(2048, 40))},
    )


def test_bags_are_pooled_where_their_rows_fit():
    with sw.local(8, 4, 2, parameter_memory="64MiB", compute_memory="1GiB") as cluster, sw.serial() as serial:
        assert run_twice(cluster, bags) == run_twice(serial, bags)


def test_replicas_gradients_are_summed_where_they_fit():
    """Tasks share such a sum only on a machine with at least four cores."""
    g = sw.Graph()
    first = g.variable("first", (8, 1024), init=0.1)
    weights = [g.variable(f"layer-{index}", (1024, 1024), init=0.001) for index in range(4)]

    def tower(x):
        hidden = x @ first
        for weight in weights:
            hidden = sw.tanh(hidden) @ weight
        return sw.sin(hidden).sum()

    x = np.ones((16 * 1024, 8), "float32")
    update = sw.optim.SGD(1e-6).minimize(sw.replicate(tower, 16)(g.input("x", x.shape)).sum())
    with sw.local(8, 16, parameter_memory="48MiB", compute_memory="256MiB") as cluster:
        session = cluster.session()
        session.compile(updates=update).run({"x": x})
        assert (session.read(first) != np.float32(0.1)).all()


@pytest.mark.parametrize("shards", [3, 6])
def test_both_copies_of_a_large_table_decay_again_and_again(shards):
    table = sw.Graph(copies=2).variable("table", (117_964, 256), init=64, shards=shards)
    with sw.local(3, 1, machines=4, parameter_memory="128MiB", compute_memory="128MiB") as cluster:
        session, rows = cluster.session(), np.arange(0, 117_964, 1000)
        decay = session.compile(updates=table.assign(table * 0.5))
        for _ in range(6):
            decay.run()
        assert (session.read(table, rows) == 1).all()
        # Its standbys then answer.
        cluster.restart(cluster.nodes("parameter")[0].machine, wait=True)
        assert (session.read(table, rows) == 1).all() and not session.losses()
