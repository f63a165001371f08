"""`sw.predict`: each row once, from one set of weights, and never a partial result that reads as whole."""

import io
import re
import shutil
import threading
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from scripted_bucket import ScriptedBucket
from waiting import eventually

import stepwise as sw
from stepwise._evaluate import filing
from stepwise._evaluate import predict as predicting
from stepwise._graph.tensor import emit_all
from stepwise._ops.base import spec

ROWS = 5003


@pytest.fixture(autouse=True)
def small_files(monkeypatch, tmp_path):
    monkeypatch.setattr(predicting, "FILE_BATCHES", 5)
    pq.write_table(pa.table({"row": np.arange(ROWS)}), tmp_path / "rows.parquet")


@pytest.fixture(params=["serial", "cluster"])
def session(request, tmp_path):
    if request.param == "serial":
        yield sw.serial(tmp_path.name)
        return
    with local(tmp_path) as cluster, cluster.session("scores") as session:
        yield session


def local(folder, **options):
    return sw.local(2, 4, machines=4, **{"read_roots": folder, "write_roots": folder / "out"} | options)


class Model:
    """A row's score is its number, plus how often the model has been trained."""

    def __init__(self, session, folder, more=lambda rows, scores: {}, **options):
        g, self.folder = sw.Graph(), folder / "out" / "scores"
        table = g.variable("table", ROWS, "float64", init=np.arange(ROWS), shards=2)
        self.data = sw.data.parquet(g, "rows", folder / "rows.parquet", {"row": "int64"}, 100, **options)
        rows, scores = sw.replicate(lambda: (row := self.data.batch()["row"], table[row]), 4)()
        self.step = session.compile({"row": rows, "score": scores} | more(rows, scores))
        self.train = session.compile(updates=table.add(1))

    def predict(self, **options):
        return sw.predict(self.step, self.data, **{"to": self.folder} | options)

    def assert_whole(self, trainings):
        table = pq.read_table(self.folder).sort_by("row")
        assert table["row"].to_pylist() == list(range(ROWS))
        assert table["score"].to_pylist() == list(range(trainings, ROWS + trainings))
        assert all(it.name == "_SUCCESS" or it.name.startswith("part-") for it in self.folder.iterdir())
        return table


def after_batches(monkeypatch, actions):
    """Calls each action when so many answers have come. Gives a list of the batches that have been scored."""
    note, scored, answers = filing.Filing.note, [], iter(range(10**9))

    def noting(self, order, *answer):
        scored.extend([order.batch] * (order.batch >= 0))
        actions.pop(next(answers), int)()
        return note(self, order, *answer)

    monkeypatch.setattr(filing.Filing, "note", noting)
    return scored


def test_each_type_and_shape_is_written_and_the_workspace_is_left_as_it_was(session, tmp_path, monkeypatch):
    def more(rows, scores):
        wide = scores[:, None] * np.array([1, -1, 0.5])
        halves, flags = (rows % 8).astype("bfloat16"), rows % 3 == 0
        return {"wide": wide.astype("float32"), "none": wide[:, :0], "half": halves, "é.1": flags}

    model, scored = Model(session, tmp_path, more, seed=3, window=64), after_batches(monkeypatch, {})
    model.train.run()
    found = model.predict()
    table = model.assert_whole(1).to_pydict()
    assert (found.rows, len(found.files), scored) == (ROWS, 11, list(range(51)))
    assert table["wide"][6] == [7, -7, 3.5] and table["none"][6] == []
    assert table["half"][13] == 5 and table["é.1"][:4] == [True, False, False, True]
    assert session.read("rows/position") == 0 and not any(it.names for it in session.checkpoints())
    again = sw.data.parquet(sw.Graph(), "again", model.folder, {"wide": sw.data.vector(3, "float32")}, 10)
    assert again.rows == ROWS


def test_training_meanwhile_changes_no_row(session, tmp_path, monkeypatch):
    model = Model(session, tmp_path)
    scored = after_batches(monkeypatch, {22: model.train.run, 60: model.train.run})
    model.predict(in_flight=4)
    model.assert_whole(0)
    assert len(scored) > 51 and session.read("table")[0] >= 1


def test_nor_does_a_write_that_a_restore_has_undone(session, tmp_path, monkeypatch):
    model, start = Model(session, tmp_path), session.save(keep="start")

    def undo():
        session.restore(start)

    after_batches(monkeypatch, {10: model.train.run, 12: undo})
    model.predict(in_flight=1)
    model.assert_whole(0)


