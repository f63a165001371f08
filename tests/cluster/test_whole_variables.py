"""Operations on a whole sharded variable run where its shards are, and give the serial run's bits."""

import itertools
import re

import numpy as np
import pytest
from probes import bits

import stepwise as sw

ROWS, WIDTH = 5003, 6


@pytest.fixture(scope="module")
def cluster():
    with sw.local(8, 2, machines=5, parameter_memory="64MiB", compute_memory="64MiB") as cluster:
        yield cluster


def whole_operations(g, v, u):
    """Fetches and updates of two tables of one shape. None needs a table in one place."""
    rows, width = v.shape
    query, queries = g.input("query", (width,)), g.input("queries", (None, width))
    scores = queries @ v.T
    weights = sw.exp(v @ query - (v @ query).max())
    fetch = [
        *(v.sum(), v.mean(axis=0), v.std(), v.min(axis=0, keepdims=True), (v > 0).sum(), sw.isnan(v).any()),
        *(sw.norm(v, axis=1).max(), v.argmax(), v.argmin(axis=0), (v * u).sum(), v.T @ u, weights @ v),
        *(*sw.top_k(v @ query, 7), *sw.top_k(scores, 3), sw.logsumexp(scores, axis=1), scores.sum()),
        *((v * 2)[np.array([rows - 1, 0, 17])], v[5 : rows : rows // 9], v[:, 1:3].sum(axis=0)),
        (v[:, 0] * sw.arange(rows)).sum(),
    ]
    noise = sw.random.normal(v.shape, seed=3)
    return fetch, [v.assign(v * 0.5 + 0.01 * noise), u.add(v / sw.norm(v, axis=1, keepdims=True))]


def feeds(width):
    rng = np.random.default_rng(width)
    return {
        "query": rng.standard_normal(width, "float32"),
        "queries": rng.standard_normal((2, width), "float32"),
    }


def tables(g, shape, shards):
    return [
        g.variable(name, shape, init=sw.init.normal(seed=seed), shards=count)
        for seed, (name, count) in enumerate(zip("vu", shards, strict=True))
    ]


def assert_equal_to_serial(cluster, name, fetch, updates, fed, **options):
    with cluster.session(name) as session, sw.serial() as serial:
        steps = session.compile(fetch, updates, **options), serial.compile(fetch, updates)
        for _ in range(3):
            got, expected = (step.run(fed) for step in steps)
            for position in range(len(fetch)):
                assert bits(got[position]) == bits(expected[position]), position
        session.drop_workspace()


@pytest.mark.parametrize("shards", [(2, 2), (7, 7), (8, 3), (1, 5), (40, 40)])
@pytest.mark.parametrize("placer", ["cost", "round_robin"])
def test_bits_do_not_depend_on_the_sharding(cluster, shards, placer):
    g = sw.Graph()
    fetch, updates = whole_operations(g, *tables(g, (ROWS, WIDTH), shards))
    assert_equal_to_serial(cluster, f"bits-{placer}-{shards[0]}", fetch, updates, feeds(WIDTH), placer=placer)


def test_a_table_may_be_larger_than_any_task(cluster):
    g = sw.Graph()
    v = g.variable("v", (1 << 18, 64), init=sw.init.normal(seed=1), shards=8)
    fetch, _ = whole_operations(g, v, v)
    assert_equal_to_serial(cluster, "large", fetch, v.assign(v * 0.5), feeds(64))


def test_a_dense_optimizer_keeps_its_state_and_its_gradient_on_the_shards(cluster):
    g = sw.Graph()
    v = g.variable("v", (1 << 19, 32), init=sw.init.normal(seed=1), shards=8)
    loss = ((g.input("queries", (2, 32)) @ v.T) ** 2).mean() + 0.1 * (v**2).mean()
    assert_equal_to_serial(
        cluster, "dense", [loss], sw.optim.Adagrad(0.1).minimize(loss), {"queries": feeds(32)["queries"]}
    )


def along_the_shards(v):
    """Operations along the sharded axis that are not reductions, and need no table in one place either."""
    scores = v[:, :2].T * 3
    return [
        *(sw.nn.softmax(v, axis=0), sw.nn.log_softmax(v, axis=0), sw.cumsum(v, axis=0)),
        *(sw.nn.softmax(scores).T, sw.cumsum(scores, axis=1).T, sw.cumsum((v > 0).astype("int32"), axis=0)),
        sw.segment_sum(v, v.argmax(axis=1), v.shape[1]),
        sw.segment_sum(v, (v > 0).astype("int32"), 2),
        sw.segment_max(v, v.argmax(axis=1), v.shape[1] + 1),
        # Each maximum is a zero, which has the sign of the first.
        sw.segment_max(v * 0, v.argmin(axis=1), v.shape[1]),
    ]


@pytest.mark.parametrize("shards", [2, 7, 40])
def test_softmax_and_running_sums_along_the_shards_have_the_serial_bits(cluster, shards):
    g = sw.Graph()
    v, u = tables(g, (ROWS, WIDTH), (shards, shards))
    (reversed_sums,) = sw.grad((sw.cumsum(v, axis=0) * u).sum(), [v])
    assert_equal_to_serial(cluster, f"along-{shards}", [*along_the_shards(v), reversed_sums], v.add(u), {})


@pytest.mark.parametrize("position", [0, 1, 2, 6, 8])
def test_nor_need_their_table_fit_in_a_task(cluster, position):
    g = sw.Graph()
    v = g.variable("v", (1 << 18, 64), init=sw.init.normal(seed=1), shards=8)
    fetch = along_the_shards(v)[position].sum(axis=0)
    with cluster.session(f"along-large-{position}") as session:
        step = session.compile(fetch)
        along = {"softmax", "log_softmax", "cumsum", "segment_sum", "segment_max"}
        (tasks,) = [it["tasks"] for it in step.placement()["operations"] if it["operation"] in along]
        assert tasks == step.placement()["variables"]["v"]
    assert_equal_to_serial(cluster, f"along-large-{position}", [fetch], [], {})


@pytest.mark.parametrize(("edges", "shards"), [(999, (3, 1)), (999, (7, 5)), (1 << 21, (8, 4))])
def test_ids_in_a_sharded_variable_look_up_and_scatter_from_their_shards(cluster, edges, shards):
    g, pages, (edge_shards, page_shards) = sw.Graph(), 1000, shards
    ends = g.variable("ends", (edges, 2), init=sw.init.uniform(0, pages - 1, seed=1), shards=edge_shards)
    source, target = (ends[:, side].astype("int32") for side in (0, 1))
    # The rows of the largest case take 64 MiB, which no task has room for.
    rank, last = (
        g.variable(name, (pages, 8), init=sw.init.uniform(0, 1, seed=2), shards=page_shards)
        for name in ("rank", "last")
    )
    visits = g.variable("visits", (pages,), "int64", shards=page_shards)
    updates = [rank.scatter_add(target, rank[source] * (pages / edges)), visits.scatter_add(source, 1)]
    if edges < 1000:
        updates.append(last.scatter_assign(target, last[source]))
    assert_equal_to_serial(cluster, f"ranks-{edge_shards}", [rank, last, visits], updates, {})


def heat(grid):
    """One step of a stencil."""
    wide = sw.pad(grid, [(1, 1), (1, 1)])
    return 0.25 * (wide[:-2, 1:-1] + wide[2:, 1:-1] + wide[1:-1, :-2] + wide[1:-1, 2:])


@pytest.mark.parametrize("shards", [(2, 2), (7, 3), (40, 40)])
def test_small_shifts_along_the_shards_have_the_serial_bits(cluster, shards):
    g = sw.Graph()
    v, u = tables(g, (ROWS, WIDTH), shards)
    rolled, slope, margin = sw.concatenate([v[-3:], v[:-3]]), v[1:] - u[:-1], (ROWS // max(shards) - 2) // 4
    fetch = [rolled, slope, slope.sum(axis=0), slope.T @ slope, slope.ravel(), slope[np.array([-1, 0, 2501])]]
    fetch += [sw.cumsum(slope, axis=0), sw.pad(v.T, [(2, 0), (0, 5)]), sw.concatenate([u[:2], v[4:], v[:0]])]
    for cut, added in itertools.product([0, margin, margin + 1], [margin, 2 * margin, 2 * margin + 1]):
        fetch += [sw.pad(v[cut:], [widths, (0, 0)])[cut:] for widths in [(added, 0), (0, added)]]
    fetch += sw.grad(sw.square(heat(v)).sum(), [v])
    assert_equal_to_serial(cluster, f"shifts-{shards[0]}", fetch, [v.assign(heat(v)), u.add(rolled)], {})


def test_a_stencil_may_be_larger_than_any_task(cluster):
    g = sw.Graph()
    grid = g.variable("grid", (1 << 14, 1 << 10), init=sw.init.normal(seed=1), shards=8)
    assert_equal_to_serial(cluster, "stencil", [grid.sum(axis=0)], grid.assign(heat(grid)), {})


GATHERED = "put together in one place"


def losses_of_parts(g, rows, shards):
    """Losses whose gradients are written into a table by slices or by ids, each with its variables."""
    v = g.variable("v", (rows, 16), init=sw.init.normal(seed=1), shards=shards[0])
    nodes = g.variable("nodes", (300, 16), init=sw.init.normal(seed=2), shards=shards[1])
    bias = g.variable("bias", (300,), init=sw.init.normal(seed=3), shards=shards[1])
    ends = g.variable("ends", (rows, 2), init=sw.init.uniform(0, 299, seed=4), shards=shards[0])
    source, target = (ends[:, side].astype("int64") for side in (0, 1))
    few = np.array([rows - 1, 3, rows // 2, 3])
    edges = (nodes[source] * nodes[target]).sum(axis=1) + bias[source] * bias[target]
    return {
        "shifts": (sw.square(v[1:] - v[:-1]).sum() + sw.square(heat(v)).sum(), [v]),
        "few rows": (
            sw.square(v).sum() + ((v * 2)[5 :: rows // 9] ** 3).sum() + ((v * 3)[-few] ** 2).sum(),
            [v],
        ),
        "rows and whole": (sw.square(v[few]).sum() + sw.square(v).mean(), [v]),
        "lookup": (sw.square(nodes[source] - v).sum(), [nodes, v]),
        "lookups": (
            sw.tanh(edges).sum() + nodes[few % 300].sum() + nodes[ends.astype("int32")].std(),
            [nodes, bias],
        ),
        "gather": (sw.square(sw.tanh(nodes)[source] - v).sum(), [nodes]),
        "maxima": (sw.square(sw.segment_max(v, source % 5, 5)).sum(), [v]),
    }


@pytest.mark.parametrize("shards", [(2, 1), (8, 3)])
@pytest.mark.parametrize("case", losses_of_parts(sw.Graph(), 99, (1, 1)))
def test_gradients_of_slices_and_lookups_stay_on_the_shards(cluster, case, shards):
    g, name = sw.Graph(), f"{case.replace(' ', '-')}-{shards[0]}"
    loss, variables = losses_of_parts(g, 20_011, shards)[case]
    updates = sw.optim.Adagrad(0.1).minimize(loss, variables)
    with cluster.session(name) as session:
        assert GATHERED not in session.compile(loss, updates).explain()
    assert_equal_to_serial(cluster, name, [loss, *variables], updates, {})


def test_explain_names_what_needs_a_whole_table(cluster):
    v = sw.Graph().variable("v", (1 << 16, 8), shards=4)
    with cluster.session("sorted") as session:
        explained = session.compile(sw.argsort(v, axis=0)[0]).explain()
    assert re.search(rf"{GATHERED}:\n  2.1 MB from .*, because argsort at .* needs all of it", explained)


def test_an_id_out_of_range_fails_the_step(cluster):
    g = sw.Graph()
    v = g.variable("v", (ROWS, WIDTH), shards=3)
    with cluster.session("range") as session, pytest.raises(sw.StepFailed, match=str(ROWS)):
        session.compile((v + 1)[g.input("ids", (None,), "int64")]).run({"ids": [3, ROWS]})
