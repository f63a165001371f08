"""Corners in which a plausible wrong answer is easy to give."""

import numpy as np
import pytest
from oracle import FLOATS, assert_same, check, check_gradient, evaluate, inputs, sample

import stepwise as sw


@pytest.mark.parametrize("mask", [np.array([False, False, True]), [False, False, True], True])
def test_booleans_are_not_taken_for_row_ids(mask):
    table = sw.Graph().variable("table", (3,))
    for use in (table.gather, lambda x: table.scatter_assign(x, 0), lambda x: table.scatter_add(x, 1)):
        with pytest.raises(sw.GraphError, match="not booleans"):
            use(mask)


def test_the_gradient_goes_through_distinct_values():
    def by_value(x):
        values, inverse = sw.unique(x, return_inverse=True)
        return sw.sin(values)[inverse] + x

    check_gradient(by_value, sample((2, 3)))
    (x,), feeds = inputs((np.array([2.0, 5.0, 2.0]),), varying=True)
    assert evaluate(sw.grad(sw.square(sw.unique(x)).sum(), x), feeds).tolist() == [2, 10, 2]


@pytest.mark.parametrize("mode", ["sum", "mean"])
@pytest.mark.parametrize("row", [(), (2,), (2, 2)])
def test_bags_are_pooled_whatever_the_shape_of_a_row(row, mode):
    values, ids, weights = sample((5, *row)), np.array([[0, 1], [4, 3]]), sample((2, 2))
    table = sw.Graph().variable("table", values.shape, "float64", values)
    expected = np.einsum("ij,ij...->i...", weights, values[ids])
    if mode == "mean":
        expected /= weights.sum(axis=1).reshape(-1, *[1] * len(row))
    assert_same(evaluate(sw.nn.embedding_bag(table, ids, mode=mode, weights=weights)), expected)
    ragged = sw.nn.embedding_bag(table, ids.ravel(), [2, 2], mode=mode, weights=weights.ravel())
    assert_same(evaluate(ragged), expected)
    for misfit in [(0,), (ids, [1, 1])]:
        with pytest.raises(sw.GraphError, match="the ids need"):
            sw.nn.embedding_bag(table, *misfit, mode=mode)


@pytest.mark.parametrize(("varying", "error"), [(False, sw.GraphError), (True, sw.StepFailed)])
def test_einsum_compares_the_lengths_of_each_summed_axis(varying, error):
    tensors, feeds = inputs((sample((4, 2, 3)), sample((4, 3, 2))), varying)
    with pytest.raises(error, match="'i' differ in length"):
        evaluate(sw.einsum("bij,bij->b", *tensors), feeds)


def test_einsum_of_booleans_gives_booleans():
    check(lambda m, a, b: m.einsum("ij,jk", a, b), sample((3, 4), "bool"), sample((4, 2), "bool"))
    check(lambda m, a: m.einsum("ij->i", a), sample((3, 4), "bool"))


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize(("values", "ddof"), [([1.0, 3.0], 3), ([1.0, 3.0], 2), ([], 1)])
def test_a_variance_with_no_degrees_of_freedom_is_not_finite(values, ddof):
    check(lambda m, x: [m.var(x, ddof=ddof), m.std(x, ddof=ddof)], np.array(values))


@pytest.mark.parametrize("dtype", FLOATS)
def test_the_logarithms_of_powers_are_whole_numbers(dtype):
    kind = np.finfo(dtype)
    twos, tens = np.arange(kind.minexp - kind.nmant, kind.maxexp), np.arange(23)
    assert evaluate(sw.log2(np.ldexp(np.ones((), dtype), twos))).tolist() == twos.tolist()
    assert evaluate(sw.log10(np.array([10 ** int(n) for n in tens], dtype))).tolist() == tens.tolist()
    assert evaluate(sw.log10(10 ** tens[:19])).tolist() == tens[:19].tolist()
    check(lambda m, x: [m.log2(x), m.log10(x)], np.array([0, -0.0, -1, 0.3, np.inf, -np.inf, np.nan], dtype))
    check_gradient(lambda x: sw.log2(x) + sw.log10(x), sample((3,), low=0.5))


