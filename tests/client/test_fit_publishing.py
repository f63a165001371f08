"""With `publish=`, a server that applies the shipments in order has the weights of each, bit for bit."""

import shutil
import threading

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from test_fit_callbacks import lose_the_log, lose_the_shard
from waiting import eventually

import stepwise as sw

ROWS = 50_000


def train(session, publish, steps, name="loop", batches=None, **options):
    """Batch `i` adds one to the row `i`."""
    g = sw.Graph()
    table, state = (
        g.variable("table", (ROWS, 4)),
        g.variable("steps", (), "int64", trainable=False)._used_as("State"),
    )
    step = session.compile(updates=[table.scatter_add(g.input("ids", (None,), "int64"), 1.0), state.add(1)])
    batches = batches or (lambda index: {"ids": [index]})
    return sw.fit(step, batches, steps=steps, name=name, publish=publish, **{"save_every": 20} | options)


def served(publication):
    """The table after each shipment, as a server that follows them has it."""
    tables, last = [], None
    for shipment in publication.shipments():
        if sw.serving.describe(shipment).since is None:
            weights = sw.serving.load(shipment)
        else:
            for name, ids, rows in sw.serving.read(shipment, onto=last):
                weights[name][ids] = rows
        assert list(weights) == ["table"]
        tables.append(weights["table"].copy())
        last = shipment
    return tables


def trained_rows(publication):
    """How many each shipment has had. Each is there once, and none is missing before it."""
    counts = [int(it[:, 0].sum()) for it in served(publication)]
    assert all(
        ((np.arange(ROWS) < count) == it.T).all()
        for it, count in zip(served(publication), counts, strict=True)
    )
    return counts


def names(session):
    return [name for it in session.checkpoints() for name in it.names]


def test_each_is_a_delta_from_the_last_even_in_a_later_program(cluster, tmp_path, monkeypatch):
    publication = sw.Publication(tmp_path / "out")
    assert publication.shipments() == []
    with cluster.session("deltas", "run") as session:
        first = train(session, tmp_path / "out", 100)
    with cluster.session("deltas", "run") as session, monkeypatch.context() as patch:
        patch.setattr(sw.Publication, "_numbers", None)
        assert train(session, tmp_path / "out", 50).shipments == []
        second = train(session, tmp_path / "out", 200)
        assert publication.shipments(after=first.shipments[-1]) == second.shipments
        assert len(names(session)) == 1
    counts, shipments = trained_rows(publication), first.shipments + second.shipments
    assert (publication.shipments(), counts[len(first.shipments) - 1], counts[-1]) == (shipments, 100, 200)
    assert [sw.serving.describe(it).rows for it in shipments[1:]] == np.diff(counts).tolist()


def test_steps_do_not_wait_for_a_slow_shipment_and_the_next_takes_the_newest_save(
    cluster, tmp_path, monkeypatch
):
    export, has_begun, has_trained = sw.serving.export, threading.Event(), threading.Event()

    def slow_export(*arguments, **options):
        has_begun.set()
        eventually(has_trained.is_set)
        return export(*arguments, **options)

    def on_result(index, _):
        if index == 100:
            eventually(has_begun.is_set)
        if index == 399:
            has_trained.set()

    monkeypatch.setattr(sw.serving, "export", slow_export)
    with cluster.session("slow") as session:
        train(session, tmp_path, 400, on_result=on_result)
    counts = trained_rows(sw.Publication(tmp_path))
    assert counts[0] <= 120 and counts[-1] == 400 and len(counts) <= 4


def test_rows_are_shipped_while_the_input_is_quiet(cluster, tmp_path):
    def batches():
        yield from ({"ids": [it]} for it in range(5))
        eventually(lambda: trained_rows(sw.Publication(tmp_path))[-1:] == [5])

    with cluster.session("quiet") as session:
        train(session, tmp_path, None, batches=batches(), save_every=0.2)


@pytest.mark.parametrize("fault", [lose_the_shard, lose_the_log])
@pytest.mark.filterwarnings("ignore:a shipment failed", "ignore:a checkpoint failed")
def test_a_fault_breaks_no_chain(tmp_path, fault):
    with sw.local(1, 1) as cluster, cluster.session("w", "run") as session:
        faults = [fault]

        def batch(index):
            if index == 110 and faults:
                eventually(sw.Publication(tmp_path).shipments)
                faults.pop()(cluster)
            return {"ids": [index]}

        report = train(session, tmp_path, 200, batches=batch)
        assert report.losses and len(names(session)) == 1
    assert sw.Publication(tmp_path).shipments() == report.shipments
    assert trained_rows(sw.Publication(tmp_path))[-1] == 200


@pytest.mark.parametrize("when", ["before its index", "after its index"])
def test_nor_does_a_program_that_ends_during_a_shipment(cluster, tmp_path, monkeypatch, when):
    export = sw.serving.export

    def export_and_end(store, workspace, place, *arguments, **options):
        export(store, workspace, place, *arguments, **options)
        if when == "before its index":
            (tmp_path / place / "index.json").unlink()
        raise SystemExit

    with cluster.session(when, "run") as session:
        train(session, tmp_path, 10)
        with monkeypatch.context() as patch, pytest.raises(SystemExit):
            patch.setattr(sw.serving, "export", export_and_end)
            train(session, tmp_path, 20, save_every=None)
    with cluster.session(when, "run") as session:
        train(session, tmp_path, 30, save_every=None)
        assert len(names(session)) == 1
    assert trained_rows(sw.Publication(tmp_path)) == (
        [10, 30] if when == "before its index" else [10, 20, 30]
    )


