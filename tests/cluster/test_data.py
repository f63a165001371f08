"""Each example once an epoch, whatever fails; and no file but those allowed, as they were."""

import fcntl
import os
import signal
import subprocess
import sys
import urllib.parse
from decimal import Decimal
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.fs
import pyarrow.parquet as pq
import pytest
import signals
from examples_on_disk import BUCKETS, COLUMNS, ROWS, Counter, tags, write
from probes import pids, send, state
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator
from waiting import PATIENCE_SECONDS

import stepwise as sw
from harness.seaweed import ACCESS_KEY, BUCKET, SECRET_KEY, Seaweed
from stepwise.bench import Options, run, verify_record


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    return tmp_path_factory.mktemp("allowed")


@pytest.fixture(scope="module")
def cluster(root):
    with sw.local(2, 3, machines=2, read_roots=root) as cluster:
        processes = pids(cluster)
        yield cluster
        assert pids(cluster) == processes


@pytest.fixture
def folder(root, request):
    folder = root / request.node.name
    folder.mkdir()
    return folder


@pytest.fixture(params=["serial", "cluster"])
def session(request, cluster):
    with sw.serial() if request.param == "serial" else cluster.session(request.node.name) as opened:
        yield opened


def reading(session, location, columns=COLUMNS, batch_size=64, replicas=None, **options):
    """A dataset, and a step that fetches its batch. A bag is fetched as NAME and NAME#."""
    data = sw.data.parquet(sw.Graph(), "data", location, columns, batch_size, **options)
    fetch = {}
    for name, value in (sw.replicate(data.batch, replicas)() if replicas else data.batch()).items():
        fetch |= (
            dict(zip((name, f"{name}#"), value, strict=True)) if isinstance(value, tuple) else {name: value}
        )
    return data, session.compile(fetch)


def epoch(data, step):
    batches = [future.result() for future in [step.submit() for _ in range(data.steps_per_epoch)]]
    return {name: np.concatenate([batch[name] for batch in batches]) for name in batches[0]}


def calm_state(location):
    with sw.serial() as serial:
        counter = Counter(serial, location)
        sw.fit(counter.step, counter.data)
        return state(serial)


@pytest.mark.parametrize(
    "options",
    [
        {"compression": "none", "use_dictionary": False, "data_page_size": 100, "write_batch_size": 10},
        {"compression": "snappy"},
        {"compression": "zstd", "data_page_version": "2.0", "data_page_size": 100, "write_batch_size": 10},
        {"compression": "gzip", "use_compliant_nested_type": False},
        {"compression": "lz4", "write_page_checksum": True, "row_group_size": 10_000},
    ],
    ids=lambda options: options["compression"],
)
def test_each_epoch_holds_every_row_once_in_another_order(session, folder, options):
    data, step = reading(session, write(folder, **options), replicas=4, seed=1, epochs=2, window=128)
    first, second = epoch(data, step), epoch(data, step)
    for got in (first, second):
        rows = got["row"]
        assert sorted(rows) == list(range(ROWS))
        assert got["pair"].tolist() == [[row / 4, -row] for row in rows] and (got["odd"] == rows % 2).all()
        assert (got["tags#"] == rows % 4).all()
        assert (got["tags"] == sw.data.hash_ids([tag for row in rows for tag in tags(row)], BUCKETS)).all()
        assert np.mean(np.diff(rows) == 1) < 0.05
    assert np.mean(first["row"] == second["row"]) < 0.05
    with pytest.raises(sw.StepFailed, match="has ended, after 2 epoch"):
        step.run()
    data.restart(session)
    assert (epoch(data, step)["row"] == first["row"]).all()


