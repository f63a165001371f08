"""`session.write`, and initial values that are too large for a step to carry."""

import itertools
import signal
import subprocess
import sys
import textwrap
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import numpy as np
import pytest
from probes import bits, send
from waiting import eventually

import stepwise as sw
from harness import folders
from stepwise._session import uploads
from stepwise._session.uploads import Route, Upload

SHAPE = (300_000, 16)
"""Some 19 MB, so three pieces, which do not end where shards do."""


def numbers(shape, seed=0):
    return np.random.default_rng(seed).random(shape, "float32")


@pytest.fixture(scope="module")
def cluster():
    with sw.local(4, 1, machines=3, tls=True) as cluster:
        yield cluster


@pytest.fixture(params=["cluster", "serial"])
def session(request):
    opener = request.getfixturevalue("cluster").session if request.param == "cluster" else sw.serial
    with opener(request.node.name) as session:
        yield session


@pytest.mark.parametrize(
    "rows",
    [
        None,
        slice(70_000, 290_000),
        slice(None, None, 2),
        slice(5, 9),
        np.random.default_rng(1).integers(0, SHAPE[0], 200_000),
        np.random.default_rng(1).permutation(SHAPE[0]),
        [9, 3, 9],
        [],
    ],
    ids=["all", "range", "stride", "few", "duplicates", "shuffled", "listed", "none"],
)
def test_a_write_sets_its_rows_in_one_step(session, rows):
    table = sw.Graph().variable("table", SHAPE, init=sw.init.uniform(), shards=5)
    expected, chosen = session.read(table), slice(None) if rows is None else rows
    expected[chosen] = values = numbers(expected[chosen].shape)
    result = session.write(table, values, rows)
    assert [commit.step for commit in session.history()] == [result.step]
    assert bits(session.read(table)) == bits(expected)


def test_a_write_creates_converts_and_broadcasts(session):
    graph = sw.Graph()
    count, mask = graph.variable("count", (), "int64"), graph.variable("mask", 3_000_000, "bool", shards=2)
    session.write(count, 5)
    session.write(mask, True, slice(1, None))
    session.write(graph.variable("wide", SHAPE), numbers(SHAPE).astype("float64"))
    session.write("wide", [[2] * 16], [4])
    expected = numbers(SHAPE)
    expected[4] = 2
    assert session.read(count) == 5 and session.read(mask).sum() == 2_999_999
    assert bits(session.read("wide")) == bits(expected)


def test_a_bad_write_changes_nothing(session):
    ids = sw.Graph().variable("ids", 5_000_000, "int32", init=1, shards=2)
    too_large = np.zeros(5_000_000, "int64")
    too_large[-1] = 2**40
    writes = [
        (ids, np.zeros(4_999_999, "int32"), None, r"shape \[4999999\], not \[5000000\]"),
        (ids, np.zeros(5_000_000), None, "float64 values do not convert"),
        (ids, too_large, None, "do not fit"),
        (ids, [1], [5_000_000], "out of range"),
        (ids, [1], [0.5], "integers"),
        ("absent", [1], None, "no variable 'absent'"),
    ]
    for existing in [], ["ids"]:
        for variable, values, rows, message in writes:
            with pytest.raises(sw.InvalidRequest, match=message):
                session.write(variable, values, rows)
        assert [it.name for it in session.variables()] == existing
        session.compile(ids[0])
    with pytest.raises(sw.GraphError, match="the workspace has it as"):
        session.write(sw.Graph().variable("ids", 3, "int32"), [1, 2, 3])
    assert session.history() == [] and session.read(ids).all()


def test_large_initial_values_are_as_they_were_when_declared(session):
    graph, array = sw.Graph(), np.empty(SHAPE, "float32")
    for seed in range(3):
        array[:] = numbers(SHAPE, seed)
        graph.variable(f"v{seed}", SHAPE, init=array, shards=seed + 1)
    session.compile([variable[0] for variable in graph.variables.values()])
    assert all(bits(session.read(f"v{seed}")) == bits(numbers(SHAPE, seed)) for seed in range(3))
    with pytest.raises(sw.GraphError, match=r"shape \[300000, 16\], not \[300000, 15\]"):
        graph.variable("misshapen", (300_000, 15), init=array)


