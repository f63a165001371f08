"""Gradients against finite differences."""

import numpy as np
import pytest
from oracle import assert_same, check_gradient, evaluate, finite_differences, sample, scalar_of

import stepwise as sw
from stepwise._session.built import build_step

ONE = [
    sw.negative, sw.abs, sw.square, sw.exp, sw.expm1, sw.sin, sw.cos, sw.tanh, sw.erf, sw.sigmoid,
    sw.relu, sw.floor, sw.identity, sw.nn.gelu, sw.nn.elu, sw.nn.silu, sw.nn.leaky_relu, sw.nn.log_sigmoid,
    sw.nn.softmax, sw.nn.log_softmax, sw.sort, sw.flip, sw.transpose, sw.cumsum, sw.softplus,
]  # fmt: skip
POSITIVE = [sw.log, sw.log1p, sw.sqrt, sw.rsqrt, sw.reciprocal]
TWO = [sw.add, sw.subtract, sw.multiply, sw.divide, sw.power, sw.remainder, sw.minimum, sw.maximum]
IDS = np.array([2, 0, 2, 1])


@pytest.mark.parametrize("function", ONE + POSITIVE, ids=lambda f: f.__name__)
def test_one_operand(function):
    check_gradient(function, sample((3, 4), low=0.5 if function in POSITIVE else -2))


@pytest.mark.parametrize("function", TWO, ids=lambda f: f.__name__)
@pytest.mark.parametrize(("left", "right"), [((3,), (3,)), ((), (2, 2)), ((2, 1), (3,)), ((1, 3), (2, 2, 3))])
def test_two_operands(function, left, right):
    check_gradient(function, sample(left, low=0.5), sample(right, low=0.5, seed=1))


@pytest.mark.parametrize(
    "function", [sw.sum, sw.mean, sw.prod, sw.max, sw.min, sw.std, sw.norm, sw.logsumexp]
)
@pytest.mark.parametrize("axis", [None, 0, 1, (0, 2)])
@pytest.mark.parametrize("keepdims", [False, True])
def test_reductions(function, axis, keepdims):
    check_gradient(lambda x: function(x, axis, keepdims=keepdims), sample((2, 3, 2), low=0.5, high=1.5))


@pytest.mark.parametrize(
    ("left", "right"),
    [
        ((3,), (3,)),
        ((2, 3), (3,)),
        ((3,), (3, 2)),
        ((2, 3), (3, 4)),
        ((2, 1, 2, 3), (2, 3, 2)),
        ((3,), (2, 3, 2)),
    ],
)
def test_matmul(left, right):
    check_gradient(sw.matmul, sample(left), sample(right, seed=1))


def _tower_with_a_captured_weight(x, w):
    return sw.replicate(lambda x: sw.tanh(x @ w.T) * (w * w).sum(), 3)(x)


def _chained_towers(x, w):
    hidden = sw.replicate(lambda x: sw.sin(x * w[0]), 3)(x)
    return sw.replicate(lambda h: h * hidden.mean(0) * w[1], 2)(hidden)


def _second_derivative(x, w):
    return sw.grad(scalar_of(_tower_with_a_captured_weight(x, w)), w)


PAIRS = {
    "where": lambda x, w: sw.where(x > 0, x, w[0]),
    "clip": lambda x, w: x.clip(-1, 1) + w.clip(0).sum(),
    "check": lambda x, w: sw.check(w == w, "never", x),
    "slices": lambda x, w: x[1:, ::-1][::2] * w[-1],
    "reshape": lambda x, w: x.reshape(2, -1)[:, None, :2].squeeze(1) * w,
    "concat": lambda x, w: sw.concatenate([w, x, w]),
    "stack": lambda x, w: sw.stack([x[0], w[1]], 1),
    "pad and tile": lambda x, w: sw.pad(sw.tile(w, (2, 1)), [(1, 0), (0, 0)]) * x,
    "gather": lambda x, w: x[IDS] * w[:, [1, 1, 0, 1]].T,
    "two arrays": lambda x, w: x[IDS, [0, 1, 0, 1]],
    "mask": lambda x, w: x[x > 0],
    "along": lambda x, w: sw.take_along_axis(x, np.array([[0, 4], [0, 1]]), 0) * w,
    "scatter": lambda x, w: sw.scatter(x, IDS, sw.tile(w, (2, 1)) * [[1], [2], [3], [4]]),
    "scatter_add": lambda x, w: sw.scatter_add(x, IDS, w[0]),
    "segments": lambda x, w: sw.segment_mean(x, [3, 0, 3, 3, 1], 4),
    "segment maxima": lambda x, w: sw.segment_max(x, [2, 0, 2, 2, 1], 4)[:3] * w[0],
    "repeat": lambda x, w: sw.repeat(x, [2, 0, 1, 3, 1], 0),
    "losses": lambda x, w: sw.nn.sigmoid_cross_entropy(x[:2], w) + sw.nn.huber(x[2:4], w),
    "classes": lambda x, w: sw.nn.cross_entropy(x, [0, 1, 1, 0, 1]).sum() + sw.nn.cross_entropy(x[:2], w),
    "a product with a zero": lambda x, w: (x - sw.where(np.arange(5)[:, None] == 1, sample((5, 2)), 0)).prod(
        0
    ),
    "captured": _tower_with_a_captured_weight,
    "chained": _chained_towers,
    "more replicas than rows": lambda x, w: sw.replicate(lambda x: x * w[0], 7)(x),
    "scalar results": lambda x, w: sw.replicate(lambda x: (x @ w).sum(), 2)(x),
    "lengths from data": lambda x, w: sw.replicate(lambda x: (x * w[0])[x > 0], 3)(x),
    "the same result in each": lambda x, w: sw.replicate(lambda x: w, 3)(x),
    "all_sum": lambda x, w: sw.replicate(lambda x: x * sw.all_sum((x @ w).sum(0)), 3)(x),
    "all_sum of a captured": lambda x, w: sw.replicate(lambda x: sw.all_sum(x.sum() + w), 3)(x),
    "all_gather": lambda x, w: sw.replicate(lambda x: x @ sw.all_gather(x @ w).T, 2)(x),
    "no arguments": lambda x, w: sw.replicate(lambda: x[sw.replica_index()] @ w, 4)(),
    "second derivative": _second_derivative,
}


