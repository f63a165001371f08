"""Reductions, products, layout and indexing against NumPy."""

import numpy as np
import pytest
from oracle import DTYPES, FLOATS, NUMBERS, assert_same, check, evaluate, inputs, sample

import stepwise as sw


@pytest.mark.parametrize("dtype", DTYPES)
@pytest.mark.parametrize("name", ["sum", "prod", "mean", "max", "min", "any", "all", "var", "std"])
def test_reductions(name, dtype):
    for axis in (None, 0, -1, 1, (0, 2), (2, 1), ()):
        for keepdims in (False, True):
            x = sample((3, 2, 19), dtype, 0.5, 2.2 if "int" in dtype else 1.5)
            check(lambda _, x, a=axis, k=keepdims: getattr(x, name)(axis=a, keepdims=k), x)


def test_reductions_of_nothing_and_of_a_scalar():
    check(lambda _, x: [x.sum(0), x.prod(0), x.sum(1), x.max(1), x.any(), x.all()], sample((0, 3)))
    check(lambda _, x: [x.sum(), x.mean(), x.max()], sample(()))
    check(lambda _, x: x.var(0, ddof=1), sample((5, 2), "float32"))


def test_a_long_sum_stays_accurate():
    assert_same(evaluate(sw.full([3_000_000], 0.1).sum()), np.float32(300_000))


@pytest.mark.parametrize("dtype", DTYPES)
@pytest.mark.parametrize("axis", [None, 0, 1, -1])
def test_orderings(axis, dtype):
    x = sample((4, 3, 5), dtype)
    check(lambda xp, x: [x.argmax(axis), x.argmin(axis, keepdims=True), x.cumsum(axis), xp.sort(x, axis)], x)
    check(lambda xp, x: xp.argsort(x, axis), x, reference=lambda x: np.argsort(x, axis, kind="stable"))


@pytest.mark.parametrize("dtype", NUMBERS)
@pytest.mark.parametrize(
    ("left", "right"),
    [
        ((5,), (5,)), ((3, 5), (5,)), ((5,), (5, 2)), ((16, 45), (45, 64)), ((33, 300), (300, 17)),
        ((2, 3, 4), (4, 5)), ((2, 1, 3, 4), (5, 4, 2)), ((4,), (2, 4, 3)), ((3, 0), (0, 2)), ((0, 3), (3, 2)),
    ],
)  # fmt: skip
def test_products(left, right, dtype):
    a, b = sample(left, dtype, 0, 3), sample(right, dtype, 0, 3, seed=1)
    check(lambda xp, a, b: [a @ b, xp.dot(a, b)], a, b)


LAYOUTS = {
    "reshape": lambda xp, x: [
        x.reshape(4, -1),
        x.reshape((-1,)),
        x.ravel(),
        xp.reshape(x, xp.shape(x)[::-1]),
    ],
    "transpose": lambda xp, x: [x.T, x.transpose(1, 0, 2), x.swapaxes(0, -1), xp.moveaxis(x, 0, -1)],
    "units": lambda xp, x: [xp.expand_dims(x, (0, -1)), x[:1].squeeze(0)],
    "broadcast": lambda xp, x: [
        xp.broadcast_to(x[:, :1], (5, 2, 3, 4)),
        xp.tile(x, (2, 1, 1, 3)),
        xp.tile(x, 2),
    ],
    "join": lambda xp, x: [xp.concatenate([x, x[:, :1]], 1), xp.stack([x, x], -1), xp.asarray([x[0], x[1]])],
    "split": lambda xp, x: xp.split(x, [1, 3], axis=2),
    "flip and pad": lambda xp, x: [
        xp.flip(x),
        xp.flip(x, 1),
        xp.pad(x, 1),
        xp.pad(x, [(0, 1), (2, 0), (0, 0)]),
    ],
    "like": lambda xp, x: [xp.zeros_like(x), xp.ones_like(x, "int32"), xp.full_like(x, 1)],
    "repeat": lambda xp, x: [xp.repeat(x, 2), xp.repeat(x, 3, 1), xp.repeat(x, [2, 0, 1], axis=1)],
    "take": lambda xp, x: [xp.take(x, [0, 23, -1]), xp.take(x, [[2], [0]], axis=1), xp.flatnonzero(x)],
    "along": lambda xp, x: xp.take_along_axis(x, np.array([[[3, 0]], [[-1, 1]]]), 2),
    "unique": lambda xp, x: xp.unique(x.ravel(), return_inverse=True, return_counts=True),
    "outer": lambda xp, x: xp.outer(x[0], x[1, 0]),
}


