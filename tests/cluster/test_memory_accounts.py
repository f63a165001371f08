"""Whatever a request sizes on a task is counted before it is allocated, so the task stays near its limit."""

from __future__ import annotations

import json
import re
import struct
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import crafted_parquet as crafted
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from waiting import eventually

import stepwise as sw
from stepwise import _core

MIB = 1 << 20
LIMIT = 128 * MIB
# A step that is refused memory gets the second if it could fit nowhere.
REFUSALS = (sw.StepFailed, sw.PlacementError)


class Tasks:
    """A cluster, one user's session, and the memory that the workers have taken since they began."""

    def __init__(self, cluster: sw.LocalCluster):
        self.cluster, self.session = cluster, cluster.session("greedy", user="mallory")
        eventually(lambda: all(node.pid for node in cluster.nodes()))
        self._before = {node.pid: self._peak(node.pid) for node in cluster.nodes() if node.role != "master"}

    @staticmethod
    def _peak(pid: int) -> int:
        return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) << 10

    def growth(self) -> int:
        return max(self._peak(pid) - before for pid, before in self._before.items())


@pytest.fixture
def tasks(tmp_path: Path) -> Iterator[Tasks]:
    memory = {"parameter_memory": "128MiB", "compute_memory": "128MiB"}
    with sw.local(1, 1, machines=2, tls=True, read_roots=tmp_path, **memory) as cluster:
        tasks = Tasks(cluster)
        yield tasks
        tasks.session.close(wait=False)


def zero_ids(g: sw.Graph) -> sw.Tensor:
    return sw.broadcast_to(g.constant(np.int32(0)), (g.input("count", (), "int64"),))


def test_routing_a_lookups_ids_is_counted(tasks):
    g = sw.Graph()
    table = g.variable("table", (1000,), "bool", shards=2)
    step = tasks.session.compile(table[zero_ids(g)].any())
    assert not step.run({"count": 1_000_000}).value
    # The ids fit in a task. An agent routes them, and has 1 GiB.
    with pytest.raises(REFUSALS, match="does not fit in memory"):
        step.run({"count": 30_000_000})
    assert tasks.growth() < 1024 * MIB


def test_dealing_out_a_scatter_takes_no_more_than_its_tensors(tasks):
    g = sw.Graph()
    table, ids = g.variable("table", (1000,), "bool", shards=2), zero_ids(g)
    step = tasks.session.compile(None, table.scatter_assign(ids, ids == 0))
    step.run({"count": 2_000_000})
    with pytest.raises(REFUSALS, match="does not fit in memory"):
        step.run({"count": 20_000_000})
    assert tasks.growth() < 3 * LIMIT