def test_an_interrupted_one_is_unreadable_and_goes_on_with_its_own_weights(session, tmp_path, monkeypatch):
    def crash():
        raise KeyboardInterrupt

    model = Model(session, tmp_path)
    scored = after_batches(monkeypatch, {45: crash})
    with pytest.raises(KeyboardInterrupt):
        model.predict(in_flight=2)
    with pytest.raises(pa.ArrowInvalid, match="UNFINISHED"):
        pq.read_table(model.folder)
    with pytest.raises(sw.GraphError, match="UNFINISHED"):
        sw.data.parquet(sw.Graph(), "again", model.folder, {"row": "int64"}, 10)
    with pytest.raises(sw.InvalidRequest, match="another prediction"):
        Model(session, tmp_path, lambda rows, _: {"more": rows}).predict()
    model.train.run()
    scored.clear()
    Model(session, tmp_path).predict()
    model.assert_whole(0)
    assert 0 not in scored


def test_a_finished_one_is_given_again_only_while_the_weights_are_the_same(session, tmp_path):
    model = Model(session, tmp_path)
    first = model.predict()
    assert model.predict() == first
    model.train.run()
    with pytest.raises(sw.InvalidRequest, match="earlier weights"):
        model.predict()
    model.folder = tmp_path / "out" / "old"
    model.predict(checkpoint=first.checkpoint)
    model.assert_whole(0)


def test_nor_is_it_given_for_other_names_of_the_columns(tmp_path):
    session = sw.serial()
    Model(session, tmp_path, lambda rows, scores: {"a": rows, "b": -scores}).predict()
    for names in "ba", "ac":
        with pytest.raises(sw.InvalidRequest, match="another prediction"):
            Model(session, tmp_path, lambda *it: dict(zip(names, [it[0], -it[1]], strict=True))).predict()  # noqa: B023


@pytest.mark.parametrize("victim", ["writer", "holder", "leader"])
def test_a_machine_that_is_lost_costs_no_row_and_repeats_none(tmp_path, monkeypatch, victim):
    with local(tmp_path, masters=3) as cluster, cluster.session("scores") as session:
        model = Model(session, tmp_path)
        model.train.run()
        kind = "compute" if victim == "writer" else "parameter"
        names = [cluster.leader().name] if victim == "leader" else {it.machine for it in cluster.nodes(kind)}
        scored = after_batches(monkeypatch, {17: lambda: [cluster.restart(it) for it in names]})
        model.predict(in_flight=2)
        model.assert_whole(1)
        assert victim != "writer" or scored.count(15) > 1


def test_two_programs_may_fill_one_folder(tmp_path):
    def predict():
        with cluster.session("scores") as session:
            try:
                outcomes.append(Model(session, tmp_path).predict().rows)
            except (sw.StepFailed, sw.InvalidRequest) as error:
                outcomes.append(error)

    with local(tmp_path) as cluster:
        outcomes, threads = [], [threading.Thread(target=predict) for _ in range(2)]
        model = Model(cluster.session("scores"), tmp_path)
        [it.start() for it in threads]
        [it.join() for it in threads]
        model.assert_whole(0)
        assert len(outcomes) == 2 and ROWS in outcomes


def test_it_writes_to_a_bucket(tmp_path):
    with ScriptedBucket() as bucket, local(tmp_path, write_roots=bucket.url("out")) as cluster:
        Model(cluster.session("scores"), tmp_path).predict(to=bucket.url("out/scores"))
        files = bucket.under("out/scores/")
        assert files.pop("out/scores/_SUCCESS") and len(files) == 11
        rows = np.concatenate([pq.read_table(io.BytesIO(it))["score"] for it in files.values()])
        assert sorted(rows) == list(range(ROWS))


def test_workers_write_only_under_a_write_root(tmp_path):
    (tmp_path / "out").mkdir()
    (tmp_path / "other").mkdir()
    (tmp_path / "out" / "link").symlink_to(tmp_path / "other")
    with local(tmp_path) as cluster:
        model = Model(cluster.session("scores"), tmp_path)
        for place in [tmp_path / "read", tmp_path / "out" / "link"]:
            with pytest.raises(sw.StepFailed, match="--write-root"):
                model.predict(to=place)
            assert [it.name for it in place.iterdir()] == ["UNFINISHED.parquet"]


def test_nothing_is_written_once_the_marker_has_gone(session, tmp_path, monkeypatch):
    model = Model(session, tmp_path)
    after_batches(monkeypatch, {0: (model.folder / "UNFINISHED.parquet").unlink})
    with pytest.raises(sw.StepFailed, match="is missing"):
        model.predict()
    assert not any(model.folder.iterdir())