@pytest.mark.parametrize("dtype", DTYPES)
@pytest.mark.parametrize("name", LAYOUTS)
def test_layout(name, dtype):
    check(LAYOUTS[name], sample((2, 3, 4), dtype))


MASK = np.array([[True, False, True, True], [False] * 4, [True, True, False, False]])
KEYS = [
    *np.s_[0, -1, 1:, ::-1, ::2, 5:, -9:9, 2:0:-1, None, ..., [2, 0, 2], [], [[0], [1]]],
    *[(), (1, 2), (1, 2, 3), (-1, None), np.int64(1), MASK, MASK[:, 0], (MASK, 1), (slice(None), MASK[0])],
    np.s_[:, 1], np.s_[..., -2], np.s_[None, :, None, 1:3], np.s_[1, ..., ::-2], np.s_[:, [1, 3]],
    np.s_[[0, 2], 1:], np.s_[[0, 2], [1, -1]], np.s_[[0, 2], :, [1, 4]], np.s_[:, [[0], [1]], [1, 2]],
    np.s_[0, :, [1, 2]], np.s_[:, 0, [1, 2]], np.s_[[1, 0], None, 2], np.s_[None, [1, 0]], np.s_[..., [0]],
    np.s_[:, [0], ..., [1]], np.s_[[1, 0], ..., None],
]  # fmt: skip


@pytest.mark.parametrize("key", KEYS, ids=repr)
def test_indexing(key):
    array = sample((3, 4, 5), "float32")
    check(lambda _, x: x[key], array)
    assert_same(evaluate(sw.Graph().variable("v", array.shape, init=array, shards=2)[key]), array[key])


def test_indexing_by_tensors():
    check(lambda _, x, i: [x[i], x[i, 1], x[i, i]], sample((3, 4)), np.array([[-1], [-3]]))
    check(
        lambda xp, x, i: [x[i], x[xp.arange(3), i], x[x > 0], x[i[0]]],
        sample((3, 4)),
        np.array([2, 0, 1], "int32"),
    )


@pytest.mark.parametrize("dtype", NUMBERS)
def test_scatters_and_segments(dtype):
    def reference(x, ids, values):
        assigned, added, sums = x.copy(), x.copy(), np.zeros_like(x)
        assigned[ids] = values
        np.add.at(added, ids, values)
        np.add.at(sums, ids, values)
        return assigned, added, sums, sums[:4]

    def function(xp, x, ids, values):
        return (
            xp.scatter(x, ids, values),
            xp.scatter_add(x, ids, values),
            xp.segment_sum(values, ids, 6),
            xp.segment_sum(values, ids),
        )

    check(function, sample((6, 2), dtype), np.array([3, 0, 3, 1]), sample((4, 2), dtype), reference=reference)


@pytest.mark.parametrize("dtype", ["float32", "float64", "int32", "int64", "bool"])
def test_segment_maxima(dtype):
    least = False if dtype == "bool" else np.iinfo(dtype).min if "int" in dtype else -np.inf

    def reference(values, ids):
        maxima = np.full((6, 2), least, dtype)
        np.maximum.at(maxima, ids, values)
        return maxima, maxima[:4]

    def function(xp, values, ids):
        return xp.segment_max(values, ids, 6), xp.segment_max(values, ids)

    check(function, sample((2, 3, 2), dtype), np.array([[3, 0, 3], [1, 3, 0]]), reference=reference)


def test_a_segment_maximum_keeps_a_nan_and_shares_its_gradient_among_ties():
    maxima = sw.segment_max(np.array([np.nan, 1, 2, np.nan, 5]), [0, 0, 1, 1, 2])
    np.testing.assert_array_equal(evaluate(maxima), [np.nan, np.nan, 5])
    x = sw.Graph().constant(np.array([4.0, 4, 1, 4]))
    assert evaluate(sw.grad(sw.segment_max(x, [0, 0, 0, 1]).sum(), x)).tolist() == [0.5, 0.5, 0, 1]
    with pytest.raises(sw.StepFailed, match="segment_max"):
        evaluate(sw.segment_max(x, [0, 0, 0, 2], 2))


def test_ragged_bags():
    values, lengths = sample((6, 2)), np.array([2, 0, 1, 3])
    means = [values[:2].mean(0), [0, 0], values[2], values[3:].mean(0)]

    def function(xp, values, lengths):
        return xp.segment_mean(values, xp.repeat(xp.arange(xp.size(lengths)), lengths), xp.size(lengths))

    check(function, values, lengths, reference=lambda *_: means)


def test_creation():
    check(
        lambda xp, n: [xp.arange(n), xp.arange(2, n, 3), xp.arange(n, 0, -2), xp.zeros((n, 2), "int32")],
        np.array(7),
    )
    check(lambda xp: [xp.eye(2, 3, dtype="float32") + xp.arange(3), xp.arange(0, 1, 0.25), xp.full((2,), 7)])
    assert_same(evaluate(sw.one_hot([2, 0], 3)), np.eye(3, dtype="float32")[[2, 0]])