@pytest.mark.parametrize("delta", [1.0, 1e6, np.inf])
def test_the_gradient_of_huber_keeps_small_differences(delta):
    differences = np.array([0, 1e-8, -1e-5, 0.01, 1, -3], "float32")
    (x,), feeds = inputs([differences], False)
    loss = sw.nn.huber(x, np.zeros(6), delta)
    slope = sw.grad(loss.sum(), x)
    within = differences.clip(-delta, delta)
    expected = [within * (differences - within / 2), within, abs(differences) <= delta]
    np.testing.assert_allclose(evaluate([loss, slope, sw.grad(slope.sum(), x)], feeds), expected, rtol=1e-6)


def test_the_second_derivative_of_a_product_is_right_at_zeroes():
    rows = np.array([[2.0, 3, 5, 7], [0, 3, 5, 7], [0, 3, 0, 7], [0, 0, 0, 7]])
    check_gradient(lambda x: sw.grad(x.prod(1).sum(), x), rows)
    (x,), feeds = inputs([rows], False)
    third = sw.grad(sw.grad(sw.grad(x.prod(1).sum(), x)[:, 0].sum(), x)[:, 1].sum(), x)
    found = evaluate(third[:, 2], feeds)
    assert np.allclose(found[0], 7) and (np.isclose(found, 7) | np.isnan(found)).all()


def test_a_zero_beside_factors_that_overflow_gives_no_nan():
    (x,), feeds = inputs([np.array([1e30, 1e30, 0, 2], "float32")], False)
    assert evaluate(sw.grad(x.prod(), x), feeds).tolist() == [0, 0, np.inf, 0]


def test_a_streaming_auc_does_not_count_nan_as_zero():
    g = sw.Graph()
    auc, counts = sw.metrics.StreamingAUC(g, "auc"), g.input("counts", (), "bool")
    with sw.when(counts):
        update = auc.update([0, 1, 0, 1], [np.nan, 0.7, np.nan, 0.2])
    with sw.serial() as session:
        step = session.compile(updates=update)
        step.run({counts: False})
        with pytest.raises(sw.StepFailed, match="a probability is NaN"):
            step.run({counts: True})


def test_an_auc_does_not_count_a_nan_label_as_negative():
    labels, probabilities = [0, 1, np.nan, 1], [0.1, 0.9, 0.95, 0.8]
    assert np.isnan(sw.metrics.auc(labels, probabilities))
    update = sw.metrics.StreamingAUC(sw.Graph(), "auc").update(labels, probabilities)
    with sw.serial() as session, pytest.raises(sw.StepFailed, match="a label is not finite"):
        session.compile(updates=update).run()


@pytest.mark.parametrize(("dtype", "large"), [("float32", 1e20), ("float64", 1e200)])
def test_a_layer_norm_whose_variance_overflows_is_nan_and_not_zero(dtype, large):
    (x,), feeds = inputs([np.array([[-large, large], [-1e15, 1e15]], dtype)], False)
    np.testing.assert_allclose(evaluate(sw.nn.layer_norm(x), feeds), [[np.nan, np.nan], [-1, 1]], 1e-6)


@pytest.mark.parametrize(("dtype", "large"), [("float32", 1e17), ("float64", 1e130)])
def test_the_gradient_of_a_layer_norm_is_right_for_large_rows(dtype, large):
    (x,), feeds = inputs([np.array([1, 2, 4], dtype) * np.array([[1e3], [large]], dtype)], False)
    ordinary, found = evaluate(sw.grad(sw.nn.layer_norm(x)[:, 0].sum(), x), feeds)
    np.testing.assert_allclose(found * large, ordinary * 1e3, 1e-5)
