"""From night to night no file is trained on twice, or left out, unless the program says so."""

import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from probes import send

import stepwise as sw
from stepwise.data.dataset import Dataset
from stepwise.data.ledger import Ledger

ROWS, MOST_FILES = 50, 8


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    return tmp_path_factory.mktemp("allowed")


@pytest.fixture(scope="module")
def cluster(root):
    with sw.local(1, 2, read_roots=root) as cluster:
        yield cluster


@pytest.fixture(params=["serial", "cluster"])
def session(request, cluster):
    with sw.serial() if request.param == "serial" else cluster.session(request.node.name) as opened:
        yield opened


@pytest.fixture
def folder(root, request):
    return root / request.node.name


def add(folder, *numbers, ballast=0):
    """Each row of each file has an id of its own."""
    folder.mkdir(parents=True, exist_ok=True)
    for number in numbers:
        table = {"id": np.arange(ROWS) + number * ROWS, "ballast": [b"x" * ballast] * ROWS}
        pq.write_table(
            pa.table(table), folder / f"{number}.parquet", compression="none", use_dictionary=False
        )
    return folder


def night(session, location, batch_size=8, init=None, **options):
    g = sw.Graph(init=init)
    data = sw.data.parquet(g, "train", location, {"id": "int64"}, batch_size, seed=1, window=16, **options)
    ids = sw.replicate(data.batch, 2)()["id"]
    return session.compile(updates=g.variable("seen", MOST_FILES * ROWS, "int64").scatter_add(ids, 1)), data


def passes(session):
    """How often each file has been trained on."""
    return np.trim_zeros(session.read("seen").reshape(MOST_FILES, ROWS).mean(axis=1), "b").tolist()


def is_even(session):
    return not session.read("seen").reshape(MOST_FILES, ROWS).std(axis=1).any()


@pytest.mark.parametrize("how", ["fit", "plain steps"])
def test_a_late_file_does_not_have_a_finished_night_trained_again(session, folder, how):
    step, data = night(session, add(folder, 0, 1))
    sw.fit(step, data) if how == "fit" else [step.run() for _ in range(data.steps)]
    step, data = night(session, add(folder, 2))
    with pytest.raises(
        sw.InvalidRequest, match=r"2 file\(s\) that this workspace has already read.*only_new"
    ):
        sw.fit(step, data)
    assert passes(session) == [1, 1]
    sw.fit(*night(session, folder, only_new=True))
    assert passes(session) == [1, 1, 1] and is_even(session)
    data.restart(session)
    sw.fit(step, data)
    assert passes(session) == [2, 2, 2]


@pytest.mark.parametrize("ballast", [0, 2000], ids=["small", "large"])
@pytest.mark.parametrize("change", ["rewritten", "copied", "moved", "renamed", "a night later"])
def test_nor_do_the_same_files_in_another_guise(session, folder, change, ballast):
    sw.fit(*night(session, location := add(folder / "monday", 0, ballast=ballast)))
    if change == "rewritten":
        os.utime(location / "0.parquet", (1, 1))
    elif change in ("copied", "moved"):
        location = shutil.copytree(
            location,
            folder / "copy",
            copy_function=getattr(shutil, "copy" if change == "copied" else "copy2"),
        )
    elif change == "renamed":
        (location / "0.parquet").rename(location / "first.parquet")
    else:
        sw.fit(*night(session, add(folder / "tuesday", 1)))
    with pytest.raises(sw.InvalidRequest, match="restart"):
        sw.fit(*night(session, location))
    assert set(passes(session)) == {1}


@pytest.mark.parametrize("how", ["resume", "compare_data"])
@pytest.mark.parametrize("only_new", [False, True])
def test_copies_of_large_unfinished_files_are_read_on_once_they_are_vouched_for(
    session, folder, how, only_new
):
    sw.fit(*night(session, add(folder / "old", 0, 1, ballast=2000), only_new=only_new), steps=5)
    copy = shutil.copytree(folder / "old", folder / "new", copy_function=shutil.copy)
    step, data = night(session, copy, only_new=only_new)
    with pytest.raises(sw.InvalidRequest, match="If they are copies"):
        sw.fit(step, data)
    if how == "resume":
        data.resume(session)
    else:
        step, data = night(session, copy, only_new=only_new, compare_data=False)
    sw.fit(step, data)
    assert passes(session) == [1, 1] and is_even(session)


