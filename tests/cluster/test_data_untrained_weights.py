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


def count_days(session, folder, day, init, name="logs", trained=("body", "table"), table=None, first=()):
    """Trains some of two weights, and scores with both. Gives how often each has had each day's file."""
    pq.write_table(
        pa.table({"day": [day] * 4, "row": range(4 * day, 4 * day + 4)}), folder / f"{day}.parquet"
    )
    g = sw.Graph(init=init)
    weights = {"body": g.variable("body", 3), "table": g.variable("table", 3, init=table or 0)}
    data = sw.data.parquet(g, name, folder, {"day": "int64"}, 2, only_new=True)
    for it in first:
        session.read(weights[it])
    updates = [weights[it].scatter_add(data.batch()["day"], 0.25) for it in trained]
    sw.fit(session.compile([weights["table"] + 0] if table else None, updates), data)
    times = session.compile(weights).run().value
    session.save()
    return {name: it.tolist() for name, it in times.items()}


def test_a_night_that_trains_only_a_new_weight_does_not_hand_on_its_sources_record(tmp_path):
    with sw.serial("monday") as monday, sw.serial("tuesday") as tuesday, sw.serial("next") as session:
        count_days(monday, tmp_path, 0, None)
        times = count_days(tuesday, tmp_path, 1, sw.init.warm("monday", new=["table"]), trained=["table"])
        assert times == {"body": [1, 0, 0], "table": [1, 1, 0]}
        with pytest.raises(sw.InvalidRequest, match="no whole record"):
            count_days(session, tmp_path, 2, sw.init.warm("tuesday"))


@pytest.mark.parametrize("first", [[], ["body"], ["table"]])
@pytest.mark.parametrize("trained", [["body"], ["body", "table"]])
@pytest.mark.parametrize("name", ["logs", "renamed"])
def test_a_weight_from_an_older_night_never_hides_the_models_record(tmp_path, name, trained, first):
    with sw.serial("monday") as monday, sw.serial("tuesday") as tuesday, sw.serial("next") as session:
        count_days(monday, tmp_path, 0, None)
        count_days(tuesday, tmp_path, 1, sw.init.warm("monday"))
        night = tmp_path, 2, sw.init.warm("tuesday"), name, trained, sw.init.from_checkpoint("monday"), first
        if name == "logs" and "table" not in trained:
            assert count_days(session, *night) == {"body": [1, 1, 1], "table": [1, 0, 0]}
        else:
            with pytest.raises(sw.InvalidRequest, match=r"another dataset's name|made apart"):
                count_days(session, *night)


def test_a_lone_weight_is_not_trained_again_on_its_sources_files_under_a_new_name(tmp_path):
    with sw.serial("monday") as monday, sw.serial("tuesday") as tuesday:
        count_days(monday, tmp_path, 0, None)
        with pytest.raises(sw.InvalidRequest, match="another dataset's name"):
            count_days(tuesday, tmp_path, 1, None, "renamed", table=sw.init.from_checkpoint("monday"))
