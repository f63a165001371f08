"""Requests that are each within the limits, and that once overwhelmed the leader or a task."""

from __future__ import annotations

import os
import re
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from waiting import eventually

import stepwise as sw
from harness import folders
from stepwise._session.connection import Call
from stepwise.data.dataset import Options, Order
from stepwise.data.survey import File, Survey

MIB = 1 << 20


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[sw.LocalCluster]:
    memory = {"parameter_memory": "128MiB", "compute_memory": "128MiB"}
    with sw.local(2, 2, machines=4, tls=True, read_roots=tmp_path, **memory) as cluster:
        yield cluster


@pytest.fixture
def session(cluster: sw.LocalCluster) -> Iterator[sw.Session]:
    session = cluster.session("flood", user="mallory")
    yield session
    session.close(wait=False)


def peak_bytes(pid: int) -> int:
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) << 10


def variable_on(session: sw.Session, task: str, mebibytes: int) -> str:
    g = sw.Graph()
    with g.place(task=task):
        session.compile(g.variable(task, (mebibytes * 1024, 256), "float32", 1.0)[0]).run()
    return task


def chain(length: int, file: str = "model.py") -> sw.Tensor:
    """So many operations, which seem to have been written in that file."""
    names = {"x": sw.Graph().input("x", (), "int64")}
    exec(compile(f"for _ in range({length}): x = -x", file, "exec"), names)
    return names["x"]


def test_requests_that_fall_due_at_once_are_answered_a_few_at_a_time(cluster, session):
    g = sw.Graph()
    count = g.input("i", (), "int64")
    step = session.compile(count + 1)
    for future in [step.submit({"i": 0}, key=os.urandom(500).hex()) for _ in range(1000)]:
        future.result()
    running = session.compile(sw.while_loop(lambda i: i >= 0, lambda i: i, count)).submit({"i": 0})
    pages = [session._connection.start({"History": 0}, len) for _ in range(1000)]
    assert running.cancel()
    assert pages[20].result(60) == 1000
    assert peak_bytes(cluster.leader().pid) < 300 * MIB


def test_reads_of_many_shards_take_turns(cluster, session):
    session.compile(sw.Graph().variable("v", (8000,), "bool", shards=8000)[0]).run()
    snapshot, _ = session._connection.call("Pin")
    reads = [Call(session._connection) for _ in range(1000)]
    for read in reads:
        session._connection.native.start_read(read, snapshot, "v", range(8000))
    assert len(reads[3].result(60)) == 8000
    assert peak_bytes(cluster.leader().pid) < 300 * MIB


def test_the_leader_works_out_the_ids_of_only_so_many_variables(cluster, session):
    g = sw.Graph()
    ids = g.input("ids", (1000,), "int64")
    for _ in range(120):
        ids = abs(-ids)
    step = session.compile([g.variable(f"v{n}", (2,), "int64")[ids][0] for n in range(6000)])
    step.run({"ids": np.zeros(1000, "int64")})
    assert peak_bytes(cluster.leader().pid) < 300 * MIB


def test_a_variables_list_of_tasks_counts_as_a_record(cluster, session):
    cluster.allow(user="mallory", limits={"record_bytes": MIB})
    g = sw.Graph()
    with g.place(task=["parameter-0"] * 10_000), pytest.raises(sw.LimitExceeded, match="record_bytes"):
        session.compile(g.variable("v", (2,), "int64")[0])


def test_a_trace_of_a_huge_graph_has_fewer_steps(cluster, session):
    step = session.compile(chain(20_000, "f" * 500))
    trace = session._connection.start({"Trace": 32})
    for _ in range(32):
        step.run({"x": 1})
    trace.result()
    assert peak_bytes(cluster.leader().pid) < 300 * MIB


def test_a_long_line_is_cut_short(session):
    session.compile(chain(1, "f" * MIB)).run({"x": 1})
    assert 0 < len(str(session._connection.call({"Watch": [{"Plans": "flood"}, None]}))) < 10_000


def test_one_answer_shows_only_so_many_large_plans(session):
    steps = [session.compile(chain(25_000 + number)) for number in range(4)]
    for step in steps:
        step.run({"x": 1})
    assert len(session._connection.call({"Watch": [{"Plans": "flood"}, None]})) == 3