def test_a_large_initial_value_is_sent_only_for_a_variable_that_is_missing(cluster):
    def parts():
        return set(folders.entries(cluster.store, "workspaces/once-*/initializers/*/*"))

    table = sw.Graph().variable("table", SHAPE, init=numbers(SHAPE))
    with cluster.session("once") as session:
        step, sent = session.compile(table[7]), parts()
        session.compile(table[8])
        assert sent and parts() == sent
        session.drop(table)
        with pytest.raises(sw.GraphError, match="compile the step again"):
            step.run()
        eventually(lambda: not parts())
        assert bits(session.compile(table[7]).run().value) == bits(numbers(SHAPE)[7])


def test_no_step_sees_half_a_write_and_the_store_keeps_none_of_it(cluster):
    table = sw.Graph().variable("table", SHAPE, shards=4, copies=2)
    with (
        cluster.session("atomic") as writer,
        cluster.session("atomic") as reader,
        ThreadPoolExecutor(1) as pool,
    ):
        look = reader.compile(table[np.arange(0, SHAPE[0], 997)])
        writes = pool.submit(lambda: [writer.write(table, value).step for value in range(1, 6)])
        seen = []
        while not writes.done():
            seen.append(look.run())
        for result in seen:
            assert (result.value == sum(step < result.step for step in writes.result())).all()
        assert len({float(result.value[0, 0]) for result in seen}) > 1
        eventually(lambda: not folders.entries(cluster.store, "workspaces/atomic-*/initializers/*/*"))


def test_writes_and_large_initial_values_are_saved_and_rolled_back_like_any_other(tmp_path):
    table = sw.Graph().variable("table", SHAPE, init=numbers(SHAPE), shards=2)
    with sw.local(2, 1, store=tmp_path) as cluster, cluster.session("night") as session:
        session.write(table, numbers(SHAPE, 1))
        send(cluster, "parameter-0", signal.SIGKILL)
        with pytest.raises(sw.StepsLost) as lost:
            while True:
                session.read(table, [0, SHAPE[0] - 1])
        session.acknowledge(lost.value)
        expected = numbers(SHAPE)
        assert bits(session.read(table)) == bits(expected)
        expected[100_000:200_000] = numbers((100_000, 16), 2)
        session.write(table, expected[100_000:200_000], slice(100_000, 200_000))
        session.save()
    with sw.local(1, 1, store=tmp_path) as cluster, cluster.session("night") as session:
        assert bits(session.read("table")) == bits(expected)


def test_a_second_copy_has_the_write_too():
    table = sw.Graph().variable("table", SHAPE, shards=2, copies=2)
    with sw.local(3, 1, machines=4) as cluster, cluster.session("night") as session:
        session.write(table, numbers(SHAPE))
        send(cluster, session.variables()[0].homes[0], signal.SIGKILL)
        assert bits(session.read(table)) == bits(numbers(SHAPE)) and session.losses() == []


class Interrupting:
    """An array that calls `strike` when its middle is first read."""

    def __init__(self, array, strike):
        self.shape, self._array, self._strikes = array.shape, array, [strike]

    def __getitem__(self, rows):
        if rows.start <= len(self._array) // 2 < rows.stop and self._strikes:
            self._strikes.pop()()
        return self._array[rows]


@pytest.mark.parametrize("fault", ["leader", "killed agent", "frozen agent"])
def test_a_write_goes_on_through_a_fault(fault):
    table, values = (
        sw.Graph().variable("table", (1_500_000, 16), shards=2, copies=2),
        numbers((1_500_000, 16)),
    )
    with sw.local(3, 1, machines=4, masters=3) as cluster, cluster.session("night") as session:
        session.write(table, 1)
        machine = next(node.machine for node in cluster.nodes() if node.name == "parameter-0")
        agent = next(node for node in cluster.nodes() if node.role == "agent" and node.machine == machine)
        victim = cluster.leader() if fault == "leader" else agent
        blow = signal.SIGSTOP if fault == "frozen agent" else signal.SIGKILL
        session.write(table, Interrupting(values, lambda: send(cluster, victim.name, blow)))
        assert bits(session.read(table)) == bits(values) and len(session.history()) == 2
        if fault == "frozen agent":
            send(cluster, victim.name, signal.SIGCONT)


