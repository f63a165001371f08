"""A loop that follows a folder. The weights count how often each row was trained on, and in what order."""

import io
import itertools
import os
import shutil
import threading
import warnings

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from scripted_bucket import ScriptedBucket
from waiting import eventually

import stepwise as sw
from stepwise._fit import loop
from stepwise.data import landings
from stepwise.data.samples import Sampler

ROWS = 20_000


@pytest.fixture(autouse=True)
def short_grace(monkeypatch):
    monkeypatch.setattr(landings, "GRACE_SECONDS", 0.2)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with sw.local(2, 4, machines=2, read_roots=tmp_path_factory.getbasetemp()) as cluster:
        yield cluster


@pytest.fixture(params=["serial", "cluster"])
def session(request, tmp_path):
    opener = sw.serial if request.param == "serial" else request.getfixturevalue("cluster").session
    with opener(tmp_path.name) as session:
        yield session


def parquet(ids):
    pq.write_table(pa.table({"id": list(ids)}), buffer := io.BytesIO())
    return buffer.getvalue()


def land(folder, name, ids):
    (path := folder / name).parent.mkdir(parents=True, exist_ok=True)
    (hidden := path.with_name(".landing")).write_bytes(parquet(ids))
    hidden.rename(path)


def model(session, location, batch_size=16, replicas=2, init=None, columns=None, **options):
    g, options = sw.Graph(init=init), {"follow": True, "idle_seconds": 0, "window": 32} | options
    data = sw.data.parquet(g, "logs", location, columns or {"id": "int64"}, batch_size, seed=1, **options)
    ids = sw.replicate(data.batch, replicas)()["id"]
    seen, order = g.variable("seen", ROWS, "int64", shards=2), g.variable("order", (), "int64")
    mixed = sw.hash(order + (sw.hash(ids) * (sw.arange(sw.size(ids)) + 1)).sum())
    return session.compile({"ids": ids}, [seen.scatter_add(ids, 1), order.assign(mixed)]), data


def train(session, location, steps=None, **options):
    return sw.fit(*model(session, location, **options), steps=steps, patience=5)


def assert_once(session, *ranges):
    expected = np.zeros(ROWS, np.int64)
    expected[[row for it in ranges for row in it]] = 1
    np.testing.assert_array_equal(session.read("seen"), expected)


def assert_replays(session, data, location):
    with sw.serial() as serial:
        step, again = model(serial, location)
        for group in data.taken(session):
            for _ in range(again.take(serial, group)):
                step.run()
        assert serial.read("order") == session.read("order")


