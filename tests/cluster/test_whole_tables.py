"""Arithmetic on a whole table, on tasks that have no room for a second one."""

import numpy as np
import pytest

import stepwise as sw

SHARD_BYTES, WIDTH = 48 << 20, 37


@pytest.fixture(scope="module")
def cluster():
    with sw.local(4, 0, machines=2, parameter_memory="72MiB") as cluster:
        yield cluster


@pytest.fixture
def session(cluster, request):
    session = cluster.session(request.node.name)
    yield session
    session.drop_workspace()


def table_of(shards, dtype="float32", copies=1):
    rows = shards * SHARD_BYTES // WIDTH // (4 if dtype == "float32" else 2)
    return sw.Graph(copies=copies).variable("table", (rows, WIDTH), dtype, sw.init.normal(seed=1), shards)


def norm(x, *axes):
    return sw.sqrt(sw.square(x).sum(*axes, keepdims=bool(axes)))


def ramp(*shape):
    return np.linspace(-1, 1, np.prod(shape), dtype="float32").reshape(shape)


READS = {
    "extremes": lambda t: [t.max(0), t.argmin(0), t.min()],
    "sums": lambda t: [t.sum(), t.mean(0), t.sum(1)],
    "a vector": lambda t: [t @ ramp(WIDTH)],
    "a matrix": lambda t: [(t @ ramp(WIDTH, 6)).argmax(0)],
    "a product over rows": lambda t: [t[:, 0] @ t],
    "slices": lambda t: [t[:5], t[-3:], t[::100_000], t[:, 3]],
}
STEPS = {
    **{
        f"decay and {name}": lambda t, read=read: (read(t), t.assign(-0.5 * t))
        for name, read in READS.items()
    },
    "norm": lambda t: ([norm(t), abs(t).max(0), (t * t).mean(0), norm(t, 1).min(), (t > 0).sum()], []),
    "decay": lambda t: ([norm(t)], t.assign(0.99 * t)),
    "decay and rows": lambda t: ([t[[7]]], [t.subtract(0.01 * t), t.scatter_add([7, 7], 1)]),
    "unit rows": lambda t: ([], t.assign(t / norm(t, 1))),
    "standardize": lambda t: ([], t.assign((t - t.mean(0)) / norm(t - t.mean(0)))),
    "noise": lambda t: ([], t.add(0.1 * sw.random.normal(t.shape, seed=2))),
    "penalty": lambda t: ([], sw.optim.SGD(1e4).minimize(sw.square(t).mean())),
}


@pytest.mark.parametrize(
    ("name", "table"),
    [(name, (3,)) for name in STEPS]
    + [("decay", (3, "bfloat16")), ("noise", (2, "float16")), ("decay", (2, "float32", 2))],
    ids=str,
)
def test_it_equals_the_serial_run(session, name, table):
    table = table_of(*table)
    fetches, updates = STEPS[name](table)
    with sw.serial() as serial:
        steps = session.compile(fetches, updates), serial.compile(fetches, updates)
        got, expected = ([step.submit() for _ in range(3)] for step in steps)
        for ours, theirs in zip(got, expected, strict=True):
            assert [it.tobytes() for it in ours.result().value] == [
                it.tobytes() for it in theirs.result().value
            ]
        rows = np.arange(len(table) - 1, 0, -211)
        assert session.read(table, rows).tobytes() == serial.read(table, rows).tobytes()


def test_a_table_is_reduced_and_decayed_in_one_step():
    table = sw.Graph().variable("table", (3 * 280 * 1024, 256), init=1.0, shards=3)
    with sw.local(3, 1, machines=4, parameter_memory="512MiB") as cluster, cluster.session() as session:
        session.compile(table.max(0), table.assign(table * -0.5)).run()
        assert (session.read(table, [0]) == -0.5).all()


def test_a_decay_that_fails_changes_nothing_and_a_save_keeps_what_came_before_it(session):
    table = table_of(2)
    decay, is_allowed = table.subtract(0.5 * table), table.graph.input("is_allowed", (), "bool")
    with table.graph.after(decay):
        step = session.compile(sw.check(is_allowed, "refused", is_allowed), decay)
    rows = np.arange(0, len(table), 211)
    first = session.read(table, rows)
    step.run({is_allowed: True})
    with pytest.raises(sw.StepFailed, match="refused"):
        step.run({is_allowed: False})
    np.testing.assert_array_equal(session.read(table, rows), first / 2)
    saved = session.save()
    step.run({is_allowed: True})
    np.testing.assert_array_equal(session.read(table, rows), first / 4)
    session.restore(saved)
    np.testing.assert_array_equal(session.read(table, rows), first / 2)