@pytest.mark.parametrize("epochs", [1, 2])
@pytest.mark.parametrize("order", [None, "time"])
def test_only_new_ends_an_unfinished_pass_first_and_reads_each_row_once(session, folder, epochs, order):
    for numbers, steps in [([2, 5], 3), ([0], 4), ([6], 9 * epochs), ([1, 3], 1), ([4], None)]:
        step, data = night(session, add(folder, *numbers), only_new=True, epochs=epochs, order=order)
        sw.fit(step, data, steps=steps)
    assert passes(session) == [epochs] * 7 and is_even(session)
    with pytest.raises(sw.InvalidRequest, match="no new files"):
        sw.fit(step, data)
    with pytest.raises(sw.StepFailed, match="has ended"):
        step.run()
    latest = [add(folder, 7) / "7.parquet", folder / "6.parquet"]
    sw.fit(*night(session, latest, 10, only_new=True, files_expire=True))
    assert passes(session) == [epochs] * 7 + [1]


def test_what_is_finished_goes_back_with_the_weights(session, folder):
    monday = sw.fit(*night(session, add(folder, 0), only_new=True)).checkpoint
    sw.fit(*night(session, add(folder, 1), only_new=True))
    session.restore(monday)
    assert passes(session) == [1]
    sw.fit(*night(session, add(folder, 2), only_new=True))
    assert passes(session) == [1, 1, 1] and is_even(session)


def test_only_new_through_kills_and_a_program_that_is_run_again(tmp_path):
    with sw.local(2, 2, 2, read_roots=tmp_path) as cluster:
        with cluster.session("prod", run="monday") as session:
            sw.fit(*night(session, add(tmp_path, 0, 1), only_new=True), steps=4)
        victims = {2: "parameter-0", 11: "parameter-1", 14: "compute-0"}

        def disturb(index, _):
            if victim := victims.pop(index, None):
                send(cluster, victim, signal.SIGKILL)

        add(tmp_path, 2, 3)
        for steps in (17, None, None):
            with cluster.session("prod", run="tuesday") as session:
                sw.fit(*night(session, tmp_path, only_new=True), 2, 100, steps=steps, on_result=disturb)
                assert steps or (passes(session) == [1] * 4 and is_even(session) and not victims)


def test_a_program_of_two_nights_can_be_run_again(cluster, folder):
    add(folder, 0, 1)
    for steps in (3, None):
        with cluster.session(folder.name, run="week") as session:
            sw.fit(*night(session, folder / "0.parquet", only_new=True))
            sw.fit(*night(session, folder, only_new=True), steps=steps)
            assert steps or (passes(session) == [1, 1] and is_even(session))


def test_only_new_refuses_what_it_cannot_read_exactly_once(session, folder):
    step, data = night(session, add(folder, 0, 1), only_new=True)
    sw.fit(step, data, steps=3)
    before = session.read("seen")
    with pytest.raises(sw.GraphError, match="no file is read again"):
        data.restart(session)
    for location, batch_size in [(folder, 10), (folder / "0.parquet", 8)]:
        with pytest.raises(sw.InvalidRequest, match="must first end the pass"):
            sw.fit(*night(session, location, batch_size, only_new=True))
    with pytest.raises(sw.InvalidRequest, match=r"1.parquet, that has been rewritten"):
        sw.fit(*night(session, add(folder, 1, ballast=1), only_new=True))
    assert (session.read("seen") == before).all() and session.read("train/position") == 3


def test_files_that_make_no_whole_batch_wait_for_more(session, folder):
    options = {"batch_size": 2 * ROWS, "only_new": True, "drop_remainder": True}
    sw.fit(*night(session, add(folder, 0, 1), **options))
    with pytest.raises(sw.InvalidRequest, match="too few rows"):
        sw.fit(*night(session, add(folder, 2), **options))
    sw.fit(*night(session, add(folder, 3), **options))
    assert passes(session) == [1] * 4