def test_a_batch_of_narrow_rows_takes_no_more_than_its_tensors(tasks, tmp_path):
    count = 16_000_000
    pq.write_table(pa.table({"x": np.ones(count, bool)}), tmp_path / "flags.parquet")
    data = sw.data.parquet(sw.Graph(), "flags", tmp_path, {"x": "bool"}, count, window=count // 16)
    with suppress(*REFUSALS):
        assert tasks.session.compile(data.batch()["x"].all()).run().value
    assert tasks.growth() < 2 * LIMIT


def write_one_part(session: sw.Session, shape: tuple[int, ...], values: np.ndarray, times: int) -> None:
    """Runs a step that the Python API would not make, which writes one part so many times."""
    session.read(sw.Graph().variable("flags", shape, "bool"), [0])
    connection, upload = session._connection, 1
    address, *_ = connection.call({"Upload": [upload, 10 * MIB]})["addresses"]
    parts = [connection.native.upload_link(address, upload).send(range(len(values)), values)]
    graph, source = _core.Graph(), (np.False_[...], json.dumps({"Upload": parts}))
    variable = graph.declare("flags", ("bool", list(shape)), (1, 1), source, None, "")
    operation = json.dumps({"Update": [variable, "ScatterUpload"]})
    step = graph.prune([], [], [graph.add(operation, [], None, "")[0] for _ in range(times)])
    compiled, *_ = connection.native.compile(step, '"cost"')
    connection.native.run(compiled, "write", _core.Feeds(step, []))


def test_many_writes_of_one_part_are_counted_before_they_are_read(tasks):
    with pytest.raises(REFUSALS, match="task_memory"):
        write_one_part(tasks.session, (1024, 32768), np.ones((15, 32768), bool), 1500)
    assert tasks.growth() < 2 * LIMIT
    tasks.session.write("flags", np.ones((1, 32768), bool), rows=[3])


def test_a_part_of_empty_rows_is_refused_before_its_ids_are_listed(tasks):
    with pytest.raises(sw.StepFailed, match="do not fit"):
        write_one_part(tasks.session, (60_000_000,), np.zeros((60_000_000, 0), bool), 1)
    assert tasks.growth() < 2 * LIMIT


def compile_spread_write(session: sw.Session, rows: int, count: int) -> sw.CompiledStep:
    """It writes so many flags of a new variable, evenly spaced from its input `first`."""
    g = sw.Graph()
    flags = g.variable("flags", (rows,), "bool", init=True)
    with g.place(near=flags):
        ids = sw.arange(count) * (rows // count) + g.input("first", (), "int64")
        return session.compile(None, flags.scatter_assign(ids, ids < 0))


def test_a_pinned_version_takes_memory_for_the_rows_that_it_keeps(tasks):
    step = compile_spread_write(tasks.session, 64_000_000, 100)
    for first in range(30):
        tasks.session._connection.call("Pin")
        step.run({"first": first})
    assert tasks.growth() < 2 * LIMIT


def test_a_write_is_charged_for_the_copy_that_each_pinned_version_takes(tasks):
    g, session = sw.Graph(), tasks.session
    table, count = g.variable("table", (1_000_000,), "int32"), g.input("count", (), "int64")
    with g.place(near=table):
        ids = sw.arange(count)
        step = session.compile(None, table.scatter_add(ids, ids.astype("int32")))
    pins = []
    for _ in range(100):
        pins.append(session._connection.call("Pin")[0])
        step.run({"count": 1})
    # Their copies of this write would take three times the task's memory, so they go to disk first.
    step.run({"count": 1_000_000})
    step.run({"count": 1})
    for pin in pins:
        session._connection.native.unpin(pin)
    assert session.read(table, [999_999]).tolist() == [999_999]
    assert tasks.growth() < 2 * LIMIT


def test_warm_starts_take_turns_on_a_task(tasks):
    shape, source = (30 * 1024, 256), tasks.session
    source.compile(None, sw.Graph().variable("table", shape, init=1.0).add(1)).run()
    source.save()
    source.drop("table")
    sessions = [tasks.cluster.session(f"trial-{number}", user="mallory") for number in range(24)]

    def starts(session: sw.Session) -> bool:
        table = sw.Graph().variable("table", shape, init=sw.init.from_checkpoint("greedy"))
        with session, suppress(sw.PlacementError):
            assert (session.read(table, [shape[0] - 1]) == 2).all()
            return True
        return False

    with ThreadPoolExecutor(len(sessions)) as pool:
        assert sum(pool.map(starts, sessions)) >= 2
    assert tasks.growth() < 1.5 * LIMIT


def test_a_source_that_is_loaded_in_windows_is_copied_exactly():
    with sw.local(1, 0) as cluster, cluster.session("source") as source, cluster.session("copy") as copy:
        shape, random = (300_000, 64), np.random.default_rng(0)
        table = sw.Graph().variable("table", shape, init=sw.init.normal())
        source.read(table, [0])
        for rows in [np.arange(120_000, 140_000), np.arange(7, shape[0], 97), np.arange(131_000, 263_000, 3)]:
            source.write(table, random.random((len(rows), 64), "float32"), rows=rows)
            source.save()
        same = sw.Graph().variable("table", shape, init=sw.init.from_checkpoint("source"))
        assert np.array_equal(copy.read(same), source.read(table))


def test_the_large_headers_of_many_files_are_not_all_held_at_once(tasks, tmp_path):
    wanted = {"dtype": "F32", "shape": [1], "data_offsets": [0, 4]}
    header = json.dumps({"w": wanted} | {f"junk{number}": "x" * 4000 for number in range(4000)}).encode()
    (first := tmp_path / "file").write_bytes(struct.pack("<Q", len(header)) + header + struct.pack("<f", 7))
    g, paths = sw.Graph(), [tmp_path / str(number) for number in range(20)]
    for path in paths:
        path.hardlink_to(first)
    total = sum(
        g.variable(path.name, (1 << 16,), init=sw.init.from_file(path, "w", 0)).sum() for path in paths
    )
    assert tasks.session.compile(total).run().value == 7 * len(paths)
    assert tasks.growth() < 2 * LIMIT


def first_batch(session: sw.Session, folder: Path, column: object) -> sw.CompiledStep:
    batch = sw.data.parquet(sw.Graph(), "data", folder, {"x": column}, 1, window=1).batch()
    return session.compile(batch["x"])


def test_a_page_is_counted_before_it_is_decompressed(tasks, tmp_path):
    text = pa.table({"x": ["a" * (160 * MIB)]})
    pq.write_table(text, tmp_path / "0.parquet", compression="zstd", use_dictionary=False)
    with pytest.raises(REFUSALS, match=r"pages is too large.*task_memory"):
        first_batch(tasks.session, tmp_path, sw.data.hashed(10)).run()
    assert tasks.growth() < LIMIT


def test_a_footer_is_counted_before_it_is_read(tasks, tmp_path):
    pq.write_table(pa.table({"x": [1]}), path := tmp_path / "0.parquet")
    step = first_batch(tasks.session, tmp_path, "int64")
    with path.open("r+b") as file:
        file.seek(200 * MIB)
        file.write(struct.pack("<I", 190 * MIB) + b"PAR1")
    with pytest.raises(REFUSALS, match=r"footer is too large.*task_memory"):
        step.run()
    assert tasks.growth() < LIMIT


def test_a_row_of_very_many_values_is_counted_before_it_is_decoded(tasks, tmp_path):
    count = 25_000_000
    row = pa.ListArray.from_arrays([0, count], np.zeros(count, "int64"))
    pq.write_table(pa.table({"x": row}), tmp_path / "0.parquet")
    with pytest.raises(REFUSALS, match=r"pages is too large.*task_memory"):
        first_batch(tasks.session, tmp_path, sw.data.padded(1, "int64")).run()
    assert tasks.growth() < 2 * LIMIT


def test_a_page_of_very_many_short_rows_is_charged_only_for_those_that_are_decoded_at_once(tasks, tmp_path):
    # 80 million levels, in rows of 8. All the values are the dictionary's only entry.
    rows = 10_000_000
    repetitions, definitions = crafted.varint(2 * rows + 1) + b"\xfe" * rows, crafted.run(1, 8 * rows)
    levels = crafted.sized(repetitions) + crafted.sized(definitions)
    page = crafted.data_page(levels + b"\x01" + crafted.run(0, 8 * rows), 8 * rows, crafted.DICTIONARY)
    dictionary = crafted.dictionary_page(struct.pack("<q", 7), 1)
    (tmp_path / "0.parquet").write_bytes(crafted.file(dictionary + page, crafted.INT64, is_list=True))
    assert first_batch(tasks.session, tmp_path, sw.data.padded(8, "int64")).run().value.tolist() == [[7] * 8]


@pytest.mark.parametrize("name", crafted.BOMBS)
def test_a_crafted_file_takes_no_more_than_it_is_charged(tasks, tmp_path, name):
    contents, column, why = crafted.BOMBS[name]()
    (tmp_path / "0.parquet").write_bytes(contents)
    with pytest.raises(REFUSALS, match=why):
        first_batch(tasks.session, tmp_path, column).run()
    assert tasks.growth() < LIMIT * 3 // 2


def test_what_a_footer_says_beside_the_places_of_columns_takes_no_memory(tasks, tmp_path):
    page = crafted.data_page(struct.pack("<q", 7), 1)
    (tmp_path / "0.parquet").write_bytes(crafted.file(page, crafted.INT64, empty_notes=3_000_000))
    assert first_batch(tasks.session, tmp_path, "int64").run().value.tolist() == [7]
    assert tasks.growth() < LIMIT


def test_the_marks_of_a_shards_changed_rows_are_counted(tasks):
    step = compile_spread_write(tasks.session, 115_000_000, 5000)
    for first in range(6):
        step.run({"first": first})
        tasks.session.save()
    assert tasks.growth() < LIMIT * 5 // 4


@pytest.mark.parametrize("dtype", ["bool", "int32"])
def test_narrow_rows_that_share_their_marks_are_saved_cut_and_moved_exactly(dtype):
    rows, random = 30_011, np.random.default_rng(0)
    with sw.local(3, 0, machines=3) as cluster, cluster.session("narrow") as session:
        flags, expected = sw.Graph().variable("flags", (rows,), dtype), np.zeros(rows, dtype)
        session.read(flags, [0])
        for turn in range(8):
            ids = np.unique([0, rows - 1, *random.integers(rows, size=40)])
            expected[ids] = random.integers(2, size=len(ids))
            session.write("flags", expected[ids], rows=ids)
            if turn in (2, 4):
                session.reshard("flags", 5 - turn // 2)
            if turn == 6:
                assert cluster.drain(cluster.nodes("parameter")[0].machine, wait=60)
            session.save()
            with cluster.session(f"copy-{turn}") as copy:
                same = sw.Graph().variable("flags", (rows,), dtype, init=sw.init.from_checkpoint("narrow"))
                assert np.array_equal(copy.read(same), expected)
        assert np.array_equal(session.read("flags"), expected)


def test_the_answers_to_reads_are_counted(tasks):
    table = sw.Graph().variable("table", (112, MIB // 4), init=1.0)
    for row in range(112):  # A row takes no memory until it is written.
        tasks.session.write(table, 2.0, rows=[row])
    with suppress(sw.Overloaded), ThreadPoolExecutor(32) as pool:
        list(pool.map(lambda _: len(tasks.session.read(table, [0] * 8)), range(96)))
    assert tasks.growth() < LIMIT * 5 // 4