def test_moves_that_each_have_room_do_not_overfill_a_task_together(session):
    names = [variable_on(session, task, 80) for task in ("parameter-1", "compute-0", "compute-1")]
    moves = [session._connection.start({"Move": {"shards": [[it, 0]], "to": "parameter-0"}}) for it in names]
    errors = [type(error) for move in moves if (error := move.exception()) is not None]
    assert errors == [sw.PlacementError] * 2
    assert sum(info.homes == ("parameter-0",) for info in session.variables()) == 1


def test_few_moves_of_the_same_shards_may_wait(session):
    session.compile(sw.Graph().variable("v", (2,), "int64", shards=2)[0]).run()
    with pytest.raises(sw.Overloaded, match="too many moves"):
        session._connection.call({"Move": {"shards": [["v", 0]] * 30_000, "to": "parameter-0"}})


def test_more_shards_can_be_moved_than_are_copied_at_once(session):
    session.compile(sw.Graph().variable("v", (3000,), "int64", 7, shards=3000)[0]).run()
    session._connection.call({"Move": {"shards": [["v", at] for at in range(3000)], "to": "parameter-0"}})
    assert set(session.variables()[0].homes) == {"parameter-0"}
    assert (session.read("v") == 7).all()


def test_small_tensors_count_against_a_tasks_memory(session):
    g = sw.Graph()
    with g.place(task="parameter-0"):
        chain = [sw.arange(g.input("n", (), "int64"))]
        for _ in range(50_000):
            chain.append(sw.cumsum(chain[-1]))
        # Each is still needed once the last has been made.
        total = chain[-1]
        for link in reversed(chain):
            total = sw.cumsum(total) + link
    with pytest.raises(sw.StepFailed, match="task_memory"):
        session.compile(total[0]).run({"n": 511})


def test_pinned_versions_do_not_fill_a_tasks_disk(session):
    name, snapshots = variable_on(session, "parameter-0", 80), []

    def write() -> bool:
        try:
            return bool(session.write(name, np.float32(2), rows=slice(0, 20 * 1024)))
        except sw.Unavailable as error:
            assert "this task's disk" in str(error)
            return False

    while len(snapshots) < 12 and write():
        snapshots.append(session._connection.call("Pin")[0])
    assert 3 <= len(snapshots) < 12
    for snapshot in snapshots:
        session._connection.native.unpin(snapshot)
    eventually(write)


def forged_dataset(g: sw.Graph, rows_of_files: list[int], batch_size: int) -> sw.data.Dataset:
    survey = Survey(
        "/nowhere", [File("a", rows, 0, 0, None) for rows in rows_of_files], {}, frozenset(), None, []
    )
    order = Order(batch_size, drop_remainder=False, window=1, seed=1, is_by_time=False)
    options = Options(epochs=None, only_new=False, compare_times=False, compare_data=True)
    return sw.data.Dataset(g, "forged", survey, {"x": sw.data.column("int64")}, order, options)


def test_rows_that_a_dataset_only_claims_do_not_fill_a_task(session):
    batch = forged_dataset(sw.Graph(), [200_000_000], 1).batch()
    with pytest.raises(sw.StepFailed, match="task_memory"):
        session.compile(batch["x"]).run()


def test_a_window_counts_against_a_tasks_memory(session, tmp_path):
    pq.write_table(pa.table({"history": [[1]] * 1000}), tmp_path / "clicks.parquet")
    g = sw.Graph()
    data = sw.data.parquet(g, "clicks", tmp_path, {"history": sw.data.padded(40_000, "int64")}, 1)
    with pytest.raises(sw.StepFailed, match="task_memory"):
        session.compile(data.batch()["history"].sum()).run()


def test_windows_give_their_memory_back_when_their_step_is_let_go(session, tmp_path):
    pq.write_table(pa.table({"history": [[1]] * 1000}), tmp_path / "clicks.parquet")

    def compile_reader(name: str) -> sw.CompiledStep:
        """It goes on holding a window of 40 MB or two, and only three of those fit."""
        g = sw.Graph()
        with g.place(task="compute-0"):
            data = sw.data.parquet(g, name, tmp_path, {"history": sw.data.padded(5000, "int64")}, 1)
            return session.compile(data.batch()["history"].sum())

    def runs(step: sw.CompiledStep) -> bool:
        try:
            return step.run().value == 1
        except sw.StepFailed as error:
            assert "task_memory" in str(error)
            return False

    steps = [compile_reader(f"reader-{number}") for number in range(5)]
    assert sum(map(runs, steps)) > 0
    steps.clear()
    last = compile_reader("last")
    eventually(lambda: runs(last))


