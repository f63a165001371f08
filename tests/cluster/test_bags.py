"""Bags that are summed inside an exchange give the serial run's bits and errors."""

import re

import numpy as np
import pytest

import stepwise as sw

ROWS, WIDTH = 3000, 20


@pytest.fixture(scope="module", params=[1, 3])
def cluster(request):
    with sw.local(2, 4, machines=request.param) as cluster:
        yield cluster


def model(is_ragged, is_weighted, mode):
    values = np.random.default_rng(0).standard_normal((ROWS, WIDTH), "float32")
    values[:4], values[4, :3] = -0.0, [np.inf, -np.inf, -np.nan]
    g = sw.Graph()
    table = g.variable("table", values.shape, init=values, shards=2)
    shape = (None,) if is_ragged else (None, None)
    ids, weights = g.input("ids", shape, "int32"), g.input("weights", shape)
    lengths = g.input("lengths", (None,), "int64")

    def tower(ids, weights):
        (ids, lengths), (weights, _) = (ids, weights) if is_ragged else ((ids, None), (weights, None))
        return sw.layers.embedding_bag(
            table, ids, lengths, mode=mode, weights=weights if is_weighted else None
        )

    sums = sw.replicate(tower, 4)(*(sw.Ragged(it, lengths) if is_ragged else it for it in (ids, weights)))
    gradient = sw.grad(sw.sin(sums).sum(), [table])[0]
    fetches = [sums, gradient.values, weights, lengths]
    return fetches, table.scatter_add(gradient.ids, gradient.values)


@pytest.mark.parametrize("mode", ["sum", "mean"])
@pytest.mark.parametrize("is_weighted", [False, True])
@pytest.mark.parametrize("is_ragged", [False, True])
def test_bags_of_any_size_equal_the_serial_run(cluster, request, tmp_path, is_ragged, is_weighted, mode):
    random, step = np.random.default_rng(1), model(is_ragged, is_weighted, mode)
    with cluster.session(request.node.name) as session, sw.serial() as serial:
        steps = session.compile(*step), serial.compile(*step)
        trace = session.trace(2)
        for bags, length, rows in [(8, 3, 4), (9, 130, ROWS), (2, 1, 6), (0, 5, 9), (7, 0, 9), (30, 4, 9)]:
            lengths = random.poisson(length, bags)
            ids = random.integers(rows, size=lengths.sum() if is_ragged else (bags, length), dtype="int32")
            feeds = {"ids": ids, "weights": random.standard_normal(ids.shape, "float32"), "lengths": lengths}
            got, expected = ([(x.shape, x.tobytes()) for x in it.run(feeds).value] for it in steps)
            assert got == expected
        trace.result().save(path := tmp_path / "trace.json")
        # Weights whose every axis may be broadcast leave the bags' shape open until the rows are made.
        is_fused = "pool rows" in path.read_text() and "combine bags" in path.read_text()
        assert is_fused == (is_ragged or not is_weighted)
        feeds["ids"].flat[5] = ROWS
        for it in steps:
            with pytest.raises(sw.StepFailed, match=rf"'table'.*{ROWS} is out of"):
                it.run(feeds)


@pytest.mark.parametrize("delay", [0, 2])
@pytest.mark.parametrize("dtype", ["float32", "bfloat16"])
def test_so_do_several_lookups_of_one_table(cluster, tmp_path, dtype, delay):
    g, random = sw.Graph(), np.random.default_rng(2)
    table = g.variable("table", (ROWS, WIDTH), dtype, init=sw.init.normal(seed=1), shards=2)
    even, ragged = g.input("even", (None, None), "int32"), g.input("ragged", (None,), "int64")

    def tower(even, history):
        return table[even].sum(1) * table[history.lengths] + sw.layers.embedding_bag(table, *history)

    sums = sw.replicate(tower, 4)(even, sw.Ragged(ragged, g.input("lengths", (None,), "int64")))
    step = [sums, table[np.arange(9)]], sw.optim.RowAdagrad(0.5).minimize(sw.sin(sums).sum(), delay=delay)
    with cluster.session(f"{dtype}-{delay}") as session, sw.serial() as serial:
        steps = session.compile(*step), serial.compile(*step)
        trace = session.trace(2)
        for bags, length in [(8, 3), (9, 130), (2, 1), (0, 5), (7, 0), (30, 4), (1, 1)]:
            feeds = {"even": random.integers(9, size=(bags, length)), "lengths": random.poisson(length, bags)}
            feeds["ragged"] = random.integers(9, size=feeds["lengths"].sum())
            got, expected = ([(x.shape, x.tobytes()) for x in it.run(feeds).value] for it in steps)
            assert got == expected
        trace.result().save(path := tmp_path / "trace.json")
        assert "join bags" in path.read_text() and not re.search('"gather"|"segment_sum"', path.read_text())