@pytest.mark.parametrize("taken", [0, 2])
def test_a_write_tries_another_agent_however_long_the_first_took_to_fail(cluster, monkeypatch, taken):
    routes, tries, pieces = Upload._routes, itertools.count(), itertools.count()

    def failing_at_first(upload, addresses):
        real = routes(upload, addresses)

        def send_some(rows, values):
            if next(pieces) >= taken:
                raise sw.Unavailable("the agent did not answer in time")
            return real[0].send(rows, values)

        return real if next(tries) else [Route(send_some, real[0].answers)]

    monkeypatch.setattr(uploads, "PATIENCE_SECONDS", 0)
    monkeypatch.setattr(Upload, "_routes", failing_at_first)
    table = sw.Graph().variable("table", SHAPE, shards=2)
    with cluster.session(f"second-try-{taken}") as session:
        session.write(table, numbers(SHAPE))
        assert bits(session.read(table)) == bits(numbers(SHAPE))


def test_a_client_that_can_reach_no_agent_goes_by_way_of_the_leader(cluster, monkeypatch):
    routes = Upload._routes
    monkeypatch.setattr(Upload, "_routes", lambda upload, _: routes(upload, ["127.0.0.1:1"]))
    table = sw.Graph().variable("table", SHAPE, init=numbers(SHAPE), shards=2)
    with cluster.session("firewalled") as session, pytest.warns(UserWarning, match="--upload-port"):
        assert bits(session.read(table)) == bits(numbers(SHAPE))
        session.write(table, numbers(SHAPE, 1))
        assert bits(session.read(table)) == bits(numbers(SHAPE, 1))


def test_writes_and_warm_starts_among_training_steps_equal_the_serial_replay_through_faults():
    def declare():
        graph = sw.Graph(copies=2)
        table = graph.variable("table", (100_000, 16), init=sw.init.uniform(), shards=3)
        ids = graph.input("ids", (None,), "int64")
        return table, {"fetch": table[ids].sum(), "updates": table.scatter_add(ids, 0.25)}

    def ids(index):
        return {"ids": np.random.default_rng(index).integers(0, 100_000, 64)}

    def write(session, index):
        rows = slice(index * 7001 % 50_000, None) if index % 2 else None
        return session.write("table", numbers((100_000, 16), index)[rows or slice(None)], rows)

    def train():
        window = []
        for index in itertools.takewhile(lambda _: not done.is_set(), itertools.count()):
            window.append((index, step.submit(ids(index))))
            if index >= 8:
                window[index - 8][1].result()
        return {future.result().step: (index, future.result().value) for index, future in window}

    (table, work), done, writes, copies = declare(), threading.Event(), {}, {}
    with sw.local(4, 1, machines=5, masters=3) as cluster, ThreadPoolExecutor(1) as pool:
        session, writer, heir = cluster.session("night"), cluster.session("night"), cluster.session("heir")
        step = session.compile(**work)
        training = pool.submit(train)
        try:
            for index in range(8):
                if index in (2, 6):
                    cluster.restart(cluster.leader())
                elif index == 4:
                    send(cluster, writer.variables()[0].homes[0], signal.SIGKILL)
                writes[write(writer, index).step] = index
                saved = writer.save()
                init = sw.init.from_checkpoint("night", "table", saved)
                copies[saved.step] = heir.read(sw.Graph().variable(f"copy{index}", table.shape, init=init))
        finally:
            done.set()
        trained, last = training.result(), session.read(table)
        assert [commit.step for commit in session.history()] == sorted([*trained, *writes])

    with sw.serial() as replay:
        step = replay.compile(**declare()[1])
        for number in sorted([*trained, *writes]):
            if number in writes:
                write(replay, writes[number])
            else:
                assert step.run(ids(trained[number][0])).value == trained[number][1]
            if number in copies:
                assert bits(replay.read("table")) == bits(copies.pop(number))
        assert bits(replay.read("table")) == bits(last) and not copies and len(trained) > 100


def test_without_the_store_a_large_write_fails_and_changes_nothing(tmp_path):
    table = sw.Graph().variable("table", SHAPE, shards=2)
    with sw.local(2, 1, store=tmp_path / "store") as cluster, cluster.session("night") as session:
        session.write(table, 1, [0])
        (tmp_path / "store").rename(tmp_path / "away")
        with pytest.raises(sw.Unavailable, match="did not take the values"):
            session.write(table, 2)
        (tmp_path / "away").rename(tmp_path / "store")
        assert session.read(table).sum() == 16