@pytest.mark.parametrize("dtype", FLOATS)
@pytest.mark.parametrize("axis", [0, -1])
def test_softmax_and_losses(dtype, axis):
    def reference(x, p, ids):
        total = np.logaddexp.reduce(x.astype("float64"), axis, keepdims=True)
        logs = x - total
        picked = np.take_along_axis(logs, np.expand_dims(ids, axis), axis).squeeze(axis)
        huber = np.where(abs(x - p) < 1, (x - p) ** 2 / 2, abs(x - p) - 0.5)
        results = (
            np.exp(logs),
            logs,
            total.squeeze(axis),
            -(p * logs).sum(axis),
            -picked,
            np.logaddexp(0, x) - p * x,
            huber,
        )
        return [result.astype(dtype) for result in results]

    def function(_, x, p, ids):
        nn = sw.nn
        return (
            nn.softmax(x, axis), nn.log_softmax(x, axis), sw.logsumexp(x, axis), nn.cross_entropy(x, p, axis),
            nn.cross_entropy(x, ids, axis), nn.sigmoid_cross_entropy(x, p), nn.huber(x, p),
        )  # fmt: skip

    x = sample((4, 4), dtype)
    x[0, 0], x[1, 2] = 1000, -1000
    check(function, x, sample((4, 4), dtype, 0, 1), np.array([1, 3, 0, 0]), reference=reference)


def test_feeds_in_any_memory_layout():
    base = sample((4, 6), "float32")
    unaligned = np.frombuffer(b"\0" + base.tobytes(), "float32", offset=1).reshape(4, 6)
    odd_booleans = np.array([0, 1, 2], "uint8").view(bool)
    for array in (
        base.T,
        np.asfortranarray(base),
        base[::-1, ::2],
        np.broadcast_to(base[0], (2, 6)),
        unaligned,
    ):
        check(lambda _, x: x + 1, array)
    check(lambda _, x: x.sum(), odd_booleans, reference=lambda _: np.int64(2))
    x = sw.Graph().input("x", (4, 6))
    assert_same(evaluate(x, {"x": base.astype(">f4")}), base)


@pytest.mark.parametrize("dtype", ["float32", "int64", "bool"])
@pytest.mark.parametrize("largest", [False, True])
@pytest.mark.parametrize(("axis", "k"), [(0, 0), (0, 3), (1, 1), (1, 4), (1, 50), (-1, 2)])
def test_top_k_is_the_start_of_a_stable_sort(axis, k, largest, dtype):
    def plain(x):
        keys = np.nan_to_num(x.astype("float64"), nan=np.inf)
        positions = np.argsort(-keys if largest else keys, axis, kind="stable").take(range(k), axis)
        return np.take_along_axis(x, positions, axis), positions

    x = sample((3, 50, 2), dtype)
    if dtype == "float32":
        x[x > 2.8] = np.nan
    check(lambda _, x: sw.top_k(x, k, axis, largest=largest), x, reference=plain)


def test_top_k_needs_that_many_elements():
    with pytest.raises(sw.GraphError, match="no 3 elements"):
        sw.top_k([1, 2], 3)
    x = sw.Graph().input("x", (None,))
    with pytest.raises(sw.StepFailed, match="no 3 elements"):
        evaluate(sw.top_k(x, 3), {x: [1, 2]})


@pytest.mark.parametrize("step", [None, 2, -1, -3])
def test_a_slice_takes_tensors_for_bounds(step):
    x = sample((2, 5))
    for start, stop in np.array([(1, 4), (4, 1), (-2, 9), (-9, -1), (9, -9), (0, 0)], "int32"):
        check(
            lambda _, x, a, b: [x[:, a:b:step], x[:, a::step], x[:1, :b:step], x[:, 1:b:step]],
            *(x, np.asarray(start), np.asarray(stop)),
        )


@pytest.mark.parametrize("dtype", DTYPES)
@pytest.mark.parametrize("shape", [(16, 16), (17, 50), (33, 16), (2, 3, 19, 18), (0, 16, 16), (16, 17, 18)])
def test_matrices_wider_than_a_vector_are_transposed(shape, dtype):
    x = sample(shape, dtype)
    (fed,), feeds = inputs((x,), varying=False)
    for actual, expected in zip(evaluate([fed.mT, fed.T], feeds), [x.swapaxes(-1, -2), x.T], strict=True):
        assert (actual.shape, actual.tobytes()) == (expected.shape, expected.tobytes())