def test_many_files_are_remembered_and_equal_ones_of_other_days_are_new(session, folder):
    for first, count in [(0, 300), (300, 300), (600, 1)]:
        for day in range(first, first + count):
            (folder / f"day={day}").mkdir(parents=True)
            pq.write_table(pa.table({"id": [0]}), folder / f"day={day}" / "part.parquet")
        sw.fit(*night(session, folder, 100, only_new=True))
        assert session.read("seen")[0] == first + count


@pytest.mark.parametrize(
    ("values", "kind", "mended"),
    [
        ([[42], ["42"]], sw.data.hashed(10**6), sw.data.hashed(10**6, ids="integer")),
        (
            [pa.array([7], pa.timestamp("ms")), pa.array([7000], pa.timestamp("us"))],
            "int64",
            sw.data.time("ms"),
        ),
    ],
    ids=["ids", "times"],
)
def test_a_column_keeps_its_meaning_from_night_to_night(session, folder, values, kind, mended):
    def reading(day, kind):
        g = sw.Graph()
        data = sw.data.parquet(g, "train", folder / f"{day}.parquet", {"x": kind}, 1)
        return session.compile(updates=g.variable("last", 1, "int64").assign(data.batch()["x"])), data

    folder.mkdir()
    for day, column in enumerate(values):
        pq.write_table(pa.table({"x": column}), folder / f"{day}.parquet")
    sw.fit(*reading(0, kind))
    monday, (step, data) = session.read("last"), reading(1, kind)
    for attempt in (lambda: sw.fit(step, data), lambda: data.restart(session)):
        with pytest.raises(sw.InvalidRequest, match=r"column 'x' holds .* in the files before"):
            attempt()
    assert sw.fit(*reading(1, mended)).steps == 1 and session.read("last") == monday


def test_and_through_a_warm_start_in_another_workspace(cluster, folder):
    def night(day, source, ids=None):
        g = sw.Graph()
        data = sw.data.parquet(g, "train", folder / f"{day}.parquet", {"x": sw.data.hashed(999, ids=ids)}, 1)
        init = sw.init.from_checkpoint(f"{folder.name}-{source}") if source else 0
        seen = g.variable("seen", 999, "int64", init)
        with cluster.session(f"{folder.name}-{day}") as session:
            sw.fit(session.compile(updates=seen.scatter_add(data.batch()["x"], 1)), data)
            return session.read(seen).max()

    folder.mkdir()
    for day, column in {"monday": [42], "tuesday": ["42"], "wednesday": [42]}.items():
        pq.write_table(pa.table({"x": column}), folder / f"{day}.parquet")
    night("monday", None)
    with pytest.raises(sw.InvalidRequest, match=r"starts from: column 'x' holds numbers.*ids='integer'"):
        night("tuesday", "monday")
    assert night("tuesday", "monday", "integer") == 2
    cluster.session(f"{folder.name}-monday").drop_workspace()
    with pytest.raises(sw.InvalidRequest, match="read to the end"):
        night("tuesday", "monday", "integer")
    assert night("wednesday", "tuesday") == 3


@pytest.mark.parametrize("seed", range(10))
def test_any_run_of_late_files_stops_and_restores_ends_with_each_row_once(tmp_path, seed):
    random, checkpoints = np.random.default_rng(seed), []
    late = random.permutation(MOST_FILES).tolist()
    with sw.serial() as session:
        while late:
            step, data = night(session, add(tmp_path, late.pop()), only_new=True)
            checkpoints.append(sw.fit(step, data, steps=int(random.integers(12))).checkpoint)
            assert session.read("seen").max() <= 1
            if late and random.random() < 0.3:
                session.restore(checkpoints[-2:][0])
        step, data = night(session, add(tmp_path / "last", 0).parent, only_new=True)
        data.resume(session)
        sw.fit(step, data)
        assert passes(session) == [2] + [1] * (MOST_FILES - 1) and is_even(session)


