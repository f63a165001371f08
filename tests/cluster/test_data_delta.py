"""A Delta table's log says which rows there are, and which are new. The weights count the trainings."""

import json
import shutil
import threading

import deltalake
import numpy as np
import pyarrow as pa
import pytest
from scripted_bucket import ScriptedBucket

import stepwise as sw

ROWS = 2000
FOLLOW = {"follow": True, "idle_seconds": 0}


def append(table, ids, **options):
    days = [["a b/%é:+", None, "x"][it % 3] for it in ids]
    rows = pa.table({"id": pa.array(ids, pa.int64()), "day": pa.array(days, pa.string())})
    deltalake.write_deltalake(table, rows, **{"mode": "append", "partition_by": ["day"]} | options)


def model(session, table, columns=None, **options):
    g = sw.Graph()
    data = sw.data.delta(g, "logs", table, columns or {"id": "int64"}, 16, seed=1, **options)
    batch = sw.replicate(data.batch, 2)()
    return session.compile(
        batch, g.variable("seen", ROWS, "int64", shards=2).scatter_add(batch["id"], 1)
    ), data


def trained(session, table, **options):
    sw.fit(*model(session, table, **options), patience=5)
    return np.repeat(np.arange(ROWS), session.read("seen")).tolist()


def commit(table, *actions):
    path = table / "_delta_log" / f"{deltalake.DeltaTable(table).version() + 1:020}.json"
    path.write_text("".join(f"{json.dumps(it)}\n" for it in actions))


def actions(table, kind):
    lines = (table / "_delta_log" / f"{0:020}.json").read_text().splitlines()
    return [it[kind] for it in map(json.loads, lines) if kind in it]


def test_a_version_has_the_rows_that_the_library_gives(tmp_path):
    append(table := tmp_path / "a b%20", range(60))
    append(table, range(60, 90))
    deltalake.DeltaTable(table).delete("id < 10")
    deltalake.DeltaTable(table).update({"id": "id + 100"}, predicate="id >= 80")
    deltalake.DeltaTable(table).create_checkpoint()
    deltalake.DeltaTable(table).optimize.compact()
    assert trained(sw.serial(), table) == [*range(10, 80), *range(180, 190)]
    assert trained(sw.serial(), table, version=0) == [*range(60)]
    step, _ = model(sw.serial(), table, {"id": "int64", "day": sw.data.key(default=-1)}, version=1)
    batch, keys = step.run(), [*sw.data.key_ids(["a b/%é:+"]), -1, *sw.data.key_ids(["x"])]
    assert batch["day"].tolist() == [keys[it % 3] for it in batch["id"]]


def test_a_loop_follows_appends_through_compactions_and_a_lost_machine(tmp_path):
    def write(index, _):
        if index % 2 == 0 and (first := next(firsts, None)):
            append(tmp_path, range(first, first + 40))
            if first % 120 == 0:
                deltalake.DeltaTable(tmp_path).optimize.compact()
            if first == 200:
                cluster.restart(cluster.nodes("parameter")[0].machine)

    append(tmp_path, range(40))
    firsts = iter(range(40, 400, 40))
    with sw.local(2, 2, machines=4, read_roots=tmp_path) as cluster, cluster.session("w") as session:
        step, data = model(session, tmp_path, follow=True, idle_seconds=2)
        sw.fit(step, data, on_result=write)
        assert trained(session, tmp_path, **FOLLOW) == [*range(400)]
        again, replay = model(serial := sw.serial(), tmp_path, **FOLLOW)
        for group in data.taken(session):
            for _ in range(replay.take(serial, group)):
                again.run()
        assert (serial.read("seen") == session.read("seen")).all()
        with pytest.raises(sw.InvalidRequest, match="did not come from this table's log"):
            sw.fit(again, replay)


