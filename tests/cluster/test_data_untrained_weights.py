"""Weights that a dataset does not train leave its record of files alone."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import stepwise as sw


def night(cluster, folder, day, extra):
    """How many batches it trains on."""
    pq.write_table(pa.table({"id": np.arange(100) + 100 * day}), folder / f"{day}.parquet")
    last = f"night-{day - 1}"
    g = sw.Graph(init=sw.init.warm(last) if day else None)
    data = sw.data.parquet(g, "clicks", folder, {"id": "int64"}, 10, only_new=True)
    seen = g.variable("seen", 300)
    fetch = ids = data.batch()["id"]
    if extra == "pretrained":
        fetch = g.variable("text", 300, init=sw.init.from_checkpoint("encoder"))[ids]
    with cluster.session(f"night-{day}") as session:
        report = sw.fit(session.compile(fetch, seen.scatter_add(ids, 1)), data)
        if extra == "champion" and day:
            session.read(sw.Graph().variable("champion", 300, init=sw.init.from_checkpoint(last, "seen")))
            session.drop("champion")
            session.save()
    return report.steps


@pytest.mark.parametrize("extra", [None, "pretrained", "champion"])
def test_a_weight_that_is_never_trained_leaves_the_record_whole(tmp_path, extra):
    with sw.local(1, 1, read_roots=tmp_path) as cluster:
        with cluster.session("encoder") as encoder:
            encoder.write(sw.Graph().variable("text", 300), 1.0)
            encoder.save()
        for day in range(3):
            assert night(cluster, tmp_path, day, extra) == 10
