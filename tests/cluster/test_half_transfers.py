"""Replicas that exchange 16 bits with their variables, and bags that are summed in parts."""

import ml_dtypes
import numpy as np
import pytest
from traffic import settled_traffic

import stepwise as sw

ROWS, WIDTH, TOWERS = 40_001, 32, 6


@pytest.fixture(scope="module")
def cluster():
    with sw.local(6, TOWERS, machines=6) as cluster:
        yield cluster


def rounded(x):
    return np.asarray(x, "float32").astype(ml_dtypes.bfloat16).astype("float32")


def run(*fetches):
    with sw.serial() as session:
        return session.compile(list(fetches)).run().value


@pytest.mark.parametrize("use", ["twice", "in a branch", "in a loop"])
def test_weights_and_their_gradients_are_rounded_as_stated(use):
    random, g = np.random.default_rng(0), sw.Graph()
    values, x = random.standard_normal(70, "float32"), random.standard_normal((5, 70), "float32")
    weight = g.variable("weight", (70,), init=values)
    fixed = g.variable("fixed", (70,), init=values, trainable=False)

    def tower(x):
        if use == "in a branch":
            return sw.cond(x.sum() < 1e9, lambda: x * weight, lambda: x) + fixed * weight
        if use == "in a loop":
            return sw.scan(lambda total, row: (total + row * weight, row), 0 * x, x)[0] + fixed * weight
        return x * weight + fixed * weight

    y = sw.replicate(tower, 5, transfer_dtype="bfloat16")(g.constant(x))
    got, gradient = run(y, sw.grad(y.sum(), weight))
    np.testing.assert_array_equal(got, x * rounded(values) + values * rounded(values))
    a, b, c, d, e = rounded(x + values)
    np.testing.assert_array_equal(
        gradient, rounded(rounded(rounded(a + b) + rounded(c + d)) + e), strict=True
    )


@pytest.mark.parametrize("transfer_dtype", ["float32", "bfloat16"])
def test_a_bag_in_parts_is_the_sum_of_its_parts(transfer_dtype):
    random, g = np.random.default_rng(1), sw.Graph()
    values, scale = random.standard_normal((14, 8), "float32"), random.standard_normal(8, "float32")
    table, ids = g.variable("table", values.shape, init=values, shards=6), random.permutation(14)
    seen = rounded if transfer_dtype == "bfloat16" else np.asarray
    tower = sw.replicate(
        lambda: sw.nn.embedding_bag(table, ids[None], parts=3), 1, transfer_dtype=transfer_dtype
    )
    sums = tower()
    got, gradient = run(sums[0], sw.grad((sums * scale).sum(), table).values)
    ranges = [range(4), range(4, 9), range(9, 14)]
    np.testing.assert_array_equal(got, sum(seen(sum(values[ids[np.isin(ids, it)]])) for it in ranges))
    np.testing.assert_array_equal(gradient, np.tile(seen(scale), (14, 1)))


def test_what_cannot_be_done_is_refused():
    table = sw.Graph().variable("table", (9, 2), shards=3)
    with pytest.raises(sw.GraphError, match="float32 or bfloat16, not float16"):
        sw.replicate(lambda: table, 2, transfer_dtype="float16")
    for source, parts in [(table, 2), (table, 0), (2 * table, 3)]:
        with pytest.raises(sw.GraphError, match="parts"):
            sw.nn.embedding_bag(source, [[1]], parts=parts)
    for lengths in ([1], [3]):
        with pytest.raises(sw.StepFailed, match="do not add up"):
            run(sw.nn.embedding_bag(table, [1, 8], lengths, parts=3))