@pytest.mark.parametrize("change", ["UPDATE", "DELETE", "WRITE", "RESTORE"])
def test_a_commit_that_changes_rows_is_named_once_those_before_it_are_trained_on(tmp_path, change):
    append(tmp_path, range(30))
    trained(session := sw.serial(), tmp_path, **FOLLOW)
    append(tmp_path, range(30, 60))
    table = deltalake.DeltaTable(tmp_path)
    before = set(table.file_uris())
    {
        "UPDATE": lambda: table.update({"id": "999"}, predicate="id = 3"),
        "DELETE": lambda: table.delete("id = 3"),
        "WRITE": lambda: append(tmp_path, range(70), mode="overwrite"),
        "RESTORE": lambda: table.restore(0),
    }[change]()
    rewritten = [
        f"*/{it.rpartition('/')[2]}" for it in set(deltalake.DeltaTable(tmp_path).file_uris()) - before
    ]
    append(tmp_path, range(100, 130))
    with pytest.raises(sw.InvalidRequest, match=f"version 2 of its table, a {change} that changes rows"):
        trained(session, tmp_path, files_expire=True, **FOLLOW)
    assert session.read("seen").sum() == 60
    model(session, tmp_path, **FOLLOW)[1].resume(session, already_read=rewritten)
    assert trained(session, tmp_path, **FOLLOW) == [*range(60), *range(100, 130)]


def test_whole_files_may_be_deleted_if_files_expire(tmp_path):
    append(tmp_path, range(30))
    trained(session := sw.serial(), tmp_path, **FOLLOW)
    deltalake.DeltaTable(tmp_path).delete("day = 'x'")
    append(tmp_path, range(30, 60))
    with pytest.raises(sw.InvalidRequest, match="deletes rows"):
        trained(session, tmp_path, **FOLLOW)
    assert trained(session, tmp_path, files_expire=True, **FOLLOW) == [*range(60)]


@pytest.mark.parametrize("fate", ["cleaned up", "made again", "vacuumed"])
def test_a_log_that_no_longer_says_what_is_new_is_refused_until_the_program_does(tmp_path, fate):
    append(table := tmp_path / "table", range(30))
    trained(session := sw.serial(), table, **FOLLOW)
    if fate == "made again":
        shutil.rmtree(table)
        append(table, range(30))
    append(table, range(30, 60))
    deltalake.DeltaTable(table).optimize.compact()
    if fate == "cleaned up":
        deltalake.DeltaTable(table).create_checkpoint()
        [(table / "_delta_log" / f"{it:020}.json").unlink() for it in (0, 1)]
    elif fate == "vacuumed":
        deltalake.DeltaTable(table).vacuum(0, dry_run=False, enforce_retention_duration=False)
    with pytest.raises(sw.InvalidRequest, match={"made again": "did not come from"}.get(fate, fate)):
        trained(session, table, **FOLLOW)
    model(session, table, **FOLLOW)[1].resume(session, already_read="*")
    append(table, range(60, 90))
    assert trained(session, table, **FOLLOW) == [*range(30), *range(60, 90)]


def test_a_table_that_is_made_again_during_a_loop_ends_it(tmp_path):
    def replace(index, _):
        if index == 0:
            shutil.rmtree(table := tmp_path / "other", ignore_errors=True)
            [append(table, range(it, it + 3)) for it in (50, 60, 70)]
            shutil.copytree(table, tmp_path / "table", dirs_exist_ok=True)

    append(tmp_path / "table", range(9))
    with pytest.raises(sw.InvalidRequest, match="did not come from"):
        sw.fit(*model(sw.serial(), tmp_path / "table", follow=True, idle_seconds=20), on_result=replace)