def test_files_are_trained_on_as_they_land_in_an_empty_folder(session, tmp_path):
    step, data = model(session, tmp_path, idle_seconds=None)
    sizes, rows = [3, 100, 17, 64, 250, 16], []
    ends = np.cumsum(sizes).tolist()
    threading.Timer(0.2, land, [tmp_path, "hour=9/z.parquet", range(3)]).start()

    def land_the_next(_, result):
        rows.extend(result["ids"].tolist())
        if len(rows) == ends[-1]:
            raise sw.Stop
        if len(rows) in ends:
            at = ends.index(len(rows))
            land(tmp_path, f"hour={at % 3}/{9 - at}.parquet", range(ends[at], ends[at + 1]))

    report = sw.fit(step, data, on_result=land_the_next)
    assert report.stopped and report.steps == sum(-(-it // 16) for it in sizes)
    assert_once(session, range(ends[-1]))
    assert_replays(session, data, tmp_path)


def test_a_backlog_is_read_in_order_of_name_and_a_later_loop_reads_only_the_rest(session, tmp_path):
    for at in range(700):
        land(tmp_path, f"{at}.parquet", range(5 * at, 5 * at + 5))
    train(session, tmp_path, steps=7, window=4096)
    land(tmp_path, "0-late.parquet", range(3500, 3600))
    train(session, tmp_path, window=4096)
    assert train(session, tmp_path, window=4096).steps == 0
    assert_once(session, range(3600))
    groups = model(session, tmp_path, window=4096)[1].taken(session)
    assert groups[0][:12] == [f"{at}.parquet" for at in range(12)] and len(groups) < 10
    assert "logs/taken-0" in {it.name for it in session.variables()}


def test_the_log_runs_over_into_further_pages(session, tmp_path):
    for at in range(800):
        land(tmp_path, f"{'long' * 50}{at}.parquet", range(2 * at, 2 * at + 2))
    train(session, tmp_path)
    land(tmp_path, "last.parquet", range(1600, 1700))
    train(session, tmp_path)
    assert_once(session, range(1700))
    assert "logs/taken-1" in {it.name for it in session.variables()}


def test_a_rollback_runs_the_same_batches_again_though_more_files_are_there(session, tmp_path):
    _, data = model(session, tmp_path)
    land(tmp_path, "9.parquet", range(20))
    start, batches, again = session.save(keep="start"), {}, []

    def watch(index, result):
        if index in batches:
            again.append(index)
            assert batches[index] == result["ids"].tolist()
            return
        batches[index] = result["ids"].tolist()
        if index < 8:
            land(tmp_path, f"{8 - index}.parquet", range(20 + 20 * index, 40 + 20 * index))
        if index == 7:
            session.restore(start)

    sw.fit(*model(session, tmp_path, idle_seconds=1.0), on_result=watch)
    assert again[:8] == list(range(8))
    assert_once(session, range(180))
    assert_replays(session, data, tmp_path)


def test_a_half_written_file_is_waited_for_while_later_ones_go_ahead(session, tmp_path):
    whole = parquet(range(50))
    (tmp_path / "a.parquet").write_bytes(whole[:-20])
    (tmp_path / "b.parquet").touch()
    land(tmp_path, "c.parquet", range(50, 66))

    def finish(index, _):
        if index == 0:
            (tmp_path / "a.parquet").write_bytes(whole)
        if index == 4:
            raise sw.Stop

    sw.fit(*model(session, tmp_path, idle_seconds=None), on_result=finish)
    assert_once(session, range(66))
    with pytest.warns(RuntimeWarning, match=r"b\.parquet: it is not a Parquet file, or is cut short"):
        train(session, tmp_path)
    with pytest.raises(sw.InvalidRequest, match=r"b\.parquet.*has not changed for"):
        sw.fit(*model(session, tmp_path, idle_seconds=None), patience=0.5)


@pytest.mark.parametrize("remedy", ["mend", "delete"])
def test_a_bad_value_fails_before_any_row_of_its_group_is_trained_on(session, tmp_path, remedy):
    land(tmp_path, "a.parquet", range(30))
    land(tmp_path, "b.parquet", [*range(30, 55), None])
    land(tmp_path, "c.parquet", range(60, 200))
    with pytest.raises(sw.StepFailed, match=r"b\.parquet"):
        train(session, tmp_path)
    assert_once(session)
    if remedy == "mend":
        land(tmp_path, "b.parquet", range(30, 60))
        train(session, tmp_path)
        return assert_once(session, range(200))
    (tmp_path / "b.parquet").unlink()
    with pytest.warns(RuntimeWarning, match=r"b\.parquet has gone"):
        train(session, tmp_path)
    assert_once(session, range(30), range(60, 200))


@pytest.mark.parametrize("remedy", ["mend", "give up"])
def test_a_large_file_that_fails_half_way_is_mended_or_given_up(tmp_path, remedy):
    session, ids = sw.serial(), [*range(300), None, *range(301, 320)]
    pq.write_table(pa.table({"id": ids}), tmp_path / "a.parquet", row_group_size=32)
    land(tmp_path, "b.parquet", range(320, 400))
    with pytest.raises(sw.StepFailed, match=r"a\.parquet"):
        train(session, tmp_path, order="time")
    before = session.read("seen")
    assert 0 < before.sum() < 320
    if remedy == "mend":
        land(tmp_path, "a.parquet", range(320))
        with pytest.raises(sw.InvalidRequest, match=r"a\.parquet has changed"):
            train(session, tmp_path, order="time")
    model(session, tmp_path, order="time")[1].resume(session, [] if remedy == "mend" else "a.parquet")
    train(session, tmp_path, order="time")
    assert_once(session, range(320) if remedy == "mend" else before.nonzero()[0], range(320, 400))


@pytest.mark.parametrize(
    ("table", "words"),
    [
        (pa.table({"other": [1, 2, 3]}), "b.parquet, column 'id': there is no such column"),
        (pa.table({"id": ["1", "2", "3"]}), "numbers in the files before, but text in b.parquet"),
    ],
)
def test_a_file_whose_columns_do_not_suit_is_named(tmp_path, table, words):
    session, columns = sw.serial(), {"id": sw.data.hashed(ROWS)}
    land(tmp_path, "a.parquet", range(30))
    train(session, tmp_path, columns=columns)
    pq.write_table(table, tmp_path / "b.parquet")
    with pytest.raises(sw.InvalidRequest, match=words):
        train(session, tmp_path, columns=columns)
    assert session.read("seen").sum() == 30


def test_moved_and_touched_files_are_not_read_again_and_copies_and_rewrites_are_refused(session, tmp_path):
    land(tmp_path, "a.parquet", range(30))
    land(tmp_path, "b.parquet", range(30, 60))
    train(session, tmp_path)
    (tmp_path / "a.parquet").rename(tmp_path / "moved.parquet")
    os.utime(tmp_path / "b.parquet", (1, 1))
    land(tmp_path, "c.parquet", range(60, 90))
    train(session, tmp_path)
    shutil.copy(tmp_path / "b.parquet", tmp_path / "copy.parquet")
    with pytest.raises(sw.InvalidRequest, match=r"copy.parquet: it is a copy of b\.parquet"):
        train(session, tmp_path)
    (tmp_path / "copy.parquet").unlink()
    land(tmp_path, "c.parquet", range(90, 120))
    with pytest.raises(sw.InvalidRequest, match=r"c\.parquet: it has been rewritten"):
        train(session, tmp_path)
    model(session, tmp_path)[1].resume(session)
    train(session, tmp_path)
    assert_once(session, range(120))


def test_new_files_are_refused_while_a_taken_one_is_gone_unless_files_expire(tmp_path):
    session = sw.serial()
    land(tmp_path, "a.parquet", range(30))
    train(session, tmp_path)
    (tmp_path / "a.parquet").unlink()
    land(tmp_path, "b.parquet", range(30, 60))
    with pytest.raises(sw.InvalidRequest, match=r"b\.parquet while 1 that it has taken are gone"):
        train(session, tmp_path)
    train(session, tmp_path, files_expire=True)
    assert_once(session, range(60))


def test_a_file_that_goes_is_reported_though_others_never_stop_landing(tmp_path):
    def land_for_ever():
        for at in itertools.takewhile(lambda _: not ended.wait(0.005), range(1, ROWS // 2)):
            land(tmp_path, f"{at}.parquet", range(2 * at, 2 * at + 2))

    land(tmp_path, "0.parquet", range(2))
    ended, (step, data) = threading.Event(), model(sw.serial(), tmp_path, idle_seconds=None)
    (landing := threading.Thread(target=land_for_ever)).start()
    with pytest.raises(sw.InvalidRequest, match=r"are gone, such as 0\.parquet"):
        sw.fit(step, data, 1, on_result=lambda *_: (tmp_path / "0.parquet").unlink(missing_ok=True))
    assert landing.is_alive()
    ended.set()
    landing.join()


def test_a_compaction_is_refused_before_it_has_deleted_its_parts(tmp_path):
    session = sw.serial()
    for at in range(300):
        land(tmp_path, f"{at}.parquet", range(40 * at, 40 * at + 40))
    train(session, tmp_path, batch_size=1024, window=4096)
    land(tmp_path, "merged.parquet", reversed(range(400, 1200)))
    with pytest.raises(sw.InvalidRequest, match=r"merged\.parquet, with rows of"):
        train(session, tmp_path, batch_size=1024, window=4096)
    assert_once(session, range(12_000))


@pytest.mark.parametrize("parts", [(1, 3), (5,), (7, 101, 203)])
@pytest.mark.parametrize("taken", ["by a loop", "by hand", "by night", "while files expired", "by this loop"])
def test_so_is_a_small_one_of_old_files(tmp_path, parts, taken):
    def merge(*_):
        if not (tmp_path / "merged.parquet").exists():
            land(tmp_path, "merged.parquet", [40 * at + row for row in reversed(range(40)) for at in parts])

    session, sizes = sw.serial(), {"batch_size": 1000, "window": 4096}
    for at in range(300):
        land(tmp_path, f"{at}.parquet", range(40 * at, 40 * at + 40))
    options = {"by night": {"follow": False, "idle_seconds": None, "only_new": True}}.get(taken, {})
    step, data = model(session, tmp_path, files_expire=taken == "while files expired", **sizes | options)
    if taken == "by hand":
        for first in range(0, 300, 100):
            for _ in range(data.take(session, [f"{first + it}.parquet" for it in range(100)])):
                step.run()
    elif taken != "by this loop":
        sw.fit(step, data)
    if taken == "by night":
        train(session, tmp_path, **sizes)
    with pytest.raises(sw.InvalidRequest, match=r"merged\.parquet, with rows of"):
        # The refusal ends the loop, which must not be idle before it has read the files that are merged.
        step, data = model(session, tmp_path, idle_seconds=60, **sizes)
        if taken != "by this loop":
            merge()
        sw.fit(step, data, 1, on_result=lambda *_: session.read("seen")[:12_000].all() and merge())
    assert_once(session, range(12_000))


def test_a_file_is_sampled_once_unless_a_sampled_column_is_no_longer_read(tmp_path, monkeypatch):
    def night(at, columns):
        ids, sampled[:] = np.arange(40 * at, 40 * at + 40), []
        pq.write_table(pa.table({"id": ids, "a": -ids, "b": 2 * ids}), tmp_path / f"{at}.parquet")
        train(session, tmp_path, columns=dict.fromkeys(columns, "int64"))
        return sorted({it.partition(".")[0] for it in sampled})

    session, sampled, request = sw.serial(), [], Sampler._request
    monkeypatch.setattr(Sampler, "_request", lambda *it: sampled.extend((made := request(*it))[1]) or made)
    assert [night(0, ["id", "a"]), night(1, ["a", "id"]), night(2, ["id", "a", "b"])] == [["0"], ["1"], ["2"]]
    assert [night(3, ["id", "b"]), night(4, ["id", "b"])] == [["0", "1", "2", "3"], ["4"]]
    pq.write_table(pq.read_table(tmp_path / "1.parquet").sort_by("a"), tmp_path / "copy.parquet")
    with pytest.raises(sw.InvalidRequest, match=r"copy\.parquet, with rows of 1\.parquet"):
        night(5, ["id", "b"])


@pytest.mark.parametrize("files_expire", [True, False])
@pytest.mark.parametrize("data_is", ["inside", "outside", "outside, and linked later"])
def test_a_second_path_to_a_file_is_left_out(tmp_path, files_expire, data_is):
    session, logs = sw.serial(), tmp_path / "logs"
    logs.mkdir()
    for day in 1, 2:
        real = (logs if data_is == "inside" else tmp_path) / f"day={day}"
        land(real, "a.parquet", range(100 * day, 100 * day + 100))
        if data_is != "inside":
            (logs / real.name).symlink_to(real)
        if data_is.endswith("later"):
            train(session, logs, files_expire=files_expire)
        for link in logs / "all", logs / "latest":
            link.unlink(missing_ok=True)
            link.symlink_to(real)
        train(session, logs, files_expire=files_expire)
    assert_once(session, range(100, 300))


@pytest.mark.parametrize("rows", [100, 6000])
def test_nightly_files_stay_read_that_were_outside_the_first_folder_to_be_followed(tmp_path, rows):
    def write(day):
        (tmp_path / f"day={day}").mkdir()
        ids = np.arange(rows * day, rows * day + rows)
        pq.write_table(pa.table({"id": ids, "x": np.sin(ids)}), tmp_path / f"day={day}/part-0.parquet")

    session, options = sw.serial(), {"files_expire": True, "batch_size": 1000, "window": 4096}
    write(0)
    train(session, tmp_path, follow=False, idle_seconds=None, only_new=True, **options)
    for day in 1, 2:
        write(day)
        train(session, tmp_path / f"day={day}", **options)
    train(session, tmp_path, **options)
    assert_once(session, range(3 * rows))
    land(tmp_path, "day=1/part-0.parquet", range(3 * rows + 1))
    with pytest.raises(sw.InvalidRequest, match="rewritten since it was taken"):
        train(session, tmp_path / "day=1", **options)


@pytest.mark.parametrize("name", ["a.parquet", "b.parquet"])
def test_a_large_file_with_a_known_footer_and_ends_but_another_time_is_named(tmp_path, name):
    def write(name, low):
        ids = np.r_[0, np.arange(19_998) % 50 + low, 3999]
        table = pa.table({"row": np.arange(20_000), "id": ids, "weight": np.ones(20_000)})
        pq.write_table(table, tmp_path / name, compression="none", use_dictionary=False)

    session, options = sw.serial(), {"files_expire": True, "batch_size": 2000, "window": 20_000}
    write("a.parquet", 100)
    train(session, tmp_path, **options)
    (tmp_path / "a.parquet").rename(tmp_path / "moved.parquet")
    train(session, tmp_path, **options)
    (tmp_path / "moved.parquet").unlink()
    write(name, 200)
    with pytest.raises(sw.InvalidRequest, match=f"{name}: it has the footer and the ends of moved"):
        train(session, tmp_path, **options)
    model(session, tmp_path, **options)[1].take(session, name)
    train(session, tmp_path, **options)
    assert session.read("seen")[100:250].sum() == 2 * 19_998


def test_a_file_beside_its_conversion_is_left_out(tmp_path):
    land(tmp_path, "a.parquet", range(2))
    (tmp_path / "a.csv").write_text("id\n0\n1\n")
    train(session := sw.serial(), tmp_path)
    assert_once(session, range(2))


def test_an_empty_file_is_left_out_until_it_has_rows(tmp_path):
    def fill(index, _):
        (tmp_path / "000000_0").write_bytes(parquet(range(2, 4))) if index == 0 else None

    land(tmp_path, "a.parquet", range(2))
    for name in "DONE", "000000_0":
        (tmp_path / name).touch()
    with warnings.catch_warnings(action="error"):
        sw.fit(*model(session := sw.serial(), tmp_path, idle_seconds=1.5), on_result=fill, patience=0.5)
    assert_once(session, range(4))


@pytest.mark.parametrize("change", ["touched", "moved"])
def test_a_loop_goes_on_if_a_file_changes_that_it_has_taken_but_not_read(session, tmp_path, change):
    def tidy(index, _):
        if index == 2:
            for path in (tmp_path / f"{at}.parquet" for at in range(1, 6)):
                path.touch() if change == "touched" else path.rename(path.with_name(f"m{path.name}"))

    for at in range(6):
        land(tmp_path, f"{at}.parquet", range(100 * at, 100 * at + 100))
    with warnings.catch_warnings(action="ignore"):
        sw.fit(*model(session, tmp_path, window=50, idle_seconds=0.5), in_flight=1, on_result=tidy)
    assert_once(session, range(600))


@pytest.mark.parametrize("both_come", ["first", "last"])
def test_a_column_is_not_read_from_two_that_differ_only_in_case(tmp_path, both_come):
    tables = [{"id": [1, 2], "ID": [5, 5]}, {"ID": [7, 8]}][:: 1 if both_come == "first" else -1]
    pq.write_table(pa.table(tables[0]), tmp_path / "a.parquet")
    train(session := sw.serial(), tmp_path)
    pq.write_table(pa.table(tables[1]), tmp_path / "b.parquet")
    with pytest.raises(sw.InvalidRequest, match=r"b\.parquet: column 'id' .* 'ID' and 'id'"):
        train(session, tmp_path)


def test_a_batch_that_is_not_finite_is_skipped_and_later_files_are_read(session, tmp_path):
    for at in range(6):
        land(tmp_path, f"{at}.parquet", range(16 * at, 16 * at + 16))
    g = sw.Graph()
    data = sw.data.parquet(g, "logs", tmp_path, {"id": "int64"}, 16, window=16, follow=True, idle_seconds=0)
    ids, weight = data.batch()["id"], g.variable("weight", ())
    loss = (weight / (ids - 40).astype("float32")).sum()
    updates = [sw.optim.SGD(0.1).minimize(loss), g.variable("seen", ROWS, "int64").scatter_add(ids, 1)]
    with pytest.warns(RuntimeWarning, match="skipped 1 of 6"):
        sw.fit(session.compile(updates=updates), data, skip_nonfinite=True)
    assert_once(session, range(32), range(48, 96))


def test_what_is_not_parquet_is_named_unless_it_holds_no_rows(tmp_path):
    session = sw.serial()
    for name in ["_SUCCESS", "README.md", "x.parquet.tmp", "a.csv"]:
        (tmp_path / name).write_text("id\n1\n2\n")
    land(tmp_path, "b.parquet", range(30))
    land(tmp_path, "empty.parquet", [])
    with pytest.raises(sw.InvalidRequest, match=r"a\.csv: it is not a Parquet file"):
        train(session, tmp_path)
    train(session, tmp_path / "*.parquet")
    assert_once(session, range(30))


def test_a_folder_that_becomes_a_table_is_refused(tmp_path):
    step, data = model(sw.serial(), tmp_path, idle_seconds=None)
    land(tmp_path, "a.parquet", range(16))
    with pytest.raises(sw.InvalidRequest, match="Delta Lake"):
        sw.fit(step, data, on_result=lambda *_: (tmp_path / "_delta_log").mkdir(), seconds=60)


def test_other_settings_apply_from_the_next_group_on(tmp_path):
    session = sw.serial()
    for at in range(3):
        land(tmp_path, f"{at}.parquet", range(64 * at, 64 * at + 64))
    train(session, tmp_path, steps=3)
    with pytest.raises(sw.InvalidRequest, match="Run 1 more batch"):
        train(session, tmp_path, batch_size=30, replicas=3)
    train(session, tmp_path, steps=1)
    train(session, tmp_path, batch_size=30, replicas=3)
    assert_once(session, range(192))


@pytest.mark.parametrize("is_warm", [False, True])
def test_a_nightly_job_goes_on_to_follow_its_folder(tmp_path, is_warm):
    session, nightly = sw.serial(tmp_path.name), {"follow": False, "idle_seconds": None, "only_new": True}
    land(tmp_path, "a.parquet", range(100))
    train(session, tmp_path, steps=2, **nightly)
    with pytest.raises(sw.InvalidRequest, match="a pass that has not ended"):
        train(session, tmp_path)
    train(session, tmp_path, **nightly)
    land(tmp_path, "b.parquet", range(100, 150))
    init = sw.init.warm(session.workspace) if is_warm else None
    later = sw.serial(f"{tmp_path.name}-warm") if is_warm else session
    train(later, tmp_path, init=init)
    assert_once(later, range(150))
    with pytest.raises(sw.InvalidRequest, match="follow=True"):
        train(later, tmp_path, init=init, **nightly)


def test_two_programs_that_follow_one_folder_share_its_rows(cluster, tmp_path):
    def follow(run):
        with cluster.session(tmp_path.name, run=run) as session:
            sw.fit(*model(session, tmp_path, idle_seconds=3.0), save_every=None)

    threads = [threading.Thread(target=follow, args=[run]) for run in ["one", "one", "other"]]
    land(tmp_path, "0.parquet", range(40))
    for thread in threads:
        thread.start()
    with cluster.session(tmp_path.name) as session:
        seen = sw.Graph().variable("seen", ROWS, "int64", shards=2)
        for at in range(1, 12):
            eventually(lambda: session.read(seen).sum() >= 40 * at)  # noqa: B023
            land(tmp_path, f"{at}.parquet", range(40 * at, 40 * at + 40))
        for thread in threads:
            thread.join()
        assert_once(session, range(480))


def test_a_loop_that_keeps_failing_says_so_long_before_it_gives_up(tmp_path, monkeypatch):
    def fail(*_):
        raise sw.Unavailable("the bucket is away")

    monkeypatch.setattr(loop, "SILENT_RETRY_SECONDS", 0.1)
    land(tmp_path, "a.parquet", range(30))
    with pytest.warns(RuntimeWarning, match="the bucket is away") as warned, pytest.raises(sw.Unavailable):
        sw.fit(*model(sw.serial(), tmp_path), on_result=fail, patience=2)
    assert len(warned) == 1


def test_a_quiet_loop_saves_what_it_has_trained_on_once(session, tmp_path):
    land(tmp_path, "a.parquet", range(30))
    report = sw.fit(*model(session, tmp_path, idle_seconds=2.0), save_every=0.2, final_save=False)
    assert report.checkpoint.step == session.history()[-1].step and report.saves <= 2


def test_a_look_at_a_bucket_takes_a_few_requests_however_many_files_are_old(tmp_path):
    with ScriptedBucket() as bucket, sw.local(1, 2, read_roots=bucket.url("logs")) as cluster:
        bucket.objects |= {f"logs/day={at % 5}/.{at}.crc": b"x" for at in range(9000)}
        bucket.objects["logs/day=2/m.parquet"], listings = parquet(range(16)), []
        names = iter(["day=2/z", "day=2/zz", "day=7/a", "day=0/!"])

        def count(request):
            listings.extend([request.query.get("start-after")] * (request.method == "LIST"))
            return bucket.perform(request)

        def land_the_next(index, _):
            if not (name := next(names, None)):
                raise sw.Stop
            bucket.objects[f"logs/{name}.parquet"] = parquet(range(16 * index + 16, 16 * index + 32))

        bucket.script, bucket.page, session = count, 1000, cluster.session("bucket")
        sw.fit(*model(session, bucket.url("logs"), idle_seconds=None), on_result=land_the_next)
        assert_once(session, range(80))
        assert any(listings)


@pytest.mark.parametrize(
    ("options", "words"),
    [
        ({"epochs": 2}, "takes no epochs"),
        ({"drop_remainder": True}, "takes no epochs or drop_remainder"),
        ({"idle_seconds": -1}, "0 or more seconds"),
        ({"follow": False}, "needs follow=True"),
        ({"location": "/no/such/folder"}, "No such file"),
        ({"location": ["a", "b"]}, "one folder or one pattern"),
    ],
)
def test_what_cannot_be_followed_is_refused(tmp_path, options, words):
    with pytest.raises(sw.GraphError, match=words):
        model(sw.serial(), **{"location": tmp_path} | options)
