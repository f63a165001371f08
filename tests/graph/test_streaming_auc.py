"""`StreamingAUC` is close to the exact AUC, however its scores lie within its bins."""

import numpy as np
import pytest

import stepwise as sw


def tied(share):
    def make(random):
        logits = -2 + random.normal(scale=0.5, size=30_000) * (random.random(30_000) < 1 - share)
        return logits, 1 / (1 + np.exp(-logits))

    return make


def narrow_with_outliers(random):
    signal = random.normal(size=200_000) * np.where(random.random(200_000) < 0.02, 100, 1)
    return -2 + 3e-6 * signal, 1 / (1 + np.exp(-0.02 * signal))


def a_few_scores(random):
    logits = random.choice(random.normal(size=12), 30_000)
    return logits, 1 / (1 + np.exp(-logits))


def balanced_means(random):
    """The classes have one mean score, though the positives are mostly lower."""
    labels = random.random(30_000) < 0.5
    return -2 + 1e-6 * np.where(labels, np.where(random.random(30_000) < 0.1, 9, -1), 0), labels


CASES = {
    "half tied": tied(0.5),
    "mostly tied": tied(0.9),
    "narrow with outliers": narrow_with_outliers,
    "skewed in one bin": lambda random: (-2 + 1e-6 * random.lognormal(size=50_000), 0.5),
    "a few scores": a_few_scores,
    "balanced means": balanced_means,
}


def counter(session):
    metric = sw.metrics.StreamingAUC(g := sw.Graph(), "auc")
    count = session.compile(updates=metric.update(g.input("labels", (None,)), g.input("scores", (None,))))
    return metric, lambda labels, scores: count.run({"labels": labels, "scores": scores})


@pytest.mark.parametrize("name", CASES)
def test_it_is_close_and_not_nan(name):
    with sw.serial() as session:
        metric, count = counter(session)
        result, reset = session.compile(metric.result()), session.compile(updates=metric.reset())
        for random in map(np.random.default_rng, range(12)):
            logits, chances = CASES[name](random)
            scores, labels = (
                (1 / (1 + np.exp(-logits))).astype("float32"),
                random.random(len(logits)) < chances,
            )
            reset.run()
            count(labels, scores)
            assert abs(result.run().value - sw.metrics.auc(labels, scores)) < 0.0003


@pytest.mark.parametrize("spread", [1, 1e-5])
def test_counts_from_before_the_finer_ones_are_right_or_nan(spread):
    random = np.random.default_rng(0)
    labels = random.random(20_000) < 0.5
    scores = (1 / (1 + np.exp(2 - spread * (random.normal(size=20_000) + labels)))).astype("float32")
    with sw.serial() as session:
        metric, count = counter(session)
        count(labels[:15_000], scores[:15_000])
        for name in "auc/by_first_digit", "auc/by_second_digit":
            session.write(name, 0)
        count(labels[15_000:], scores[15_000:])
        error = abs(session.compile(metric.result()).run().value - sw.metrics.auc(labels, scores))
    assert error < 0.001 if spread == 1 else np.isnan(error)