def test_without_a_seed_rows_come_in_order_and_a_remainder_can_be_dropped(session, folder):
    data, step = reading(session, write(folder), drop_remainder=True, window=100)
    assert data.batch()["pair"].shape == (64, 2)
    assert epoch(data, step)["row"].tolist() == list(range(ROWS // 64 * 64))


@pytest.mark.parametrize("transfer_dtype", ["float32", "bfloat16"])
def test_balance_deals_the_same_batches_by_length(session, folder, transfer_dtype):
    random = np.random.default_rng(0)
    lengths = random.integers(4, size=250) * np.where(np.arange(250) < 63, 10, 1)
    bags = [[row] * length for row, length in enumerate(lengths)]
    columns = {"row": np.arange(250), "x": random.random(250, np.float32), "bag": bags}
    pq.write_table(pa.table(columns), folder / "0.parquet")
    kinds = {"row": "int64", "x": "float32", "bag": sw.data.bag("int64")}

    def batches(name, **options):
        data = sw.data.parquet(sw.Graph(), name, folder, kinds, 64, seed=1, **options)

        def tower():
            batch = data.batch()
            return batch["row"], batch["x"], *batch["bag"], batch["bag"].lengths.sum()

        step = session.compile(sw.replicate(tower, 4, transfer_dtype=transfer_dtype)())
        return [step.run().value for _ in range(data.steps)]

    for plain, dealt in zip(batches("plain"), batches("dealt", balance="bag"), strict=True):
        assert all(map(np.array_equal, plain[:4], dealt[:4]))
        assert dealt[4].max() <= dealt[4].mean() + lengths.max() < plain[4].max()
    with pytest.raises(sw.GraphError, match=r"balance names one of .*\['bag'\], not 'row'"):
        batches("wrong", balance="row")


def test_a_large_row_group_is_read_a_few_pages_at_a_time(session, folder):
    values = np.random.default_rng(0).integers(2**62, size=(300_000, 2))
    lists = pa.FixedSizeListArray.from_arrays(values.ravel(), 2)
    pq.write_table(pa.table({"row": np.arange(len(values)), "x": lists}), folder / "big.parquet")
    columns = {"row": "int32", "x": sw.data.vector(2, "int64")}
    got = epoch(*reading(session, folder / "big.parquet", columns, 30_000, replicas=3, seed=2))
    assert len(set(got["row"])) == len(values) and (got["x"] == values[got["row"]]).all()


def test_nulls_types_and_structs(session, folder):
    table = {
        "maybe": [1.5, None, 3.0],
        "lists": [[1, None], None, []],
        "unsigned": pa.array([2**32 - 1, 0, 1], pa.uint32()),
        "huge": pa.array([2**64 - 1, 0, 1], pa.uint64()),
        "user": [{"name": "é", "age": 3}, {"name": None, "age": 4}, {"name": "", "age": 5}],
    }
    pq.write_table(pa.table(table), folder / "a.parquet")
    columns = {
        "maybe": sw.data.column("float32", default=-1),
        "lists": sw.data.bag(sw.data.column("int32", default=-2)),
        "unsigned": "int64",
        "huge": sw.data.hashed(1000),
        "user.name": sw.data.hashed(1000, default=1000),
        "user.age": "float64",
    }
    got = {name: value.tolist() for name, value in epoch(*reading(session, folder, columns)).items()}
    assert got == {
        "maybe": [1.5, -1, 3],
        "lists": [1, -2],
        "lists#": [2, 0, 0],
        "unsigned": [2**32 - 1, 0, 1],
        "huge": sw.data.hash_ids([2**64 - 1, 0, 1], 1000).tolist(),
        # The published XXH3-64 of no bytes, so that ids can never change unnoticed.
        "user.name": [sw.data.hash_ids("é", 1000), 1000, 0x2D06800538D394C2 % 1000],
        "user.age": [3, 4, 5],
    }
    wrong = [
        ("absent", "int64", sw.GraphError, "no such column, only maybe, lists"),
        ("maybe", "float32", sw.StepFailed, "row 1 holds a null"),
        ("maybe", "int64", sw.StepFailed, "holds a float"),
        ("maybe", sw.data.bag("float32"), sw.GraphError, "not lists"),
        ("lists", "int64", sw.GraphError, "holds lists"),
        (
            "lists",
            sw.data.vector(2, sw.data.column("int64", default=0)),
            sw.StepFailed,
            "row 2 holds 0 values, not 2",
        ),
        ("unsigned", "int32", sw.StepFailed, "4294967295, which does not fit"),
        ("huge", "int64", sw.StepFailed, "too large"),
        ("user", "int64", sw.GraphError, "several fields"),
        ("user.name", "int64", sw.GraphError, "holds a string"),
    ]
    for name, kind, error, reason in wrong:
        with pytest.raises(error, match=f"a.parquet, column '{name}': .*{reason}"):
            reading(session, folder, {name: kind}, epochs=2)[1].run()
    assert session.read("data/position") == 1


def test_histories_are_cut_or_padded(session, folder):
    pq.write_table(pa.table({"seen": [[1, 2, 3, 4], [5], None, [6, 7, 8]]}), folder / "a.parquet")
    expected = {
        ("last", "right"): [[2, 3, 4], [5, -1, -1], [-1, -1, -1], [6, 7, 8]],
        ("first", "left"): [[1, 2, 3], [-1, -1, 5], [-1, -1, -1], [6, 7, 8]],
    }
    for (keep, side), rows in expected.items():
        column = sw.data.padded(3, "int32", fill=-1, keep=keep, side=side)
        assert epoch(*reading(session, folder, {"seen": column}, epochs=2))["seen"].tolist() == rows


@pytest.mark.parametrize("other_layout", [False, True])
def test_lists_of_structs_decimals_and_halves(session, folder, other_layout):
    prices = [Decimal("-1.25"), Decimal("0.10"), None]
    table = {
        "events": [[{"item": 7, "at": {"hour": 1.5}}, {"item": 8, "at": None}], [], None],
        "counts": pa.array([[("a", 1), ("b", 2)], [("c", 3)], []], pa.map_(pa.string(), pa.int32())),
        "small": pa.array(prices, pa.decimal128(5, 2)),
        "large": pa.array([Decimal(-(10**45)), *prices[1:]], pa.decimal256(60, 2)),
        "id": pa.array([Decimal(2**60 + 1), Decimal(-3), Decimal(0)], pa.decimal128(38, 0)),
        "half": np.array([0.5, -65504, 2**-24], "float16"),
    }
    layout = {"use_compliant_nested_type": not other_layout, "store_decimal_as_integer": other_layout}
    pq.write_table(pa.table(table), folder / "a.parquet", **layout)
    number = sw.data.column("float64", default=9)
    columns = {"events.item": sw.data.bag("int64"), "events.at.hour": sw.data.padded(2, number)}
    columns |= {"counts.value": sw.data.bag("int32"), "small": number, "large": number}
    got = epoch(*reading(session, folder, columns | {"id": "int64", "half": "float32"}))
    assert {name: value.tolist() for name, value in got.items()} == {
        "events.item": [7, 8],
        "events.item#": [2, 0, 0],
        "events.at.hour": [[1.5, 9], [0, 0], [0, 0]],
        "counts.value": [1, 2, 3],
        "counts.value#": [2, 1, 0],
        "small": [-1.25, 0.1, 9],
        "large": [pytest.approx(-1e45), 0.1, 9],
        "id": [2**60 + 1, -3, 0],
        "half": [0.5, -65504, 2**-24],
    }


def test_a_corrupt_or_changed_file_fails_the_step_until_it_is_mended(session, folder):
    path = write(folder, write_page_checksum=True) / "0.parquet"
    sound, before = path.read_bytes(), path.stat()
    data, step = reading(session, folder)
    chunk = pq.read_metadata(path).row_group(0).column(1)
    at = chunk.dictionary_page_offset + chunk.total_compressed_size // 2

    def put(contents: bytes, later: int = 0) -> None:
        path.write_bytes(contents)
        os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns + later))

    harms = {
        "0.parquet, column 'pair'": lambda: put(sound[:at] + bytes([sound[at] ^ 1]) + sound[at + 1 :]),
        "0.parquet: it has changed": lambda: put(sound, later=10**9),
        "0.parquet: it has chang": lambda: put((folder / "3.parquet").read_bytes()),
        "0.parquet: it is not a Parquet file": lambda: put(sound[:-100]),
        "0.parquet: No such file": path.unlink,
        "0.parquet: it is not a plain file": lambda: os.mkfifo(path),
    }
    for message, harm in harms.items():
        harm()
        with pytest.raises(sw.StepFailed, match=message):
            step.run()
    path.unlink()
    put(sound)
    assert epoch(data, step)["row"].tolist() == list(range(ROWS))