def test_what_cannot_be_written_is_refused(tmp_path):
    with pytest.raises(sw.GraphError, match="'mean' needs a value or a row for each example"):
        Model(sw.serial(), tmp_path, lambda _, scores: {"mean": scores.mean()}).predict()
    with pytest.raises(sw.GraphError, match="rows would be left out"):
        Model(sw.serial(), tmp_path, drop_remainder=True).predict()
    with pytest.raises(sw.InvalidRequest, match=r"already has rows\.parquet"):
        Model(sw.serial(), tmp_path).predict(to=tmp_path)
    with pytest.raises(sw.StepFailed, match="'few' has 3 rows, and 'row' has"):
        Model(sw.serial(), tmp_path, lambda rows, _: {"few": rows[:3]}).predict()


@pytest.mark.parametrize("frozen_at", ["its upload", "its last request"])
@pytest.mark.parametrize("file", ["part-000000", "part-000010"])
def test_a_writer_that_wakes_leaves_a_folder_alone_that_has_been_filled_again(
    tmp_path, monkeypatch, frozen_at, file
):
    def freeze_once(request):
        is_its = request.method == "PUT" and file in request.key and not is_frozen.is_set()
        if is_its and (frozen_at == "its upload" or f"/{file}" in request.key):
            is_frozen.set()
            may_wake.wait(60)
            answer = bucket.perform(request)
            has_woken.set()
            return answer
        return bucket.perform(request)

    def crash_once_it_is_frozen(self, *answer, note=filing.Filing.note):
        if is_frozen.is_set():
            raise KeyboardInterrupt
        return note(self, *answer)

    is_frozen, may_wake, has_woken = (threading.Event() for _ in range(3))
    with ScriptedBucket() as bucket, local(tmp_path, write_roots=bucket.url("out")) as cluster:
        bucket.script, model = freeze_once, Model(cluster.session("scores"), tmp_path)
        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            patch.setattr(filing.Filing, "note", crash_once_it_is_frozen)
            model.predict(to=bucket.url("out/scores"), in_flight=1)
        time.sleep(0.3)
        bucket.objects.clear()
        model.train.run()
        monkeypatch.setattr(predicting, "FILE_BATCHES", 10)
        model.predict(to=bucket.url("out/scores"))
        finished = bucket.under("out/")
        may_wake.set()
        assert has_woken.wait(60)
        time.sleep(0.5)
        eventually(lambda: bucket.under("out/") == finished)


def test_what_a_late_writer_has_left_is_no_part_of_the_next_prediction(session, tmp_path, monkeypatch):
    model = Model(session, tmp_path)
    stale = {it: Path(it).read_bytes() for it in model.predict().files[::5]}
    shutil.rmtree(model.folder)
    model.train.run()
    after_batches(monkeypatch, {20: lambda: [Path(name).write_bytes(it) for name, it in stale.items()]})
    assert model.predict().rows == ROWS
    model.assert_whole(1)


def test_the_marker_does_not_let_its_readers_write(tmp_path, monkeypatch):
    def crash():
        raise KeyboardInterrupt

    with local(tmp_path, tls=True) as cluster:
        model = Model(cluster.session("scores", user="ada"), tmp_path)
        after_batches(monkeypatch, {0: crash})
        with pytest.raises(KeyboardInterrupt):
            model.predict()
        other, marker = (
            cluster.session("other", user="bob"),
            (model.folder / "UNFINISHED.parquet").read_text(),
        )
        for token in {marker, marker[:1], *re.findall(r"[\w-]{8,}", marker)}:
            g, target = sw.Graph(), {"folder": str(model.folder), "token": token, "columns": ["row"]}
            inputs = [g.input("order", (5,), "int64"), g.input("row", (None,), "int64")]
            step = other.compile(emit_all(spec("write_rows", target=target), inputs)[0])
            hash = step.run({"order": filing.Order(0), "row": [7]}).value[0]
            with pytest.raises(sw.StepFailed, match="is another prediction's"):
                eventually(lambda: step.run({"order": (-1, 0, 0, 1, hash), "row": [7]}).value[2] == 2)  # noqa: B023
        model.predict()
        model.assert_whole(0)


@pytest.mark.parametrize("file_bytes", [32 << 20, 1 << 30])
def test_wide_rows_make_files_that_fit_their_task_or_an_error_that_says_so(tmp_path, monkeypatch, file_bytes):
    def unstated(rows, scores):
        return {"vector": (scores[:, None] + sw.arange(sw.size(rows[:1]) * 4000)).astype("float32")}

    monkeypatch.setattr(predicting, "FILE_BATCHES", 256)
    monkeypatch.setattr(predicting, "FILE_BYTES", file_bytes)
    with local(tmp_path, compute_memory="200MiB") as cluster:
        model = Model(cluster.session("scores"), tmp_path, unstated)
        if file_bytes == 32 << 20:
            assert len(model.predict(patience=30).files) == 3
            return
        with pytest.raises(sw.Error, match="task_memory"):
            model.predict(patience=30)
