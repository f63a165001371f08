"""Each mistake gets a typed error that names the operation and the user's line."""

import re
from types import SimpleNamespace

import numpy as np
import pytest

import stepwise as sw


@pytest.fixture
def t():
    g = sw.Graph()
    tensors = {"x": g.input("x", (None, 3)), "ids": g.input("ids", (None,), "int64")}
    return SimpleNamespace(
        g=g, v=g.variable("v", (4, 3), shards=2), n=g.variable("n", (), "int32"), **tensors
    )


def _leaked(x, n):
    inside = []
    sw.replicate(lambda x: inside.append(x), n)(x)
    return inside[0]


def _compile(**arguments):
    sw.serial().compile(**arguments)


WHILE_BUILDING = [
    (lambda t: t.x + np.ones(4, "float32"), r"add.*\[\?, 3\] and \[4\]"),
    (lambda t: t.x @ t.v, r"matmul.*\[\?, 3\] by \[4, 3\]"),
    (lambda t: t.x & t.x, "and.*float32"),
    (lambda t: t.x + "text", "add.*not an array of numbers"),
    (lambda t: t.x + None, "add.*not an array of numbers"),
    (lambda t: t.x + [[1], [2, 3]], "add"),  # noqa: RUF005
    (lambda t: t.x + 10**400, "add"),
    (lambda t: t.n + 2**40, "add.*do not fit in int32"),
    (lambda t: t.ids + 2**70, "add"),
    (lambda t: sw.full(3, 2**40, "int32"), "do not fit in int32"),
    (lambda t: sw.full_like(t.n, -(2**31) - 1), "do not fit in int32"),
    (lambda t: sw.asarray([[1, 2**31]], "int32"), "do not fit in int32"),
    (lambda t: t.x.sum(2), "sum.*axis 2 is out of range"),
    (lambda t: t.x.mean((0, 0)), "mean.*twice"),
    (lambda t: t.v.reshape(5, -1), r"reshape.*\[4, 3\]"),
    (lambda t: t.x.reshape(t.x.shape), "reshape.*sw.shape"),
    (lambda t: t.x.astype("complex64"), "astype.*must be one of"),
    (lambda t: sw.concatenate([t.x, t.v.T]), "concat.*cannot join"),
    (lambda t: sw.stack([]), "stack.*at least one"),
    (lambda t: sw.zeros((2**40, 2**40)), "broadcast_to.*cannot exist"),
    (lambda t: t.x[0, 0, 0], "too many indices"),
    (lambda t: t.x[:, 3], "3 is out of range for axis 1"),
    (lambda t: t.x[::0], "slice"),
    (lambda t: t.x[t.n / 2 :], "slice.*must be an integer"),
    (lambda t: t.v[4], "4 is out of range"),
    (lambda t: t.v[t.x], "gather from 'v'.*must be integers"),
    (lambda t: t.v[[True, False]], "mask"),
    (lambda t: bool(t.x > 0), "no value until a step runs"),
    (lambda t: np.asarray(t.x), "no value until a step runs"),
    (lambda t: t.x + sw.Graph().constant(1), "another graph"),
    (lambda t: t.g.input("x", ()), "input 'x'.*name"),
    (lambda t: t.g.input("y", (-1, 2)), "input 'y'.*length"),
    (lambda t: t.g.variable("v", (4, 2)), "variable 'v'.*is not the"),
    (lambda t: t.g.variable("", ()), "a name is"),
    (lambda t: t.g.variable("w", (None,)), "variable 'w'.*integer"),
    (lambda t: t.g.variable("w", (2,), shards=3), "1 to 2 shards"),
    (lambda t: t.g.variable("w", (2,), init=[1, 2, 3]), r"cannot start as float32\[3\]"),
    (lambda t: t.g.variable("w", (2,), "int64", init=0.5), "bad initial value"),
    (lambda t: t.g.variable("w", (2,), "int64", init=sw.init.normal()), "needs a float type"),
    (lambda t: t.g.variable("w", (2,), init=sw.init.uniform(1, 0)), "not a finite range"),
    (lambda t: t.g.variable("w", (2**40, 2**40)), "variable 'w'.*does not fit"),
    (lambda t: t.g.place(kind="gpu").__enter__(), "place.*kind"),
    (lambda t: t.g.after(3).__enter__(), "after.*neither"),
    (lambda t: t.v.assign(np.ones((4, 2))), r"assign to 'v'.*float32\[4, 3\].*float32\[4, 2\]"),
    (lambda t: t.n.add(t.x.sum()), "add to 'n'.*without a cast"),
    (lambda t: t.n.scatter_add([0], 1), "scalar has no rows"),
    (lambda t: t.v.scatter_add([0, 1], np.ones((3, 3))), "scatter_add to 'v'.*need values"),
    (lambda t: sw.replicate(lambda x: t.v.assign(x.sum()), 2)(t.x), "each replica would give"),
    (lambda t: sw.replicate(abs, 0), "replicate.*number of replicas"),
    (lambda t: sw.replicate(abs, 10**6)(t.x), "1 to 65536 replicas"),
    (lambda t: sw.replicate(abs, 2)(t.n), "no first axis"),
    (lambda t: sw.replicate(sw.replicate(abs, 2), 2)(t.x), "nested"),
    (lambda t: _leaked(t.x, 2) + _leaked(t.x, 3), "mixes tensors of 2 replicas and of 3"),
    (lambda t: sw.replica_index(), "only inside"),
    (lambda t: sw.check(t.x, "message", t.x), "check.*float32"),
    (lambda t: sw.grad(t.x, t.x), "grad.*needs a scalar"),
    (lambda t: sw.grad(t.x.sum(), t.ids), "grad.*only floats"),
    (lambda t: sw.replicate(lambda x: sw.grad(x.sum(), t.x), 2)(t.x), "cannot cross between replicas"),
    (lambda t: sw.optim.SGD().minimize(t.x.sum()), "minimize.*no gradient"),
    (lambda t: sw.nn.squared_error(t.x[:, :1], t.x[:, 0]), "squared_error.*differ"),
    (lambda t: sw.random.integers(3, 5, 5, seed=1), "random_integers"),
]

