"""Each optimizer's update of rows of several widths has a serial run's bits and errors."""

import numpy as np
import pytest
from probes import bits

import stepwise as sw

OPTIMIZERS = [
    sw.optim.SGD(0.1),
    sw.optim.SGD(0.1, 0.9),
    sw.optim.Adagrad(0.1, weight_decay=0.01),
    sw.optim.RowAdagrad(0.1),
    sw.optim.AdamW(0.1),
]


@pytest.fixture(scope="module")
def cluster():
    with sw.local(2, 4, machines=2) as cluster:
        yield cluster


def outcome(session, optimizer, width):
    graph, random, results = sw.Graph(), np.random.default_rng(1), []
    table = graph.variable("table", (3000, width), init=sw.init.normal(), shards=2)
    ids, scales = graph.input("ids", (None,), "int64"), graph.input("scales", (None, 1))
    loss = sw.replicate(lambda ids, scales: (table[ids] ** 2 * scales).sum(1), 4)(ids, scales).sum()
    step = session.compile(updates=optimizer.minimize(loss))
    for number, count in enumerate([900, 1000, 800, 700, 1100, 0, 1, 3, 1000, 1000, 67, 1500] * 2):
        feeds = {"ids": random.integers(3000, size=count), "scales": np.ones((count, 1), "float32")}
        if number == 20:
            feeds["scales"][-1] = 1e30
        try:
            step.run(feeds)
        except sw.StepFailed as error:
            results.append((number, "is not finite" in str(error)))
    return results, {it.name: bits(session.read(it.name)) for it in session.variables()}


@pytest.mark.parametrize("width", [1, 7, 32, 128])
@pytest.mark.parametrize("number", range(len(OPTIMIZERS)))
def test_it_equals_a_serial_run_though_a_late_row_overflows(cluster, number, width):
    with cluster.session(f"rows-{number}-{width}") as session:
        failures, state = outcome(session, OPTIMIZERS[number], width)
    assert (failures, state) == outcome(sw.serial(), OPTIMIZERS[number], width)
    assert failures == ([(20, True)] if number > 1 else [])
