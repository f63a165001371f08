"""With its default settings, a dataset does not train again on rows that a compaction has moved."""

import shutil
import uuid

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import stepwise as sw


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with sw.local(1, 1, read_roots=tmp_path_factory.getbasetemp()) as cluster:
        yield cluster


@pytest.fixture(params=["serial", "cluster"])
def session(request, cluster):
    with sw.serial() if request.param == "serial" else cluster.session(uuid.uuid4().hex) as session:
        yield session


def write(path, ids):
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table({"id": ids, "odd": np.asarray(ids) % 2}), path)


def night(session, location, restart=False, **options):
    g = sw.Graph()
    data = sw.data.parquet(g, "logs", location, {"id": "int64", "odd": "int64"}, 500, **options)
    step = session.compile(updates=g.variable("seen", (40_000,)).scatter_add(data.batch()["id"], 1.0))
    if restart:
        data.restart(session)
    sw.fit(step, data)
    return session.read("seen")


COMPACTIONS = {
    "merged with new rows": (["0.parquet", "1.parquet"], {"all.parquet": np.arange(300)}),
    "shuffled among them": (
        ["0.parquet", "1.parquet"],
        {"all.parquet": np.random.default_rng(0).permutation(900)},
    ),
    "dealt out": (["0.parquet", "1.parquet"], {f"p{it}.parquet": np.arange(it, 330, 3) for it in range(3)}),
    "one has expired": (["0.parquet", "1.parquet"], {"all.parquet": np.arange(100, 450)}),
    "folders have gone": (["a/0.parquet", "b/1.parquet"], {"c/all.parquet": np.arange(300)}),
    "appended to": (["0.parquet"], {"0.parquet": np.arange(300)}),
    "written over": (["0.parquet", "1.parquet"], {"1.parquet": np.arange(100, 450)}),
}


@pytest.mark.parametrize("case", COMPACTIONS)
def test_a_compaction_is_refused_until_the_program_asks_for_its_rows(session, tmp_path, case):
    (before, after), logs = COMPACTIONS[case], tmp_path / "logs"
    for day, name in enumerate(before):
        write(logs / name, np.arange(100) + 100 * day)
    once = night(session, logs)
    shutil.rmtree(logs)
    for name, ids in after.items():
        write(logs / name, ids)
    with pytest.raises(sw.InvalidRequest, match="rows of a file that has been read and is gone"):
        night(session, logs)
    assert (session.read("seen") == once).all()
    assert night(session, logs, restart=True).sum() == 100 * len(before) + sum(map(len, after.values()))


def test_so_is_one_of_more_files_than_are_sampled_and_a_night_late(session, tmp_path):
    logs = tmp_path / "logs"
    for part in range(300):
        write(logs / f"{part:03}.parquet", np.arange(100) + 100 * part)
    night(session, logs)
    shutil.rmtree(logs)
    write(logs / "next.parquet", np.arange(30_000, 30_100))
    night(session, logs)
    shutil.rmtree(logs)
    write(logs / "late.parquet", [*range(20_000, 30_000), *range(31_000, 31_100)])
    with pytest.raises(sw.InvalidRequest, match="as after a compaction"):
        night(session, logs)
    assert session.read("seen").max() == 1


def test_a_folder_may_have_new_rows_each_night_even_if_its_files_repeat_each_other(session, tmp_path):
    for day in range(3):
        shutil.rmtree(tmp_path / "logs", ignore_errors=True)
        for copy in range(day + 1):
            write(tmp_path / "logs" / f"{day}-{copy}.parquet", np.arange(100 + day) + 200 * day)
        counts = night(session, tmp_path / "logs")
    assert counts[[0, 200, 400]].tolist() == [1, 2, 3]


@pytest.mark.parametrize("where", ["a new folder", "beside the last", "in its place, as the program says"])
def test_a_sliding_window_may_repeat_rows(session, tmp_path, where):
    for day in range(3):
        path = tmp_path / (f"{day}" if where == "a new folder" else "logs") / f"{day}.parquet"
        if expire := where.startswith("in its place"):
            shutil.rmtree(path.parent, ignore_errors=True)
        write(path, np.arange(10 * day, 1000 + 100 * day))
        counts = night(session, path if where == "beside the last" else path.parent, files_expire=expire)
    assert counts[500] == 3


@pytest.mark.parametrize(
    ("batches", "why"), [(5, "cut short before it had sampled"), (1030, "rows of a file")]
)
def test_a_loop_that_is_killed_leaves_samples_or_else_a_refusal(session, tmp_path, batches, why):
    def end(index, _):
        if index == batches:
            raise SystemExit

    write(tmp_path / "0.parquet", np.arange(1100))
    g = sw.Graph()
    data = sw.data.parquet(g, "logs", tmp_path, {"id": "int64", "odd": "int64"}, 1)
    step = session.compile(updates=g.variable("seen", (40_000,)).scatter_add(data.batch()["id"], 1.0))
    with pytest.raises(SystemExit):
        sw.fit(step, data, on_result=end)
    (tmp_path / "0.parquet").unlink()
    write(tmp_path / "1.parquet", np.arange(2000))
    with pytest.raises(sw.InvalidRequest, match=why):
        night(session, tmp_path)
    assert session.read("seen").max() == 1