def test_a_step_whose_file_system_hangs_fails_and_holds_up_no_other(cluster, folder):
    hung, well = write(folder / "hung"), write(folder / "well")
    with cluster.session("hung") as session, cluster.session("beside the hung") as neighbour:
        data, step = reading(session, hung)
        # Opening a file blocks while another process has a lease on it. That one is told by a signal.
        with open(hung / "0.parquet", "rb") as leased:
            try:
                fcntl.fcntl(leased, fcntl.F_SETSIG, signal.SIGURG)
                fcntl.fcntl(leased, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            except OSError as error:
                pytest.skip(f"this file system gives no leases: {error}")
            pending = step.submit()
            assert epoch(*reading(neighbour, well))["row"].tolist() == list(range(ROWS))
            with pytest.raises(sw.Unavailable, match="hung: the file system does not answer"):
                pending.result()
        assert epoch(data, step)["row"].tolist() == list(range(ROWS))


def test_no_damage_to_a_file_kills_a_task(cluster, folder):
    path, random = write(folder, compression="none") / "0.parquet", np.random.default_rng(0)
    sound, failures = path.read_bytes(), 0
    with cluster.session("damage") as session:
        _, step = reading(session, path, batch_size=700, epochs=None, compare_times=False)
        for _ in range(300):
            damaged = np.frombuffer(sound, np.uint8).copy()
            damaged[random.integers(len(sound), size=3)] = random.integers(256, size=3)
            (folder / "draft").write_bytes(damaged.tobytes())
            (folder / "draft").replace(path)
            if error := step.submit().exception():
                assert isinstance(error, sw.StepFailed) and "0.parquet" in str(error)
                failures += 1
    assert failures > 50


def test_a_position_is_not_taken_into_another_order(session, folder):
    reading(session, write(folder), seed=1)[1].run()
    for change in ({"seed": 2}, {"batch_size": 32}, {"replicas": 2}):
        data, step = reading(session, folder, **{"seed": 1, **change})
        with pytest.raises(sw.StepFailed, match="not those that its position was counted in"):
            step.run()
    data.restart(session)
    assert sorted(epoch(data, step)["row"]) == list(range(ROWS))


def test_nothing_outside_the_roots_is_read(cluster, root, folder, tmp_path):
    secret, beside = write(tmp_path / "secret"), write(root.with_name(root.name + "-not"))
    (folder / "link").symlink_to(secret)
    (folder / "files").mkdir()
    (folder / "files" / "a.parquet").symlink_to(secret / "0.parquet")
    with cluster.session("escapes") as session:

        def attempt(location, **forged):
            data = sw.data.parquet(sw.Graph(), "data", location, COLUMNS, 64)
            # A client of someone's own making need not tidy its paths.
            data._folder = forged.get("folder", data._folder)
            data._files[0]["name"] = forged.get("name", data._files[0]["name"])
            step = session.compile(data.batch()["row"])
            data.restart(session)
            return step.submit().exception()

        escapes = [
            attempt(secret),
            attempt(beside),
            attempt(folder / "link"),
            attempt(folder / "files"),
            attempt(secret, folder=f"{root}/{os.path.relpath(secret, root)}"),
            attempt(secret, folder=str(root), name=os.path.relpath(secret / "0.parquet", root)),
            attempt(secret, folder=str(folder / "link"), name="absent.parquet"),
            attempt(secret, folder="s3://anything"),
        ]
        for error in escapes:
            assert isinstance(error, sw.StepFailed) and "not under a root" in str(error)
        (folder / "inside").symlink_to(write(folder / "real"))
        assert attempt(folder / "inside") is None
    with sw.local(1, 1) as closed, pytest.raises(sw.StepFailed, match="not under a root"):
        reading(closed.session(), folder / "real")[1].run()


def test_kills_and_rollbacks_leave_each_example_trained_on_once_an_epoch(tmp_path):
    folder, logs, losses = write(tmp_path / "data"), tmp_path / "logs", {}
    with sw.local(3, 3, 3, masters=3, read_roots=folder) as cluster, cluster.session() as session:
        victims = {20: "compute-0", 70: "parameter-1", 100: "leader", 130: "compute-2", 190: "parameter-0"}

        def disturb(index: int, result: sw.Result) -> None:
            losses[index] = result["loss"]
            if victim := victims.pop(index, None):
                send(cluster, cluster.leader().name if victim == "leader" else victim, signal.SIGKILL)

        counter = Counter(session, folder)
        report = sw.fit(counter.step, counter.data, save_every=50, on_result=disturb, logdir=logs)
        assert report.steps == counter.data.steps == 252 and report.lost_steps > 0
        assert (session.read(counter.seen) == 1).all()
        assert state(session) == calm_state(folder)

    events = EventAccumulator(str(logs)).Reload()
    assert [(event.step, event.value) for event in events.Scalars("loss")] == sorted(losses.items())


def test_a_fit_ends_with_the_data_wherever_it_begins(session, folder):
    counter = Counter(session, write(folder))
    counter.step.run()
    assert sw.fit(counter.step, counter.data, steps=30).steps == 30
    assert sw.fit(counter.step, counter.data, steps=50, name="night").steps == 50
    assert sw.fit(counter.step, counter.data, name="night").steps == 252 - 31
    with pytest.raises(sw.InvalidRequest, match="nothing to train on"):
        sw.fit(counter.step, counter.data)
    assert state(session) == calm_state(folder)


def test_steps_that_committed_behind_a_failed_one_do_not_shorten_the_epoch(session, folder):
    g = sw.Graph()
    data = sw.data.parquet(g, "data", write(folder), COLUMNS, 64)
    step = session.compile(data.batch()["row"], g.variable("steps", ()).add(1))
    # As a loop leaves them when its fourth step alone has failed.
    for index in (0, 1, 2, 4, 5, 6):
        step.run(key=f"{session.run}/night/{index}")
    sw.fit(step, data, name="night")
    assert session.read(data.position) == data.steps


def test_a_dataset_that_is_made_inside_a_replica_moves_on_by_one(session, folder):
    g = sw.Graph()
    rows = sw.replicate(lambda: sw.data.parquet(g, "data", write(folder), COLUMNS, 64).batch()["row"], 4)()
    session.compile(rows).run()
    assert session.read("data/position") == 1


def test_s3_is_read_with_the_operators_credentials_and_a_frozen_server_holds_up_no_one_else(tmp_path):
    server, local = Seaweed(tmp_path / "seaweed"), write(tmp_path / "data")
    try:
        server.start()
        endpoint = urllib.parse.parse_qs(server.url("").partition("?")[2])["endpoint"][0]
        s3 = pyarrow.fs.S3FileSystem(access_key=ACCESS_KEY, secret_key=SECRET_KEY, endpoint_override=endpoint)
        for prefix in ("open/data", "opened"):
            for file in local.glob("*.parquet"):
                with s3.open_output_stream(f"{BUCKET}/{prefix}/{file.name}") as stream:
                    stream.write(file.read_bytes())
        with sw.local(1, 1, read_roots=[server.url("open"), local]) as cluster:
            with pytest.raises(sw.StepFailed, match="not under a root") as refused:
                reading(cluster.session("outside"), server.url("opened"))[1].run()
            assert SECRET_KEY not in str(refused.value)

            session, neighbour = cluster.session("s3"), cluster.session("neighbour")
            counter, other = Counter(session, server.url("open/data")), Counter(neighbour, local)
            signals.send(server.process.pid, signal.SIGSTOP)
            stuck = counter.step.submit()
            other.step.run(), other.step.run()
            assert not stuck.done()
            assert isinstance(stuck.exception(), sw.Unavailable)
            assert "does not answer" in str(stuck.exception()) and ".parquet" in str(stuck.exception())
            signals.send(server.process.pid, signal.SIGCONT)

            sw.fit(counter.step, counter.data)
            assert state(session) == calm_state(server.url("open/data"))
            # Only the record of where the files were differs from that of local ones.
            assert state(session) | {"data/files0": None} == calm_state(local) | {"data/files0": None}
    finally:
        server.stop()


FORKING = """
import os, signal, sys, stepwise as sw

def read():
    signal.alarm(int(sys.argv[2]))
    data = sw.data.parquet(sw.Graph(), "data", sys.argv[1], {"id": "int64"}, 10)
    step = sw.serial().compile(data.batch()["id"])
    assert step.run().value.tolist() == list(range(10))

read()
children = []
while len(children) < 3 and all(children):
    children.append(os.fork())
for _ in range(10):
    read()
if not all(children):
    os._exit(0)
assert [os.waitpid(child, 0)[1] for child in children] == [0] * 3
"""


def test_a_program_and_its_forks_read_s3_side_by_side(tmp_path):
    server = Seaweed(tmp_path / "seaweed")
    try:
        server.start()
        endpoint = urllib.parse.parse_qs(server.url("").partition("?")[2])["endpoint"][0]
        s3 = pyarrow.fs.S3FileSystem(access_key=ACCESS_KEY, secret_key=SECRET_KEY, endpoint_override=endpoint)
        pq.write_table(pa.table({"id": np.arange(10)}), f"{BUCKET}/data/part.parquet", filesystem=s3)
        subprocess.run(
            [sys.executable, "-c", FORKING, server.url("data"), str(int(PATIENCE_SECONDS))], check=True
        )
    finally:
        server.stop()


def test_the_benchmark_reads_parquet(tmp_path):
    size = {"parameter_tasks": 2, "compute_tasks": 3, "masters": 1, "shard_mb": 1}
    record = str(tmp_path / "run.json")
    assert run(Options(input="parquet", steps=600, verify=True, record=record, **size))["verified"]
    assert verify_record(record)["verified"]


def test_the_movielens_example_matches_pytorch():
    example = Path(__file__).parents[2] / "examples" / "movielens" / "train.py"
    subprocess.run([sys.executable, example], check=True)
