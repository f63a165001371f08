"""Layers, clipping, decay, schedules, AUC and DLPack, against formulas in NumPy."""

import numpy as np
import pytest
from oracle import check, check_gradient, evaluate, sample

import stepwise as sw


def plain_attention(q, k, v, allowed):
    shares = np.exp(q @ k.swapaxes(-1, -2) / np.sqrt(q.shape[-1])) * allowed
    return shares / np.maximum(shares.sum(-1, keepdims=True), 1e-300) @ v


def test_attention_with_masks():
    arrays, mask = [sample((2, 3, 4), seed=seed) for seed in range(3)], np.array([False, True, True])
    attend = lambda *qkv: sw.nn.attention(*qkv, mask, causal=True)  # noqa: E731
    check(
        lambda _, *qkv: attend(*qkv), *arrays, reference=lambda *qkv: plain_attention(*qkv, np.tri(3) * mask)
    )
    check_gradient(attend, *arrays)


def test_layers_compute_their_formulas():
    g, x = sw.Graph(), sample((2, 5, 6))
    heads = sw.nn.MultiHeadAttention(g, "heads", 6, 2, dtype="float64")
    y = sw.nn.LayerNorm(g, "norm", 6, dtype="float64")(heads(g.input("x", (None, None, 6), "float64")))
    y, *weights = evaluate([y, *(v for v in heads.variables if v.ndim == 2)], {"x": x})
    q, k, v = ((x @ w).reshape(2, 5, 2, 3).swapaxes(1, 2) for w in weights[:3])
    mixed = plain_attention(q, k, v, 1).swapaxes(1, 2).reshape(x.shape) @ weights[3]
    np.testing.assert_allclose(
        y, (mixed - mixed.mean(-1, keepdims=True)) / np.sqrt(mixed.var(-1, keepdims=True) + 1e-5)
    )


def test_embedding_bags_pool_and_keep_their_gradient_sparse():
    g = sw.Graph()
    bags = sw.nn.EmbeddingBag(g, "bags", 4, 1, mode="mean", shards=2, init=[[1], [2], [4], [8]])
    ragged = bags(g.input("ids", (None,), "int64"), g.input("lengths", (None,), "int64"))
    weighted = sw.nn.embedding_bag(bags.weight, np.array([[0, 3]]), weights=[[2, 0.5]])
    gradient = sw.grad(ragged.sum(), bags.weight)
    fetched = evaluate(
        [ragged, bags([[1, 2]]), weighted, gradient.ids, gradient.values],
        {"ids": [0, 3, 3], "lengths": [2, 0, 1]},
    )
    assert [x.ravel().tolist() for x in fetched] == [[4.5, 0, 8], [3], [6], [0, 3], [0.5, 1.5]]


@pytest.mark.parametrize("parts", [1, 2])
def test_a_weighted_mean_divides_by_the_total_weight(parts):
    table = sw.Graph().variable("table", (4, 1), init=[[1], [2], [4], [8]], shards=2)
    weights = table.graph.constant([3, 1, 5, 2, -2], "float32")
    options = {"mode": "mean", "parts": parts}
    ragged = sw.nn.embedding_bag(table, [1, 2, 0, 0, 3], [2, 1, 0, 2], weights=weights, **options)
    even = sw.nn.embedding_bag(table, np.array([[0, 3], [1, 2]]), weights=[0.75, 0.25], **options)
    fetched = evaluate([ragged, even, sw.grad(ragged.sum(), weights)], {})
    assert [x.ravel().tolist() for x in fetched] == [[2.5, 1, 0, 0], [2.75, 2.5], [-0.125, 0.375, 0, 0, 0]]


def test_dropout_differs_by_step_call_and_replica_and_by_nothing_else():
    g = sw.Graph()
    drop, x = (
        sw.nn.Dropout(g, "drop", 0.25, g.input("step", (), "int64")),
        g.constant(np.full((2, 4000), 3.0)),
    )
    fetch = [sw.replicate(drop, 2)(x), sw.replicate(drop, 2)(x)]
    (a, b), (again, _), (later, _) = (evaluate(fetch, {"step": step}) for step in (0, 0, 1))
    assert set(a.ravel()) == {0, 4} and abs(a.mean() - 3) < 0.1 and (a == again).all()
    assert (a != b).any() and (a != later).any() and (a[0] != a[1]).any() and drop(x, training=False) is x


@pytest.mark.parametrize(("max_norm", "scale"), [(26, 1), (6.5, 0.5)])
def test_clipping_counts_each_sparse_row_once(max_norm, scale):
    g = sw.Graph()
    table, w = g.variable("table", (5,), shards=2), g.variable("w", (), "float64")
    loss = (table[[1, 4, 1]] * [1, 4, 2]).sum() + 12 * w
    assert evaluate(sw.optim.global_norm(sw.grad(loss, {"table": table, "w": w}))) == 13
    with sw.serial() as session:
        session.compile(updates=sw.optim.SGD(1).minimize(loss, clip_norm=max_norm)).run()
        assert (
            session.read(table).tolist() == [0, -3 * scale, 0, 0, -4 * scale]
            and session.read(w) == -12 * scale
        )