def model(transfer_dtype, parts, is_ragged=False, dtype="float32", hidden=40):
    g = sw.Graph()
    table = sw.nn.EmbeddingBag(
        g, "table", ROWS, WIDTH, shards=2 * parts, parts=parts, mode="mean", dtype=dtype
    )
    layer = sw.nn.Linear(g, "layer", WIDTH, hidden)
    if is_ragged:
        ids = sw.Ragged(
            (g.input("ids", (None,), "int64"), g.input("weights", (None,))),
            g.input("lengths", (None,), "int64"),
        )
    else:
        ids = g.input("ids", (None, 60), "int32")

    def tower(ids):
        sums = table(ids.values[0], ids.lengths, ids.values[1]) if is_ragged else table(ids)
        return sw.sin(layer(sums)).sum(1)

    losses = sw.replicate(tower, TOWERS, transfer_dtype=transfer_dtype)(ids)
    return losses, sw.optim.RowAdagrad(0.5).minimize(losses.sum())


@pytest.mark.parametrize("placer", ["direct", "striped", "flat"])
@pytest.mark.parametrize(
    "kind",
    [
        ("bfloat16", 1),
        ("bfloat16", 3),
        ("float32", 3),
        ("bfloat16", 2, True),
        ("float32", 3, True, "bfloat16"),
    ],
)
def test_training_equals_the_serial_run(cluster, request, placer, kind):
    random, step = np.random.default_rng(2), model(*kind)
    with cluster.session(request.node.name) as session, sw.serial() as serial:
        steps = session.compile(*step, placer=placer), serial.compile(*step)
        batches = []
        for bags, rows in [(40, ROWS), (7, ROWS), (0, 1), (30, 9), (50, ROWS), (1, ROWS)]:
            lengths = random.poisson(30, bags) * random.integers(2, size=bags)
            ids = random.integers(rows, size=lengths.sum() if kind[2:] else (bags, 60))
            extras = {"lengths": lengths, "weights": random.random(len(ids), "float32")}
            batches.append({"ids": ids} | (extras if kind[2:] else {}))
        got, expected = (
            [it.result().value.tobytes() for it in list(map(step.submit, batches))] for step in steps
        )
        assert got == expected
        for name in step[0].graph.variables:
            assert session.read(name).tobytes() == serial.read(name).tobytes()
        for bad in (ROWS, -1):
            batches[0]["ids"].flat[5] = bad
            for it in steps:
                with pytest.raises(sw.StepFailed, match=rf"'table/weight'.*{bad} is out of"):
                    it.run(batches[0])


@pytest.mark.parametrize("placer", ["direct", "striped", "flat"])
@pytest.mark.parametrize("is_ragged", [False, True])
def test_the_rows_of_a_shard_that_two_parts_share_are_trained_as_in_the_serial_run(
    cluster, request, placer, is_ragged
):
    random, step = np.random.default_rng(4), model("float32", 3, is_ragged)
    near_cuts = random.choice([ROWS // 3, 2 * ROWS // 3], (300, 60)) + random.integers(-4, 5, (300, 60))
    extras = {"ids": near_cuts.ravel(), "lengths": np.full(300, 60), "weights": np.ones(near_cuts.size)}
    with cluster.session(request.node.name) as session, sw.serial() as serial:
        steps = session.compile(*step, placer=placer), serial.compile(*step)
        for _ in range(3):
            got, expected = (it.run(extras if is_ragged else {"ids": near_cuts}).value for it in steps)
            assert got.tobytes() == expected.tobytes()
        assert session.read("table/weight").tobytes() == serial.read("table/weight").tobytes()


@pytest.mark.parametrize(("transfer_dtype", "size"), [("float32", 4), ("bfloat16", 2)])
@pytest.mark.parametrize(("bags", "hidden"), [(3000, 1), (6, 20_000)])
def test_only_ids_sums_and_weights_cross(transfer_dtype, size, bags, hidden):
    ids, steps = np.random.default_rng(3).integers(ROWS, size=(bags, 60)), 10
    # The ids go from the machine that is fed to two others, and then to the shards.
    expected = bags * (60 * 4 * 5 / 3 + 2 * 3 * WIDTH * size) + 2 * 3 * WIDTH * hidden * size
    with sw.local(6, TOWERS, machines=6) as cluster, cluster.session() as session:
        step = session.compile(*model(transfer_dtype, 3, hidden=hidden), placer="direct")
        for _ in range(steps):
            step.run({"ids": ids})
        assert sum(sent for sent, _ in settled_traffic(cluster).values()) / steps < 1.1 * expected