@pytest.mark.parametrize("lines", [0, 2])
def test_a_commit_that_is_seen_before_it_has_been_copied_whole_loses_no_file(tmp_path, lines):
    def copy(index, _):
        if index == 0:
            path.write_text("".join(whole.splitlines(keepends=True)[:lines]))
            threading.Timer(0.5, path.write_text, [whole]).start()

    append(tmp_path, range(9))
    append(tmp_path, range(9, 30))
    whole = (path := tmp_path / "_delta_log" / f"{1:020}.json").read_text()
    path.unlink()
    sw.fit(*model(session := sw.serial(), tmp_path, follow=True, idle_seconds=3), on_result=copy)
    assert session.read("seen")[:31].tolist() == [1] * 30 + [0]


def test_a_night_goes_on_to_follow_its_table_unless_that_has_been_compacted(tmp_path):
    append(tmp_path, range(30))
    for session in (sessions := [sw.serial(), sw.serial()]):
        trained(session, tmp_path)
    append(tmp_path, range(30, 60))
    assert trained(sessions[0], tmp_path, **FOLLOW) == [*range(60)]
    deltalake.DeltaTable(tmp_path).optimize.compact()
    with pytest.raises(sw.InvalidRequest, match="compaction"):
        trained(sessions[1], tmp_path, files_expire=True, **FOLLOW)


@pytest.mark.parametrize("when", ["before", "while it is followed"])
@pytest.mark.parametrize(
    "what", ["deletionVectors", "column mapping", "absolute path", "lacks its partition"]
)
def test_what_cannot_be_honoured_is_named(tmp_path, what, when):
    def spoil(*_):
        add, (metadata,) = actions(tmp_path, "add")[0], actions(tmp_path, "metaData")
        features = {"readerFeatures": [what], "writerFeatures": [what]}
        schema = json.loads(metadata["schemaString"])
        for at, it in enumerate(schema["fields"]):
            it["metadata"] = {
                "delta.columnMapping.id": at + 1,
                "delta.columnMapping.physicalName": it["name"],
            }
        mapped = {"configuration": {"delta.columnMapping.mode": "name"}, "schemaString": json.dumps(schema)}
        spoilt = {
            "deletionVectors": [{"protocol": {"minReaderVersion": 3, "minWriterVersion": 7} | features}],
            "column mapping": [
                {"protocol": {"minReaderVersion": 2, "minWriterVersion": 5}},
                {"metaData": metadata | mapped},
            ],
            "absolute path": [{"add": add | {"path": "file:///elsewhere/day=x/a.parquet"}}],
            "lacks its partition": [{"add": add | {"path": "day=y/a.parquet"}}],
        }
        commit(tmp_path, *spoilt[what])

    append(tmp_path, range(9))
    columns = {"id": "int64", "day": sw.data.key(default=-1)}
    with pytest.raises(sw.GraphError if when == "before" else sw.InvalidRequest, match=what):
        if when == "before":
            spoil()
            model(sw.serial(), tmp_path, columns)
        sw.fit(*model(sw.serial(), tmp_path, columns, follow=True, idle_seconds=20), on_result=spoil)


def test_a_table_in_a_bucket_is_followed(tmp_path):
    def upload(first):
        append(tmp_path, range(first, first + 30))
        files = (it for it in tmp_path.rglob("*") if it.is_file())
        bucket.objects |= {f"table/{it.relative_to(tmp_path)}": it.read_bytes() for it in files}

    with ScriptedBucket() as bucket, sw.local(1, 2, read_roots=bucket.url("table")) as cluster:
        session = cluster.session("w")
        for first in 0, 30:
            upload(first)
            assert trained(session, bucket.url("table"), **FOLLOW) == [*range(first + 30)]
        assert trained(cluster.session("whole"), bucket.url("table")) == [*range(60)]


@pytest.mark.parametrize(
    ("options", "words"),
    [
        ({}, "cannot be read as a Delta table"),
        ({"only_new": True}, "pass follow=True"),
        ({"version": 1} | FOLLOW, "takes none"),
    ],
)
def test_mistakes_are_refused(tmp_path, options, words):
    with pytest.raises(sw.GraphError, match=words):
        model(sw.serial(), tmp_path, **options)