@pytest.mark.parametrize(
    ("sparse", "dense", "size", "max_norm"),
    [
        ("float32", "float32", 1e20, 6.5),
        ("float32", "float32", 1e20, 1e30),
        ("float32", "float32", 2.8e37, 1e-9),
        ("float32", "float64", 1e20, 6.5),
        ("float64", "float64", 1e200, 6.5),
    ],
)
def test_gradients_whose_squares_overflow_are_clipped_like_any(sparse, dense, size, max_norm):
    g = sw.Graph()
    table, w = g.variable("table", (2,), sparse, shards=2), g.variable("w", (), dense)
    loss = (table[[0, 1, 0]] * np.array([size, 4 * size, 2 * size], sparse)).sum() + 12 * size * w
    norm = evaluate(sw.optim.global_norm(sw.grad(loss, [table, w])))
    np.testing.assert_allclose(norm, 13 * size if 13 * size <= float(np.finfo(dense).max) else np.inf, 1e-6)
    with sw.serial() as session:
        session.compile(updates=sw.optim.SGD(1).minimize(loss, clip_norm=max_norm)).run()
        found = [*session.read(table), session.read(w)]
    np.testing.assert_allclose(found, np.array([-3, -4, -12]) * min(size, max_norm / 13), 1e-6)


@pytest.mark.parametrize("size", [0, 1, 1e20])
def test_an_infinite_max_norm_clips_nothing(size):
    gradient = np.array([3 * size, 4 * size], "float32")
    (clipped,) = evaluate(sw.optim.clip_by_global_norm([sw.asarray(gradient)], np.inf))
    np.testing.assert_array_equal(clipped, gradient, strict=True)


@pytest.mark.parametrize(
    ("dtype", "size", "max_norm"),
    [
        ("float32", 1e-25, 1),
        ("float32", 1e-25, 1e-30),
        ("float32", 1e18, 1e-30),
        ("float32", 0, 0),
        ("float64", 1e-200, 1e-210),
        ("float64", 1e300, 1e-200),
        ("int32", 50_000, 1),
    ],
)
def test_neither_the_squares_nor_the_scale_underflow_or_wrap_around(dtype, size, max_norm):
    gradients = [sw.asarray(np.array([3 * size, 4 * size], dtype))]
    norm, clipped = evaluate(
        [sw.optim.global_norm(gradients), *sw.optim.clip_by_global_norm(gradients, max_norm)]
    )
    np.testing.assert_allclose(norm, 5 * size, 1e-6)
    np.testing.assert_allclose(clipped, np.array([3, 4]) * min(size, max_norm / 5), 1e-6)


def test_gradients_that_are_given_as_integers_are_not_clipped_to_zero():
    np.testing.assert_allclose(evaluate(sw.optim.clip_by_global_norm([sw.asarray([3, 4])], 1)), [[0.6, 0.8]])


@pytest.mark.parametrize("dtype", ["float32", "float64"])
def test_the_norm_and_the_clipped_gradients_have_gradients(dtype):
    x = sw.Graph().input("x", (2,), dtype)
    norm, (clipped,) = sw.optim.global_norm([x]), sw.optim.clip_by_global_norm([x], 1)
    assert norm.dtype == clipped.dtype == dtype
    found = evaluate([sw.grad(norm, x), sw.grad(clipped[0], x)], {"x": np.array([3, 4], dtype)})
    np.testing.assert_allclose(found, [[0.6, 0.8], [0.128, -0.096]], 1e-6)


@pytest.mark.parametrize(
    ("optimizer", "after_two_steps"),
    [
        (sw.optim.SGD(0.5, weight_decay=0.5), 1.375),  # 4 - (1 + 2) / 2 = 2.5, and then 2.5 - (1 + 1.25) / 2
        (sw.optim.SGD(1, 0.5, nesterov=True), 0.75),  # Velocities of 1 and 1.5 give steps of 1.5 and 1.75.
        (sw.optim.AdamW(0.5, weight_decay=0.5), 1.375),  # Each step keeps three quarters, and takes off 0.5.
    ],
)
def test_decay_and_momentum_touch_only_the_rows_used(optimizer, after_two_steps):
    table = sw.Graph().variable("table", (2,), init=4)
    with sw.serial() as session:
        sw.fit(session.compile(updates=optimizer.minimize(table[1])), 2, progress=False)
        np.testing.assert_allclose(session.read(table), [4, after_two_steps], rtol=1e-5)


@pytest.mark.parametrize(
    ("schedule", "rates"),
    [
        (lambda step: sw.schedules.warmup(step, 4), [0.25, 0.75, 1, 1]),
        (lambda step: sw.schedules.linear(step, 3, 4, end=1), [3, 2, 1, 1]),
        (lambda step: sw.schedules.cosine(step, 3, 6, end=1), [3, 2.5, 1.5, 1]),
        (lambda step: sw.schedules.exponential(step, 8, 0.25, 4), [8, 4, 2, 0.5]),
        (lambda step: sw.schedules.exponential(step, 8, 0.25, 4, staircase=True), [8, 8, 2, 0.5]),
        (lambda step: sw.schedules.inverse_sqrt(step, 3, 3), [1, 3, 3 * 0.6**0.5, 3**0.5]),
        (lambda step: sw.schedules.piecewise(step, [2, 5], [3, 2, 1]), [3, 2, 2, 1]),
    ],
)
def test_schedules(schedule, rates):
    rate = schedule(sw.Graph().input("step", (), "int64"))
    np.testing.assert_allclose([evaluate(rate, {"step": step}) for step in (0, 2, 4, 8)], rates)