@pytest.mark.parametrize("begins_with_only_new", [False, True])
@pytest.mark.parametrize("empty", ["0-empty", "1-empty", "9-empty"])
def test_an_empty_file_does_not_shuffle_an_unfinished_pass_anew(tmp_path, empty, begins_with_only_new):
    pq.write_table(pa.table({"id": pa.array([], "int64")}), add(tmp_path, 0, 1, 2, 3) / f"{empty}.parquet")
    with sw.serial() as session:
        sw.fit(*night(session, tmp_path, only_new=begins_with_only_new), steps=9)
        for number, steps in (4, 3), (5, None):
            sw.fit(*night(session, add(tmp_path, number), only_new=True), steps=steps)
        assert passes(session) == [1] * 6 and is_even(session)


def compact(folder, name, keep=slice(None)):
    table = pq.read_table(parts := sorted(folder.iterdir()))[keep]
    for part in parts:
        part.unlink()
    pq.write_table(table, folder / name)


@pytest.mark.parametrize("name", ["all.parquet", "0.parquet"])
@pytest.mark.parametrize("keep", [slice(None), slice(1, None)], ids=["whole", "with a row deleted"])
def test_a_compaction_is_not_trained_on_again(session, folder, name, keep):
    add(folder / "monday", 0, 1)
    sw.fit(*night(session, folder, only_new=True))
    compact(folder / "monday", name, keep)
    add(folder / "tuesday", 2)
    step, data = night(session, folder, only_new=True)
    with pytest.raises(
        sw.InvalidRequest, match=rf"monday/{name}( in place of 2 |.* rewritten).*already_read"
    ):
        sw.fit(step, data)
    with pytest.raises(sw.GraphError, match="matches none"):
        data.resume(session, already_read="mon/*")
    data.resume(session, already_read="monday/*")
    sw.fit(step, data)
    add(folder / "monday", 3)
    sw.fit(*night(session, folder, only_new=True))
    assert passes(session) == [1] * 4 and is_even(session)


def repack(folder, numbers, name, change=lambda table: [table], keeps_parts=False):
    parts = [folder / "hourly" / f"{number}.parquet" for number in numbers]
    (folder / name).parent.mkdir(exist_ok=True)
    for at, table in enumerate(change(pq.read_table(parts))):
        pq.write_table(table, folder / f"{name}{at}.parquet", row_group_size=37)
    for part in () if keeps_parts else parts:
        part.unlink()


REPACKINGS = {
    "in order": lambda table: [table],
    "shuffled": lambda table: [table.take(np.random.default_rng(0).permutation(len(table)))],
    "dealt out": lambda table: [table[at::3] for at in range(3)],
    "filtered": lambda table: [table.filter(np.arange(len(table)) % ROWS != 2)],
    "retyped": lambda table: [pa.table({"more": table["id"], "id": table["id"].cast("int32")})],
}


@pytest.mark.parametrize("change", REPACKINGS)
@pytest.mark.parametrize(
    ("numbers", "name"), [((1, 2), "compacted/all"), ((1, 2, 3), "hourly/all"), ((3, 0, 1, 2), "daily/all")]
)
@pytest.mark.parametrize("files_expire", [False, True])
def test_nor_one_into_another_folder_or_with_new_rows(folder, numbers, name, change, files_expire):
    with sw.serial() as session:
        sw.fit(*night(session, add(folder / "hourly", 0, 1, 2).parent, only_new=True))
        repack(add(folder / "hourly", 3).parent, numbers, name, REPACKINGS[change])
        step, data = night(
            session, add(folder / "hourly", 4).parent, only_new=True, files_expire=files_expire
        )
        with pytest.raises(sw.InvalidRequest, match=r"compaction.*already_read"):
            sw.fit(step, data)
        data.resume(session, already_read=f"{name}*")
        sw.fit(step, data)
        assert passes(session) == [1, 1, 1, 3 not in numbers, 1]


