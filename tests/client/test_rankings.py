"""Recall and NDCG equal their definitions, in each form that a step can fetch."""

import itertools
import math

import numpy as np
import pytest

import stepwise as sw
from stepwise.metrics import AUC, NDCG, Recall


def by_definition(k, gains, scores):
    """One query's, as the mean over all the orders that its scores allow."""
    orders = [
        it for it in itertools.permutations(range(len(gains))) if (np.diff(scores[list(it)]) <= 0).all()
    ]

    def discounted(these):
        return sum(gain / math.log2(2 + place) for place, gain in enumerate(these[:k]))

    recall = np.mean([(gains[list(it[:k])] > 0).sum() for it in orders]) / (gains > 0).sum()
    return recall, np.mean([discounted(gains[list(it)]) for it in orders]) / discounted(np.sort(gains)[::-1])


@pytest.mark.parametrize("k", [1, 2, 5, 10**12])
def test_rows_and_lists_of_scores_with_ties(k):
    random = np.random.default_rng(k)
    gains = random.integers(0, 4, (40, 5)) * (random.random((40, 5)) < 0.3)
    scores, weights, sides = (
        random.integers(-2, 2, (40, 5)).astype("float32"),
        random.random(40),
        np.arange(40) % 2,
    )
    counted = np.flatnonzero(gains.any(axis=1))
    values = np.array([by_definition(k, gains[it], scores[it]) for it in counted])
    rows = {"labels": gains, "logits": scores, "weight": weights, "side": sides, "user": np.arange(40) * -7}
    order = random.permutation(200)
    lists = {name: (it.ravel() if it.ndim == 2 else it.repeat(5))[order] for name, it in rows.items()}
    assert len(counted) < 40
    for at, metric in enumerate([Recall, NDCG]):
        for fetched, form in (rows, {}), (lists, {"query": "user"}):
            assert metric(k, **form)(fetched) == pytest.approx(values[:, at].mean())
            own = [sides[counted] == it for it in (0, 1)]
            wanted = dict(enumerate(np.average(values[it, at], weights=weights[counted][it]) for it in own))
            assert metric(k, weights="weight", by="side", **form)(fetched) == pytest.approx(wanted)


def test_retrieved_ids_count_once_and_padding_not_at_all():
    big = 2**62 + 1
    retrieved = np.array([[5, big, big, 9], [big - 1, -1, -1, 7], [1, 2, 3, 4], [8, 6, 3, 1]])
    labels = np.array([[big, 9, big], [big, -1, 7], [-1, -1, -1], [6, 8, -1]])
    fetched, second = {"retrieved": retrieved, "labels": labels}, 1 / math.log2(3)
    assert Recall(3)(fetched) == pytest.approx((1 / 2 + 0 + 1) / 3)
    assert NDCG(3)(fetched) == pytest.approx((second / (1 + second) + 0 + 1) / 3)
    assert Recall(4)(fetched) == pytest.approx((1 + 1 / 2 + 1) / 3)
    assert Recall(2, padding=None)(fetched) == pytest.approx((1 / 2 + 1 / 3 + 0 + 2 / 3) / 4)
    assert Recall(2)(fetched | {"labels": np.array([big, 7, 2, 0])}) == 0.5
    assert math.isnan(NDCG(1)(fetched | {"labels": np.full(4, -1)}))


def test_an_evaluation_of_retrieval_agrees_with_one_of_all_the_scores(session):
    random, g = np.random.default_rng(0), sw.Graph()
    items = g.variable("items", (300, 8), init=(values := random.normal(size=(300, 8)).astype("float32")))
    queries, labels = g.input("queries", (None, 8)), g.input("labels", (None,), "int64")
    targets = [random.integers(0, 300, count) for count in (64, 64, 17)]
    batches = [{"queries": values[it] + random.normal(size=(len(it), 8)), "labels": it} for it in targets]
    scores, metrics = queries @ items.T, [Recall(10), NDCG(10)]
    steps = {"retrieved": sw.top_k(scores, 10)[1], "labels": labels}, {"logits": scores, "labels": labels}
    reports = [sw.evaluate(session.compile(it), batches, metrics) for it in steps]
    products = np.concatenate([it["queries"] for it in batches]) @ values.T
    ranks = (products > products[np.arange(145), np.concatenate(targets), None]).sum(axis=1)
    wanted = {"recall_at_10": (ranks < 10).mean(), "ndcg_at_10": ((ranks < 10) / np.log2(ranks + 2)).mean()}
    assert 0.1 < wanted["ndcg_at_10"] < wanted["recall_at_10"] < 0.9
    assert [(dict(it), it.examples) for it in reports] == [(pytest.approx(wanted), 145)] * 2


def test_fetches_of_any_shape_still_suit_an_auc(session):
    g = sw.Graph()
    step = session.compile({name: g.input(name, (None, None)) for name in ("labels", "logits")})
    batches = [{"labels": [[0, 1]], "logits": [[1, 2]]}, {"labels": [[1, 0, 0]], "logits": [[0, -1, 5]]}]
    report = sw.evaluate(step, batches, [AUC()])
    assert (report["auc"], report.examples) == (pytest.approx(3 / 6), 5)
    with pytest.raises(ValueError, match="as wide in every batch"):
        sw.evaluate(step, batches, [NDCG(2)])


@pytest.mark.parametrize(
    ("metric", "fetched", "why"),
    [
        (Recall(3), {"retrieved": [[1, 2]], "labels": [1]}, "needs 3 ids for each query"),
        (Recall(1), {"retrieved": [[1.0]], "labels": [1]}, "integer ids"),
        (Recall(1), {"logits": [[1.0, 2.0]], "labels": [2]}, "labels from 0 to 1"),
        (Recall(1), {"logits": [[1.0, 2.0]], "labels": [1.0]}, "an integer for each"),
        (NDCG(1), {"logits": [[1.0, math.nan]], "labels": [[0, 1]]}, "not NaN"),
        (NDCG(1), {"logits": [[1.0, 2.0]], "labels": [[-1, 1]]}, "gains of 0 or more"),
        (NDCG(1), {"logits": [1.0, 2.0], "labels": [0, 1]}, "query="),
        (
            NDCG(1, query="q", by="b"),
            {"logits": [1, 2], "labels": [0, 1], "q": [3, 3], "b": [0, 1]},
            "one 'b'",
        ),
    ],
)
def test_what_has_no_meaning_is_refused(metric, fetched, why):
    with pytest.raises(ValueError, match=why):
        metric({name: np.array(it) for name, it in fetched.items()})


@pytest.mark.parametrize("kind", [Recall, NDCG])
@pytest.mark.parametrize("padding", [0, 2])
def test_a_query_whose_label_is_padding_is_left_out_of_rows_of_logits(kind, padding):
    logits, labels = np.array([[0.0, 3, 2, 1], [0, 1, 2, 3]]), np.array([1, padding])
    assert kind(1, padding=padding)({"logits": logits, "labels": labels}) == 1
