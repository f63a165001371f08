"""Open bugs of growth and of `StreamingAUC`."""

import numpy as np
from known_issues import expect_fixed, known_issue

import stepwise as sw


@known_issue("grown_table_with_a_padding_row_refuses_its_new_remainder")
def test_a_table_with_a_padding_row_takes_the_remainder_that_it_has_grown_to():
    def rows(count):
        g = sw.Graph()
        table = g.variable("t", (1 + count, 4), init=sw.init.normal(std=1))
        found = table[1 + g.input("ids", (None,), "int64") % count]
        return session.compile(found).run({"ids": [5, 1700, 99999]}).value.tolist()

    with sw.local(1, 1) as cluster, cluster.session("w") as session:
        before = rows(1000)
        session.grow("t", 2, reserve=1)
        try:
            after, refusal = rows(2000), None
        except sw.GraphError as error:
            session.drop("t/hashed")
            after, refusal = rows(2000), str(error)
    assert after == before
    expect_fixed(refusal is None, refusal)


def test_a_streaming_auc_of_a_narrow_cluster_with_outliers_is_close_or_nan():
    random, count = np.random.default_rng(0), 200_000
    signal = random.normal(size=count) * np.where(random.random(count) < 0.02, 100, 1)
    labels = random.random(count) < 1 / (1 + np.exp(-0.02 * signal))
    scores = (1 / (1 + np.exp(2 - 3e-6 * signal))).astype("float32")
    metric = sw.metrics.StreamingAUC(g := sw.Graph(), "auc")
    with sw.serial() as session:
        step = session.compile(updates=metric.update(g.input("labels", (None,)), g.input("scores", (None,))))
        step.run({"labels": labels, "scores": scores})
        error = abs(session.compile(metric.result()).run().value - sw.metrics.auc(labels, scores))
    assert np.isnan(error) or error <= 0.001, f"it is off by {error}"