def test_auc_counts_pairs_and_ties():
    random = np.random.default_rng(0)
    labels = random.integers(0, 2, 300)
    scores = (random.integers(0, 12, 300) + 3 * labels) / 16
    gaps = scores[labels == 1][:, None] - scores[labels == 0]
    expected = (gaps > 0).mean() + (gaps == 0).mean() / 2
    assert sw.metrics.auc(labels, scores) == pytest.approx(expected)
    assert np.isnan([sw.metrics.auc([1, 1], [0.2, 0.3]), sw.metrics.auc([0, 1], [0.2, np.nan])]).all()
    g = sw.Graph()
    stream, y, p = sw.metrics.StreamingAUC(g, "auc"), g.input("y", (None,)), g.input("p", (None,))
    with sw.serial() as session:
        count = session.compile(updates=sw.replicate(stream.update, 3)(y, p))
        for half in (slice(100), slice(100, None)):
            count.run({y: labels[half], p: scores[half]})
        assert session.compile(stream.result()).run().value == pytest.approx(expected)


@pytest.mark.parametrize("spread", [0.02, 1, 6])
@pytest.mark.parametrize("logit", [-60, -20, -9.7, -3, 0, 8])
def test_a_streaming_auc_is_within_a_thousandth_at_any_base_rate(logit, spread):
    random = np.random.default_rng(0)
    labels = random.integers(0, 2, 20_000)
    scores = (1 / (1 + np.exp(-logit - spread * (random.normal(size=len(labels)) + labels)))).astype(
        "float32"
    )
    scores[:4] = 0, 1, 0, 1
    stream = sw.metrics.StreamingAUC(sw.Graph(), "auc")
    with sw.serial() as session:
        session.compile(updates=stream.update(labels, scores)).run()
        counted = session.compile(stream.result()).run().value
    assert counted == pytest.approx(sw.metrics.auc(labels, scores), abs=1e-3)


@pytest.mark.parametrize("spread", [0, 1e-5, 1e-4, 3e-4, 1e-3, 3e-3, 1e-2])
@pytest.mark.parametrize("logit", [-20, -9.7, 0])
@pytest.mark.parametrize("shape", ["normal", "exponential"])
def test_a_streaming_auc_of_nearly_equal_scores_is_right_or_nan(shape, logit, spread):
    random = np.random.default_rng(0)
    labels = random.integers(0, 2, 20_000)
    logits = logit + spread * (getattr(random, shape)(size=len(labels)) + labels)
    scores, stream = (1 / (1 + np.exp(-logits))).astype("float32"), sw.metrics.StreamingAUC(sw.Graph(), "auc")
    with sw.serial() as session:
        session.compile(updates=stream.update(labels, scores)).run()
        counted = session.compile(stream.result()).run().value
    is_right = counted == pytest.approx(sw.metrics.auc(labels, scores), abs=1e-3)
    assert is_right or (np.isnan(counted) and 0 < spread < 3e-3)


class Foreign:
    """An array that speaks nothing but DLPack."""

    def __init__(self, array):
        self.__dlpack__, self.__dlpack_device__ = array.__dlpack__, array.__dlpack_device__


def test_arrays_come_in_and_go_out_by_dlpack():
    g, array = sw.Graph(), sample((3, 2), "float32").T
    y = g.input("x", (2, 3)) + Foreign(array) + g.variable("v", (2, 3), init=Foreign(array))
    np.testing.assert_array_equal(
        np.from_dlpack(Foreign(evaluate(y, {"x": Foreign(array)}))), array + array + array
    )
    with pytest.raises(sw.StepFailed, match="input 'x'"):
        evaluate(y, {"x": Foreign(np.zeros((2, 3), "datetime64[s]"))})


@pytest.mark.parametrize("loss", [sw.nn.softmax_cross_entropy, sw.nn.squared_error, sw.nn.huber])
def test_a_column_of_labels_is_not_stretched_across_the_classes(loss):
    g = sw.Graph()
    with pytest.raises(sw.GraphError, match="differ"):
        loss(g.input("logits", (None, 3)), g.input("labels", (None, 1), "int64"))


def test_a_streaming_auc_refuses_logits():
    update = sw.metrics.StreamingAUC(sw.Graph(), "auc").update([0, 1], [2.0, 5.0])
    with sw.serial() as session, pytest.raises(sw.StepFailed, match="over 1"):
        session.compile(updates=update).run()


def test_the_norm_of_integers_does_not_wrap_around():
    assert evaluate(sw.norm(np.array([3 << 20, 4 << 20], "int32"))) == 5 << 20