@pytest.mark.parametrize("harm", ["remove", "truncate"])
def test_a_write_whose_upload_the_store_has_lost_can_be_made_again(tmp_path, monkeypatch, harm):
    table, really_send = sw.Graph().variable("table", SHAPE, shards=2), Upload.send

    def send_and_lose(upload, *arguments):
        sent = really_send(upload, *arguments)
        # A file's name has the store's life before its ending.
        (part,) = folders.files(tmp_path / "store", sent[0][-1]["path"].replace(".", "_*.", 1))
        part.unlink() if harm == "remove" else part.write_bytes(part.read_bytes()[:-1])
        return sent

    with sw.local(2, 1, store=tmp_path / "store") as cluster, cluster.session("night") as session:
        session.write(table, 1, [0])
        with monkeypatch.context() as patch, pytest.raises(sw.Unavailable, match="the uploaded values"):
            patch.setattr(Upload, "send", send_and_lose)
            session.write(table, 2)
        assert session.read(table).sum() == 16
        session.write(table, 2)
        assert (session.read(table) == 2).all()


def peak_bytes(status):
    """From a process's status file. `getrusage` would count the memory of whatever started it."""
    lines = status.splitlines()
    return next(int(line.split()[1]) << 10 for line in lines if line.startswith("VmHWM"))


def test_over_a_gibibyte_passes_through_neither_the_leaders_memory_nor_the_clients(tmp_path):
    program = """
        import sys
        import numpy as np
        import stepwise as sw

        shape = (4_500_000, 64)
        table = sw.Graph().variable("table", shape, init=np.broadcast_to(np.float32(1), shape), shards=2)
        with sw.connect(sys.argv[1], "large") as session:
            assert session.read(table, [0, 4_499_999]).sum() == 128
            session.write(table, np.broadcast_to(np.arange(shape[0], dtype="float32")[:, None], shape))
            assert (session.read(table, [7, 4_499_999]).T == [7, 4_499_999]).all()
        print(open("/proc/self/status").read())
    """
    with sw.local(2, 1, store=tmp_path) as cluster:
        command = [sys.executable, "-c", textwrap.dedent(program), cluster.address]
        client = peak_bytes(subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout)
        others = [
            peak_bytes(Path(f"/proc/{it.pid}/status").read_text())
            for it in cluster.nodes()
            if it.role in ("master", "agent")
        ]
        assert max(client, *others) < 400 << 20, (client, others)
        cluster.session("large").drop_workspace()
        eventually(lambda: not folders.entries(tmp_path, "workspaces/*"))


def anonymous_bytes(pid):
    """Leaves out the pages of files, which the system takes back when it needs them."""
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return sum(int(line.split()[1]) << 10 for line in lines if line.startswith(("RssAnon", "RssShmem")))


@pytest.mark.parametrize("rows", [slice(None), slice(100_000, None)], ids=["all", "most"])
def test_a_shard_that_nearly_fills_its_task_is_written_within_the_tasks_memory(rows):
    shape, limit = (2_000_000, 64), 700_000_000
    table = sw.Graph().variable("table", shape, init=1)
    values = np.broadcast_to(np.arange(shape[0], dtype="float32")[:, None], shape)
    probes = [0, 99_999, 100_000, shape[0] - 1]
    expected = [row if row in range(shape[0])[rows] else 1 for row in probes]
    with sw.local(1, 1, parameter_memory=limit) as cluster, cluster.session("full") as session:
        for first in range(0, shape[0], 50_000):  # A row takes no memory until it is written.
            session.write(table, 1, range(first, first + 50_000))
        before = session.save()
        (task,) = (node for node in cluster.nodes() if node.name == "parameter-0")
        assert anonymous_bytes(task.pid) > 512_000_000
        with ThreadPoolExecutor() as pool:
            writing, peak = pool.submit(session.write, table, values[rows], rows), 0
            while not wait([writing], 0.005).done:
                peak = max(peak, anonymous_bytes(task.pid))
            writing.result()
        assert 512_000_000 < peak < limit
        after = session.save()
        for checkpoint, first_column in [(before, [1] * len(probes)), (after, expected)]:
            session.restore(checkpoint)
            assert (first_column == session.read(table, probes).T).all()