def test_more_replicas_can_read_than_load_at_once(session, tmp_path):
    pq.write_table(pa.table({"x": np.arange(600)}), tmp_path / "numbers.parquet")
    data = sw.data.parquet(sw.Graph(), "numbers", tmp_path, {"x": "int64"}, 300, window=1)
    step = session.compile(sw.replicate(lambda: data.batch()["x"], 300)())
    assert sorted([*step.run().value, *step.run().value]) == list(range(600))


def test_long_lists_inside_an_operation_count_for_each_replica(cluster, session):
    cluster.allow(user="mallory", limits={"operations": 10_000})
    g = sw.Graph()
    data = forged_dataset(g, [1] * 8000, 100)

    def wide_branch(x: sw.Tensor) -> sw.Tensor:
        return sw.cond(x[0] > 0, lambda: sw.concat([x] * 4000)[:1], lambda: x[:1])

    readers = sw.replicate(lambda: data.batch()["x"], 100)()
    for replicas in [readers, sw.replicate(wide_branch, 100)(g.input("x", (None,)))]:
        with pytest.raises(sw.PlacementError, match="too many copies"):
            session.compile(replicas)


def test_what_memory_does_not_bound_has_a_bound_of_its_own(session):
    g = sw.Graph()
    with pytest.raises(sw.GraphError, match="a message has at most"):
        session.compile(sw.check(g.input("x", (), "bool"), "m" * MIB))
    with pytest.raises(sw.GraphError, match="rows if they are empty"):
        session.compile(g.variable("empty", (1 << 20, 0)))


def test_a_variables_list_of_tasks_is_not_copied_for_each_shard(cluster, session):
    g = sw.Graph()
    with g.place(task=["parameter-0"] * 50_000):
        variable = g.variable("v", (500,), init=sw.init.from_file("/nowhere", "v"), shards=500)
    with pytest.raises(sw.GraphError, match="first value cannot be read"):
        session.compile(variable[0])
    assert peak_bytes(cluster.leader().pid) < 500 * MIB


def test_many_updates_of_a_whole_shard_count_against_a_tasks_memory(session):
    g = sw.Graph()
    variable, one = g.variable("v", (MIB,), "int32"), g.input("one", (), "int32")
    with pytest.raises(sw.PlacementError, match="task_memory"):
        session.compile(updates=[variable.add(one) for _ in range(1000)]).run({"one": 1})
    assert not session.read(variable).any()


def test_a_row_may_be_only_so_large(session):
    wide = sw.Graph().variable("wide", (1, 65 * MIB), "bool")
    with pytest.raises(sw.LimitExceeded) as refusal:
        session.compile(wide[0, 0])
    assert refusal.value.limit == "row_bytes" and not session.variables()


def test_dropped_workspaces_leave_few_files_in_the_store(tmp_path):
    store = tmp_path / "store"
    with sw.local(1, 1, store=store) as cluster:

        def make_and_drop(number: int) -> None:
            with cluster.session(f"litter-{number}") as session:
                session.drop_workspace()

        with ThreadPoolExecutor(8) as threads:
            list(threads.map(make_and_drop, range(140)))
        eventually(lambda: sum(file.suffix == ".dropped" for file in folders.files(store)) <= 128)


@pytest.mark.parametrize("in_branch", [False, True])
def test_a_product_that_passes_its_deadline_has_the_same_value(session, in_branch):
    g = sw.Graph()
    a, b = g.input("a", (400, 400), "float64"), g.input("b", (400, 400), "float64")
    product = sw.cond(a[0, 0] > 0, lambda: a @ b, lambda: a) if in_branch else a @ b
    subnormal = 2.0**-1060
    result = session.compile(product).run({"a": np.full((400, 400), subnormal), "b": np.ones((400, 400))})
    assert (result.value == 400 * subnormal).all()