@pytest.mark.parametrize("case", ["the parts stay", "a night later", "a ledger without samples"])
def test_nor_one_whose_parts_go_at_another_time(session, folder, case):
    sw.fit(*night(session, add(folder / "hourly", 0, 1, 2).parent, only_new=True))
    if case == "a ledger without samples":
        ledger = Ledger.decode({"files0": session.read("train/files0")})
        body = [
            word for row in (*ledger.meanings.items(), *(it[:6] for it in ledger.entries)) for word in row
        ]
        words = [1, 8 + len(body), *ledger[:4], len(ledger.meanings), 1, *body]
        session.write("train/files0", np.pad(words, (0, 1024 - len(words))))
    repack(folder, (1, 2), "_staged/all", keeps_parts=case != "a night later")
    sw.fit(*night(session, add(folder / "hourly", 3).parent, only_new=True, files_expire=True))
    (folder / "_staged").rename(folder / "daily")
    with pytest.raises(sw.InvalidRequest, match=r"daily/all0.parquet with rows of a file that has been read"):
        sw.fit(*night(session, folder, only_new=True))
    assert passes(session) == [1] * 4


@pytest.mark.parametrize("seed", range(4))
def test_a_sorted_compaction_of_uneven_ids_is_told_from_files_that_expire(tmp_path, seed):
    random, paths = np.random.default_rng(seed), [tmp_path / f"{hour}.parquet" for hour in range(7)]

    def rows():
        return pa.table({"user": random.zipf(1.3, 30_000) % 10**6, "item": random.zipf(1.2, 30_000) % 10**5})

    def train(session, *new):
        for path in new:
            pq.write_table(rows(), path)
        g, columns = sw.Graph(), {"user": sw.data.hashed(1000), "item": sw.data.key()}
        data = sw.data.parquet(g, "train", tmp_path, columns, 30_000, only_new=True, files_expire=True)
        sw.fit(session.compile(updates=g.variable("sum", ()).add(data.batch()["user"].sum())), data)

    with sw.serial() as session:
        train(session, *paths[:5])
        paths[0].unlink()
        train(session, *paths[5:7])
        merged = pa.concat_tables([pq.read_table(paths[1:4]), rows()])
        pq.write_table(merged.sort_by("user"), tmp_path / "merged.parquet")
        for path in paths[1:4]:
            path.unlink()
        with pytest.raises(sw.InvalidRequest, match="with rows of a file that has been read"):
            train(session)


def test_nor_is_a_sorted_compaction_of_repetitive_rows_trained_on(tmp_path):
    kept, merged, new = np.random.default_rng(0).integers(MOST_FILES * ROWS, size=(3, 10_000))
    with sw.serial() as session:
        pq.write_table(pa.table({"id": kept}), tmp_path / "0.parquet")
        pq.write_table(pa.table({"id": merged}), tmp_path / "1.parquet")
        sw.fit(*night(session, tmp_path, 10_000, only_new=True))
        (tmp_path / "1.parquet").unlink()
        pq.write_table(pa.table({"id": np.sort([*merged, *new])}), tmp_path / "2.parquet")
        with pytest.raises(sw.InvalidRequest, match=r"2.parquet in place of 1 .*files_expire=True"):
            sw.fit(*night(session, tmp_path, 10_000, only_new=True))
        assert session.read("seen").sum() == 20_000


@pytest.mark.parametrize("how", ["left out by a pattern", "deleted during a pass"])
def test_nor_if_its_part_is_still_there_or_went_before_it_came(tmp_path, how):
    kept, merged, new, late = np.random.default_rng(0).integers(MOST_FILES * ROWS, size=(4, 10_000))
    with sw.serial() as session:
        pq.write_table(pa.table({"id": kept}), tmp_path / "day-0.parquet")
        pq.write_table(pa.table({"id": merged}), part := tmp_path / "hour-0.parquet")
        sw.fit(*night(session, tmp_path, 5000, only_new=True))
        if how == "deleted during a pass":
            pq.write_table(pa.table({"id": late}), tmp_path / "day-1.parquet")
            sw.fit(*night(session, tmp_path, 5000, only_new=True), steps=1)
            part.unlink()
            sw.fit(*night(session, tmp_path, 5000, only_new=True))
        pq.write_table(pa.table({"id": np.sort([*merged, *new])}), tmp_path / "day-2.parquet")
        step, data = night(session, tmp_path / "day-*", 5000, only_new=True)
        with pytest.raises(sw.InvalidRequest, match=r"day-2.parquet in place of 1 "):
            sw.fit(step, data)
        data.resume(session, already_read="day-2*")
        pq.write_table(pa.table({"id": new[::2]}), tmp_path / "day-3.parquet")
        assert sw.fit(*night(session, tmp_path / "day-*", 5000, only_new=True)).steps == 1