@pytest.mark.parametrize("change", ["the workspace", "the options", "its name", "another publisher"])
def test_a_whole_export_follows_where_no_delta_could(cluster, tmp_path, change):
    publication = sw.Publication(tmp_path, dtype="bfloat16" if change == "the options" else "float32")
    with cluster.session(change, "run") as session:
        train(session, tmp_path, 10)
        if change == "the workspace":
            session.drop_workspace()
        elif change == "its name":
            session.release(*names(session))
        elif change == "another publisher":
            train(cluster.session("another"), tmp_path, 7)
    with cluster.session(change, "run") as session:
        report = train(session, publication, 15)
    assert (publication.shipments(), trained_rows(publication)) == (report.shipments, [15])


def test_a_delta_takes_a_server_back_after_a_restore(cluster, tmp_path):
    with cluster.session("restored") as session:
        train(session, tmp_path, 10, keep="good")
        train(session, tmp_path, 15, name="bad", save_every=None)
        session.restore("good")
        train(session, tmp_path, 12)
    assert [it.sum() / 4 for it in served(sw.Publication(tmp_path))] == [10, 25, 12]
    shutil.rmtree(tmp_path / "0000000000")
    with pytest.raises(sw.InvalidRequest, match="no longer has the export"):
        sw.Publication(tmp_path).shipments()


@pytest.mark.parametrize("idle_seconds", [0.2, None])
def test_and_so_does_a_following_loop_that_has_nothing_to_train_on(tmp_path, idle_seconds):
    def follow(idle_seconds, **options):
        g = sw.Graph()
        data = sw.data.parquet(g, "logs", logs, {"id": "int64"}, 4, follow=True, idle_seconds=idle_seconds)
        step = session.compile(updates=g.variable("table", (ROWS, 4)).scatter_add(data.batch()["id"], 1.0))
        sw.fit(step, data, save_every=0.1, publish=publication, **options)

    (logs := tmp_path / "logs").mkdir()
    publication = sw.Publication(tmp_path / "out")
    with sw.local(1, 1, read_roots=logs) as cluster, cluster.session("w") as session:
        for name, ids in ("good", [0]), ("bad", [1, 2]):
            pq.write_table(pa.table({"id": ids}), logs / f"{name}.parquet")
            follow(0.2, keep=name)
        session.restore("good")
        (logs / "bad.parquet").unlink()
        follow(idle_seconds, seconds=3, final_save=idle_seconds is not None)
    assert trained_rows(publication)[-2:] == [3, 1]


def test_a_rerun_with_other_options_takes_no_server_back(cluster, tmp_path):
    for dtype in "float32", "bfloat16":
        with cluster.session("rerun", "nightly") as session:
            for name in "first", "second":
                train(session, sw.Publication(tmp_path, dtype=dtype), 2, name)
    found = [sw.serving.describe(it) for it in sorted(tmp_path.iterdir())]
    assert [(it.step - found[0].step, it.dtypes["table"]) for it in found] == [
        (0, "float32"),
        (2, "float32"),
        (2, "bfloat16"),
    ]
    with pytest.raises(sw.InvalidRequest, match="to a copy"):
        sw.serving.apply(tmp_path / "0000000000", tmp_path / "0000000001")


def test_a_folder_for_each_night_keeps_few_checkpoints(cluster, tmp_path):
    with cluster.session("nights") as session:
        for night in range(10):
            train(session, tmp_path / str(night), night + 1)
        assert len(names(session)) == 7
        for night in 9, 0:
            (shipment,) = train(session, tmp_path / str(night), 20 - night).shipments
            assert (sw.serving.describe(shipment).since is None) == (night == 0)


@pytest.mark.parametrize("mistake", ["a file", "a pattern", "a store"])
def test_a_mistake_ends_the_loop_without_waiting_out_its_patience(cluster, tmp_path, mistake):
    (tmp_path / "file").touch()
    publication, why = {
        "a file": (sw.Publication(tmp_path / "file"), "is a file"),
        "a pattern": (sw.Publication(tmp_path / "out", variables="tabel"), "tabel"),
        "a store": (sw.Publication(tmp_path / "out", store=tmp_path / "none"), "there is no store"),
    }[mistake]
    with cluster.session(mistake) as session:
        with pytest.raises(sw.InvalidRequest, match=f"cannot be published.*{why}"):
            train(session, publication, 10)
        train(session, tmp_path / "out", 10)
    assert trained_rows(sw.Publication(tmp_path / "out")) == [10]


def test_only_an_operator_is_told_of_the_store_and_a_serial_session_has_none(tmp_path):
    with sw.serial() as session, pytest.raises(sw.InvalidRequest, match="in memory"):
        train(session, tmp_path, 1)
    with sw.local(1, 1, tls=True) as cluster, cluster.session("w", user="ada") as session:
        with pytest.raises(sw.InvalidRequest, match=r"store=\.\.\.\): .*only an operator"):
            train(session, tmp_path, 3)
        assert session.history() == []
        train(session, sw.Publication(tmp_path, store=cluster.store), 3)
    assert trained_rows(sw.Publication(tmp_path)) == [3]
