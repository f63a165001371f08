"""A step that uses its dataset's position is evaluated with that of each batch."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import stepwise as sw
from stepwise.metrics import LogLoss


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with sw.local(1, 2, read_roots=tmp_path_factory.getbasetemp()) as cluster:
        yield cluster


def noise(counter):
    return sw.random.normal((4,), seed=1, counter=counter)


USES = {
    "a counter": lambda data: noise(data.position),
    "a schedule": lambda data: data.position.astype("float32") / 10,
    "a branch": lambda data: sw.cond(
        data.batch()["x"][0] >= 0, lambda: noise(data.position), lambda: noise(0)
    ),
    "a loop": lambda data: sw.while_loop(
        lambda it: it[0] < data.position, lambda it: (it[0] + 1, it[1] + 0.1), (0, 0.0)
    )[1],
    "replicas": lambda data: sw.replicate(lambda x: x + noise(data.position)[:2], 2)(data.batch()["x"]),
}


@pytest.mark.parametrize("use", USES)
def test_it_measures_what_plain_steps_fetch(session, tmp_path, use):
    pq.write_table(pa.table({"x": np.arange(40.0, dtype="float32") / 40}), tmp_path / "0.parquet")
    data = sw.data.parquet(
        g := sw.Graph(), use.replace(" ", "_"), tmp_path, {"x": "float32"}, 4, drop_remainder=True
    )
    x = data.batch()["x"]
    fetch = {"logits": g.variable("w", (), init=1.0) * x + USES[use](data), "labels": x > 0.5}
    step = session.compile(fetch)
    reports = [sw.evaluate(step, data, [LogLoss()])]
    results = [step.run() for _ in range(data.steps)]
    reports.append(sw.evaluate(step, data, [LogLoss()], checkpoint=session.save()))
    plain = LogLoss()({name: np.concatenate([it[name] for it in results]) for name in fetch})
    assert [it["log_loss"] for it in reports] == [plain, plain]