@pytest.mark.parametrize("how", ["deleted", "no longer named"])
def test_a_file_that_goes_is_accounted_for_once(session, folder, how):
    sw.fit(*night(session, [add(folder / "old", 0), add(folder / "new", 1)], only_new=True))
    location = folder if how == "deleted" else folder / "new"
    if how == "deleted":
        shutil.rmtree(folder / "old")
    with pytest.raises(sw.InvalidRequest, match="no new files"):
        sw.fit(*night(session, location, only_new=True))
    add(folder / "new", 2)
    step, data = night(session, location, only_new=True)
    for _ in range(2):
        with pytest.raises(sw.InvalidRequest, match="in place of 1"):
            sw.fit(step, data)
    data.resume(session)
    sw.fit(step, data)
    add(folder / "new", 3)
    sw.fit(*night(session, location, only_new=True))
    (add(folder / "new", 4) / "1.parquet").unlink()
    with pytest.raises(sw.InvalidRequest, match="in place of 1"):
        sw.fit(*night(session, location, only_new=True))
    assert passes(session) == [1] * 4 and is_even(session)


@pytest.mark.parametrize("values", [1, 2, 10, 400])
@pytest.mark.parametrize("rows", [40, 400, 40_000])
def test_rows_that_are_equal_by_chance_do_not_stop_a_folder_whose_files_expire(tmp_path, values, rows):
    random = np.random.default_rng(0)
    with sw.serial() as session:
        for day in range(12):
            pq.write_table(
                pa.table({"id": random.integers(values, size=rows + day)}), tmp_path / f"{day}.parquet"
            )
            (tmp_path / f"{day - 3}.parquet").unlink(missing_ok=True)
            sw.fit(*night(session, tmp_path, rows, only_new=True, files_expire=True))
        assert session.read("seen").sum() == 12 * rows + sum(range(12))


@pytest.mark.parametrize(("rows", "group", "share"), [(250_000, 5000, 1 / 8), (50_000, 10_000, 1 / 2)])
def test_the_search_for_repacked_rows_reads_little_of_the_new_files(cluster, folder, rows, group, share):
    """That is two of their 40 columns, and the first of their row groups."""

    def bytes_read():
        with open("/proc/self/io") as counts:
            return int(counts.readline().split()[1])

    random, names = np.random.default_rng(0), [f"x{at}" for at in range(40)]
    with cluster.session(folder.name) as session:
        for day in range(4):
            table = pa.table({name: random.random(rows, np.float32) for name in names})
            pq.write_table(table, path := add(folder) / f"{day}.parquet", row_group_size=group)
            (folder / f"{day - 2}.parquet").unlink(missing_ok=True)
            before, g = bytes_read(), sw.Graph()
            data = sw.data.parquet(
                g, "train", folder, dict.fromkeys(names, "float32"), 50_000, only_new=True, files_expire=True
            )
            sw.fit(session.compile(updates=g.variable("sum", ()).add(data.batch()["x0"].sum())), data)
            assert not day or bytes_read() - before < path.stat().st_size * share


def test_nor_without_only_new(session, folder):
    sw.fit(*night(session, add(folder, 0, 1)))
    compact(folder, "all.parquet")
    with pytest.raises(sw.InvalidRequest, match=r"may be a compaction.*restart"):
        sw.fit(*night(session, folder))


@pytest.mark.parametrize("only_new", [False, True])
def test_old_files_may_be_deleted_as_new_ones_come(session, folder, only_new):
    sw.fit(*night(session, add(folder, 0, 1, 2), only_new=only_new))
    for number in range(3, 7):
        for old in sorted(folder.iterdir())[: 1 if only_new else None]:
            old.unlink()
        sw.fit(*night(session, add(folder, number), only_new=only_new, files_expire=True))
    assert passes(session) == [1] * 7


