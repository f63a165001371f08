"""`StreamingAUC` is within 0.001 or NaN, however the scores lie within a bin."""

import numpy as np
from known_issues import expect_fixed, known_issue

import stepwise as sw


@known_issue("streaming_auc_is_off_for_skewed_scores_in_one_bin")
def test_a_streaming_auc_of_skewed_scores_in_one_bin_is_close_or_nan():
    metric, errors = sw.metrics.StreamingAUC(g := sw.Graph(), "auc"), []
    with sw.serial() as session:
        count = session.compile(updates=metric.update(g.input("labels", (None,)), g.input("scores", (None,))))
        result, reset = session.compile(metric.result()), session.compile(updates=metric.reset())
        for random in map(np.random.default_rng, range(8)):
            scores = (1 / (1 + np.exp(2 - 1e-6 * random.lognormal(size=50_000)))).astype("float32")
            labels = random.random(50_000) < 0.5
            reset.run()
            count.run({"labels": labels, "scores": scores})
            errors.append(abs(result.run().value - sw.metrics.auc(labels, scores)))
    expect_fixed(not any(it > 0.001 for it in errors), f"it is off by {errors}")
