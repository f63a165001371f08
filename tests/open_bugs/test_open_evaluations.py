"""Open bugs of `sw.evaluate`."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from known_issues import expect_fixed, known_issue

import stepwise as sw


@known_issue("evaluation_under_a_new_name_takes_another_models_kind_of_id")
def test_another_models_text_ids_do_not_excuse_those_of_an_evaluation(tmp_path):
    def model(name, table, kind):
        users, path = np.arange(8), tmp_path / f"{name}-{kind.__name__}.parquet"
        pq.write_table(pa.table({"user": users.astype(kind), "label": users % 2}), path)
        columns = {"user": sw.data.hashed(10_000), "label": "float32"}
        batch = (data := sw.data.parquet(g := sw.Graph(), name, path, columns, 8)).batch()
        return data, {"logits": g.variable(table, 10_000)[batch["user"]], "labels": batch["label"]}

    def auc(kind):
        data, fetch = model(f"held_out_{kind.__name__}", "web_bias", kind)
        return sw.evaluate(session.compile(fetch), data, [sw.metrics.AUC()])["auc"]

    with sw.serial() as session:
        for name, kind in ("web", int), ("app", str):
            data, fetch = model(name, f"{name}_bias", kind)
            loss = sw.nn.sigmoid_cross_entropy(fetch["logits"], fetch["labels"]).mean()
            sw.fit(session.compile(updates=sw.optim.SGD(1).minimize(loss)), data, name=name)
        assert auc(int) == 1
        try:
            expect_fixed((found := auc(str)) == 1, f"the AUC is {found}")
        except sw.InvalidRequest as error:
            assert "'user'" in str(error)