WHILE_COMPILING = [
    (lambda t: _compile(), "something to fetch"),
    (lambda t: _compile(fetch={"u": t.n.add(1)}), "not a tensor"),
    (lambda t: _compile(fetch=[_leaked(t.x, 2)]), "inside a replica cannot be fed or fetched"),
    (lambda t: _compile(fetch=[t.v + 1], feed=[t.v]), "a variable cannot be fed"),
    (lambda t: _compile(fetch=[t.x], updates=[sw.Graph().variable("w", ()).add(1)]), "another graph"),
]

WHILE_RUNNING = [
    (lambda t: t.v[t.ids + 3], "gather from 'v'.*index 4 is out of range"),
    (lambda t: t.v[t.ids - 1], "gather from 'v'.*index -1 is out of range"),
    (lambda t: t.v.scatter_assign(t.ids + 3, 0), "scatter_assign to 'v'.*out of range"),
    (lambda t: t.v.scatter_add(t.ids[:1], t.x), "scatter_add to 'v'.*need values"),
    (lambda t: t.v.assign(t.x), r"assign to 'v'.*\[4, 3\]"),
    (lambda t: t.x[t.ids + 1], "gather.*out of range"),
    (lambda t: t.x[t.ids, t.ids + 2], "out of range for axis 1"),
    (lambda t: t.x + t.v, "add"),
    (lambda t: 1 // t.ids, "zero"),
    (lambda t: t.x[:0].max(), "max"),
    (lambda t: sw.zeros([t.ids.sum() << 50]), "does not fit in memory"),
    (lambda t: sw.check(t.ids > 0, "ids must be positive", t.x), "check.*ids must be positive"),
    (lambda t: sw.replicate(lambda x: x.T, 3)(t.x), "join of replicas.*shape"),
    (lambda t: sw.replicate(lambda x: sw.all_sum(x), 3)(t.x), "sum of replicas.*shape"),
]


def _line_of(mistake):
    return f"{__file__}:{mistake.__code__.co_firstlineno}"


@pytest.mark.parametrize(("mistake", "message"), WHILE_BUILDING)
def test_mistakes_while_building(t, mistake, message):
    with pytest.raises(sw.GraphError, match=message) as caught:
        mistake(t)
    assert caught.value.origin == _line_of(mistake)
    assert str(caught.value) == f"{caught.value.operation} at {caught.value.origin}: {caught.value.reason}"


@pytest.mark.parametrize(("mistake", "message"), WHILE_COMPILING)
def test_mistakes_while_compiling(t, mistake, message):
    with pytest.raises(sw.GraphError, match=message):
        mistake(t)


@pytest.mark.parametrize(("mistake", "message"), WHILE_RUNNING)
def test_mistakes_while_running(t, mistake, message):
    with sw.serial() as session:
        made = mistake(t)
        fetch, more = (made, []) if isinstance(made, sw.Tensor) else (None, made)
        step = session.compile(fetch, [t.n.add(1), more])
        with pytest.raises(sw.StepFailed, match=message) as caught:
            step.run({"x": np.ones((2, 3)), "ids": [0, 1]})
        assert _line_of(mistake) in str(caught.value)
        assert session.read(t.n) == 0


@pytest.mark.parametrize(
    ("feeds", "message"),
    [
        ({}, "not fed"),
        ({"ids": [0.5]}, "takes int64"),
        ({"ids": ["a"]}, "takes int64"),
        ({"ids": [[1]]}, r"takes int64\[\?\], but was fed int64\[1, 1\]"),
        ({"ids": np.array([2**63], "uint64")}, "do not fit"),
    ],
)
def test_bad_feeds(t, feeds, message):
    with (
        sw.serial() as session,
        pytest.raises(sw.StepFailed, match=f"input 'ids' at {re.escape(__file__)}.*{message}"),
    ):
        session.compile(fetch=[t.ids + 1]).run(feeds)


def test_a_misspelt_feed(t):
    with sw.serial() as session, pytest.raises(sw.StepFailed, match="no input 'idz'"):
        session.compile(fetch=[t.v]).run({"idz": [1]})


def test_another_graph_must_declare_a_variable_alike(t):
    with sw.serial() as session:
        session.compile(updates=[t.v.add(1)]).run({})
        same = sw.Graph().variable("v", (4, 3), init=7, shards=2)
        assert session.compile(fetch={"sum": same.sum()}).run({})["sum"] == 12
        with pytest.raises(sw.GraphError, match=r"variable 'v'.*already exists as float32\[4, 3\]"):
            session.compile(fetch=[sw.Graph().variable("v", (4, 3), "float64", shards=2)])
