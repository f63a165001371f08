"""Open bugs in which a model that fits its tasks is refused for want of room."""

import numpy as np
import pytest
from known_issues import expect_fixed, known_issue
from troubles import error_of

import stepwise as sw


@known_issue("bags_that_fit_fail_for_memory_on_the_task_that_pools_them")
def test_bags_are_pooled_where_their_rows_fit():
    g, rows = sw.Graph(), 630_000
    table = g.variable("table", (rows, 128), init=0.01, shards=8)
    towers = sw.replicate(lambda ids: sw.sin(sw.nn.embedding_bag(table, ids)).sum(), 4)
    loss = towers(g.input("ids", (2048, 40), "int64")).sum()
    feeds = {"ids": np.random.default_rng(0).integers(rows, size=(2048, 40))}
    with sw.local(8, 4, 2, parameter_memory="64MiB", compute_memory="1GiB") as cluster:
        error = error_of(
            lambda: cluster.session().compile(loss, sw.optim.SGD(1e-4).minimize(loss)).run(feeds)
        )
    expect_fixed(not error, repr(error))


@known_issue("small_weight_is_refused_since_its_task_must_hold_every_replicas_gradient")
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
        error = error_of(lambda: cluster.session().compile(updates=update).run({"x": x}))
    expect_fixed(not error, repr(error))


@known_issue("decay_of_a_table_with_two_copies_runs_only_once")
def test_a_decay_of_a_table_with_two_copies_runs_again():
    table = sw.Graph(copies=2).variable("table", (117_964, 256), init=sw.init.normal(std=0.01), shards=6)
    with sw.local(3, 1, machines=4, parameter_memory="128MiB", compute_memory="128MiB") as cluster:
        decay = cluster.session().compile(updates=table.assign(table * 0.999))
        for done in range(6):
            error = error_of(decay.run)
            expect_fixed(not error, f"after {done} decays: {error!r}")


@known_issue("delayed_table_cannot_be_forked_or_grown")
@pytest.mark.parametrize("call", ["fork", "grow"])
def test_a_table_that_was_trained_with_a_delay_can_be_forked_and_grown(call):
    g = sw.Graph()
    table, ids = g.variable("t", (1_000_000, 16), shards=2), g.input("ids", (None,), "int64")
    update = sw.optim.SGD(0.1).minimize(sw.square(table[ids] - 1).mean(), delay=2)
    with sw.local(2, 1, parameter_memory=110_000_000) as cluster:
        session = cluster.session("w")
        sw.fit(session.compile(updates=update), lambda _: {ids: np.arange(100)}, steps=4, keep="monday")
        if call == "fork":
            error = error_of(cluster.session, "trial", fork=("w", "monday"))
        else:
            error = error_of(session.grow, "t", 2)
    expect_fixed(not error, repr(error))