def test_only_new_gives_up_an_unfinished_pass_only_if_it_is_told_to(session, folder):
    sw.fit(*night(session, add(folder / "monday", 0), only_new=True), steps=2)
    monday, (step, data) = passes(session), night(session, add(folder / "tuesday", 1), only_new=True)
    with pytest.raises(sw.InvalidRequest, match="lacks the files of the last pass"):
        sw.fit(step, data)
    data.resume(session)
    sw.fit(step, data)
    assert passes(session) == [*monday, 1]


def test_only_new_never_puts_back_a_position_that_another_session_has_moved(cluster, folder, monkeypatch):
    with cluster.session(folder.name) as first, cluster.session(folder.name) as second:
        sw.fit(*(monday := night(first, add(folder, 0, 1), only_new=True)), steps=3)
        record = Dataset._record
        with monkeypatch.context() as patch, ThreadPoolExecutor(1) as pool:
            patch.setattr(Dataset, "_record", lambda *it: (pool.submit(monday[0].run).result(), record(*it)))
            with pytest.raises(sw.InvalidRequest, match="another session has moved"):
                sw.fit(*night(second, add(folder, 2), only_new=True))
        sw.fit(*night(second, folder, only_new=True))
        assert passes(second) == [1] * 3 and is_even(second)


@pytest.mark.parametrize("steps", [None, 5])
@pytest.mark.parametrize("where", ["serial", "cluster"])
def test_only_new_goes_on_through_a_models_warm_start(cluster, folder, where, steps):
    opener = sw.serial if where == "serial" else cluster.session
    old = opener(f"{folder.name}-0")
    sw.fit(*night(old, add(folder, 0, 1), only_new=True), steps=steps)
    for number in (2, 3):
        new = opener(f"{folder.name}-{number}")
        step, data = night(new, add(folder, number), init=sw.init.warm(old.workspace), only_new=True)
        old.drop_workspace()
        with pytest.raises(sw.StepFailed):
            step.run()
        sw.fit(step, data)
        assert passes(new) == [1] * (number + 1) and is_even(new)
        old = new
    old.close()


def test_ids_are_compared_with_a_source_whose_dataset_had_another_name(cluster, folder):
    def night(name, column, init):
        pq.write_table(pa.table({"x": column}), path := add(folder) / f"{name}.parquet")
        data = sw.data.parquet(g := sw.Graph(init=init), name, path, {"x": sw.data.hashed(999)}, 1)
        with cluster.session(f"renamed {name}") as session:
            update = g.variable("seen", 999, "int64").scatter_add(data.batch()["x"], 1)
            sw.fit(session.compile(updates=update), data)

    night("monday", [42], None)
    with pytest.raises(sw.InvalidRequest, match="starts from: column 'x' holds numbers"):
        night("tuesday", ["42"], sw.init.warm("renamed monday"))


@pytest.mark.parametrize("only_new", [False, True])
def test_a_workspace_that_kept_no_record_must_say_what_it_has_read(session, folder, only_new):
    sw.fit(*night(session, add(folder, 0, 1)))
    # This leaves it as release 0.2 did.
    session.drop("train/files0")
    session.write("train/order", session.read("train/order") * [1, 0, 1])
    step, data = night(session, add(folder, 2), only_new=only_new)
    with pytest.raises(sw.InvalidRequest, match="kept no record"):
        sw.fit(step, data)
    data.resume(session, already_read="[01].parquet") if only_new else data.restart(session)
    sw.fit(step, data)
    step, data = night(session, add(folder, 3), only_new=True)
    if not only_new:
        # A restart does not say what was read before it.
        with pytest.raises(sw.InvalidRequest, match="kept no record"):
            sw.fit(step, data)
        data.resume(session)
    sw.fit(step, data)
    assert passes(session) == ([1, 1, 1, 1] if only_new else [2, 2, 1, 1])