@pytest.mark.parametrize("name", PAIRS)
def test_compositions(name):
    check_gradient(PAIRS[name], sample((5, 2)), sample((2, 2), seed=1))


def _towers(function, n):
    return lambda table, ids: sw.replicate(lambda ids: function(table, ids), n)(ids)


LOOKUPS = {
    "plain": (True, lambda t, ids: t[ids] ** 2),
    "sliced": (True, lambda t, ids: t[ids, 1:] * t[3, 0]),
    "in towers": (True, _towers(lambda t, ids: sw.tanh(t[ids].sum(1)), 3)),
    "twice in towers": (True, _towers(lambda t, ids: t[ids].sum(1) * t[ids[:, 0].astype("int32")], 2)),
    "captured": (True, _towers(lambda t, ids: t[ids] * t[[1, 5]], 3)),
    "two groups and outside": (
        True,
        lambda t, i: _towers(lambda t, i: t[i], 2)(t, i) * _towers(lambda t, i: t[i + 1], 3)(t, i) + t[i],
    ),
    "dense as well": (False, _towers(lambda t, ids: t[ids] * t.mean(0), 3)),
    "second derivative": (
        True,
        lambda t, i: sw.grad(scalar_of(_towers(lambda t, i: t[i] ** 3, 2)(t, i)), t).values,
    ),
}


@pytest.mark.parametrize("name", LOOKUPS)
def test_lookups(name):
    sparse, function = LOOKUPS[name]
    g, rows = sw.Graph(), sample((8, 3))
    table, fresh = (
        g.variable("t", rows.shape, "float64", init=rows, shards=3),
        g.input("rows", rows.shape, "float64"),
    )
    y = scalar_of(function(table, g.input("ids", (None, 2), "int64")))
    feeds = {"ids": [[4, 1], [4, 4], [0, 6], [1, 4], [6, 0]], "rows": rows}
    gradient = sw.grad(y, table)
    assert isinstance(gradient, sw.SparseRows) == sparse
    with sw.serial() as session:
        write, read = session.compile(updates=[table.assign(fresh)]), session.compile(fetch={"y": y})
        expected = finite_differences(lambda: (write.run(feeds), float(read.run(feeds)["y"]))[1], rows)
    np.testing.assert_allclose(
        evaluate(gradient.to_dense() if sparse else gradient, feeds), expected, atol=1e-6
    )
    if sparse:
        np.testing.assert_array_equal(evaluate(gradient.ids, feeds), np.flatnonzero(expected.any(1)))


def test_each_replica_can_have_its_own_gradient():
    g, x = sw.Graph(), sample((4, 3))
    w, table = g.variable("w", 3, "float64", init=1), g.variable("t", (5, 1), "float64", init=1)

    def tower(x, ids):
        dense, rows = sw.grad((x @ w).sum() + table[ids].sum(), [w, table])
        return dense[None], rows.ids, rows.values

    dense, ids, values = evaluate(sw.replicate(tower, 2)(x, np.array([3, 3, 4, 0])))
    assert_same(dense, [x[:2].sum(0), x[2:].sum(0)])
    assert (ids.tolist(), values.tolist()) == ([3, 0, 4], [[2], [1], [1]])


@pytest.mark.parametrize(("function", "slope"), [(sw.norm, [0.6, 0.8]), (sw.std, [-0.5, 0.5])])
def test_a_length_of_zero_has_a_gradient_of_zero(function, slope):
    x = sw.Graph().input("x", (2, 2), "float64")
    (gradient,) = sw.grad(function(x, axis=1).sum(), [x])
    np.testing.assert_allclose(evaluate(gradient, {"x": np.array([[0.0, 0], [3, 4]])}), [[0, 0], slope])


def test_what_has_no_gradient_gets_zeroes():
    g = sw.Graph()
    x, unused = g.input("x", (None,)), g.variable("unused", (2,))
    gradients = sw.grad((x * sw.stop_gradient(x)).astype("float64").sum(), {"x": x, "unused": unused})
    assert [a.tolist() for a in evaluate(gradients.values(), {"x": [1, 2]})] == [[1, 2], [0, 0]]


@pytest.mark.parametrize("rows", [None, 8, 9])
def test_the_backward_pass_of_towers_crosses_once_for_each_variable(rows):
    g = sw.Graph()
    table, w = g.variable("t", (9, 2)), g.variable("w", (2, 2))
    ids, labels = g.input("ids", (rows, 3), "int64"), g.input("labels", (rows,))

    def tower(ids, labels):
        return sw.nn.sigmoid_cross_entropy((table[ids].sum(1) @ w @ w).sum(1), labels)

    loss = sw.replicate(tower, 4)(ids, labels).mean()
    step = build_step(loss, sw.optim.Adagrad(0.1).minimize(loss)).native
    names = [name for name, _ in step.operations()]
    assert [names.count(name) for name in ("sum of replicas", "sum_rows of 't'", "join of replicas")] == [
        1,
        1,
        1,
    ]
    assert not {"sum_to", "concat", "scatter_add"} & set(names)
