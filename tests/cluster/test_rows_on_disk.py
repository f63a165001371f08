"""A table that is larger than its tasks' memory trains with a disk, and gives the bits of a serial run."""

import os
import re
import shutil
import signal
import time
from pathlib import Path

import numpy as np
import pytest
import signals
from faulty_disks import faulty_disks
from waiting import eventually

import stepwise as sw

TASK_MIB, ROWS, WIDTH, BATCH = 16, 37_500, 512, 512
"""The table has 77 MB, and so has its optimizer's state."""


def local(folder, tasks=2, **options):
    memory = f"{TASK_MIB}MiB"
    return sw.local(tasks, 2, machines=tasks + 1, parameter_memory=memory, disk=folder, **options)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with local(tmp_path_factory.mktemp("rows")) as cluster:
        yield cluster


def feeds(index):
    """Half of the ids are busy ones that drift, and the rest go through all the rows in turn."""
    busy = (np.random.default_rng(index).zipf(1.1, BATCH // 2) + 5 * index) * 7919 % ROWS
    return {"ids": np.concatenate([busy, (np.arange(BATCH // 2) + index * BATCH // 2) * 104_729 % ROWS])}


class Model:
    def __init__(self, session, copies=1, shards=2, dtype="float32", delay=0, is_keyed=False):
        self.session, g, init = session, sw.Graph(copies=copies), sw.init.normal(seed=1)
        if is_keyed:
            table = sw.nn.KeyedEmbedding(g, "table", ROWS, WIDTH, shards=shards, init=init)
        else:
            table = g.variable("table", (ROWS, WIDTH), dtype, init, shards)
        w = g.variable("w", (WIDTH,), init=0.1)
        loss = sw.replicate(lambda ids: sw.square(table[ids] @ w - 1), 2)(g.input("ids", (BATCH,), "int64"))
        self.step = session.compile(loss.sum(), sw.optim.Adagrad(0.1).minimize(loss.mean(), delay=delay))

    def train(self, first, end):
        return [it.result().value for it in [self.step.submit(feeds(index)) for index in range(first, end)]]

    def state(self):
        return [hash(self.session.read(name).tobytes()) for name in ("table", "table/adagrad", "w")]


def serial(steps, **options):
    with sw.serial() as session:
        model = Model(session, **options)
        return model.train(0, steps), model.state()


def row_files(cluster):
    """Those of the first parameter task, which have no names."""
    links = Path(f"/proc/{cluster.nodes('parameter')[0].pid}/fd").iterdir()
    return [it for it in links if re.search(r"/rows\d*/#\d+ \(deleted\)", os.readlink(it))]


def test_without_a_disk_it_does_not_fit():
    with local(None) as cluster, pytest.raises(sw.PlacementError, match="--disk"):
        Model(cluster.session())


@pytest.mark.parametrize("options", [{}, {"dtype": "bfloat16"}, {"delay": 2}, {"is_keyed": True}], ids=str)
def test_it_trains_through_saves_a_restore_and_a_fork(cluster, options, request):
    losses, state = serial(300, **options)
    with cluster.session(request.node.name) as session:
        model = Model(session, **options)
        saving = [model.step.submit(feeds(index)) for index in range(160)], session.start_save(keep="early")
        assert (
            model.train(160, 300) == losses[160:] and [it.result().value for it in saving[0]] == losses[:160]
        )
        assert model.state() == state
        assert sum(it.stat().st_size for it in row_files(cluster)) > TASK_MIB << 20
        session.restore(saving[1].result())
        assert model.train(160, 300) == losses[160:] and model.state() == state
        with cluster.session(f"{session.workspace}-fork", fork=(session.workspace, "early")) as fork:
            assert Model(fork, **options).train(160, 200) == losses[160:200]
            fork.drop_workspace()
        session.drop_workspace()
    eventually(lambda: not row_files(cluster))


def test_it_is_resharded_and_written_and_a_use_of_all_its_rows_is_refused(cluster):
    losses, state = serial(200)
    with cluster.session("resharded") as session:
        Model(session).train(0, 150)
        session.reshard("table", 3)
        assert (model := Model(session, shards=3)).train(150, 200) == losses[150:] and model.state() == state
        session.write("table", 7, rows=np.arange(0, ROWS, 100))
        assert (session.read("table", slice(0, 300))[::100] == 7).all()
        table = sw.Graph().variable("table", (ROWS, WIDTH), shards=3)
        for whole in ({"fetch": sw.norm(table)}, {"updates": table.assign(table * 0.5)}):
            with pytest.raises(sw.StepFailed, match="cannot use them all at once"):
                session.compile(**whole).run()
        assert (session.read("table", [100]) == 7).all()
        session.compile(updates=table.assign(3)).run()
        assert (session.read("table") == 3).all()
        session.drop_workspace()


def test_it_is_written_and_searched_in_slices(tmp_path):
    """Its one shard has ten times its task's memory. A save that began before a write has the old rows."""
    random, rows = np.random.default_rng(0), 2 * ROWS
    values, ids = random.normal(size=(rows, WIDTH)).astype("float32"), random.permutation(rows)[: rows // 2]
    with local(tmp_path, 1) as cluster, cluster.session() as session:
        table = sw.Graph().variable("table", (rows, WIDTH))
        session.write(table, values)
        search = session.compile(table.top_k(queries := values[ids[:4]], 3))
        assert (search.run().value[1] == np.argsort(-queries @ values.T)[:, :3]).all()
        saving, written = session.start_save(keep="old"), values.copy()
        for some in (ids, ids[: rows // 70]):
            written[some] = -written[some]
            session.write(table, written[some], rows=some)
        assert (search.run().value[1] == np.argsort(-queries @ written.T)[:, :3]).all()
        assert (session.read(table) == written).all()
        session.restore(saving.result())
        assert (session.read(table) == values).all()


def test_agents_on_one_disk_share_it_and_the_status_tells_it_from_memory(tmp_path):
    """Half of the disk is 32 times a task's memory. Were it all one agent's, that would offer its most."""
    tiny = shutil.disk_usage(tmp_path).free // 64
    with sw.local(4, 1, machines=5, parameter_memory=f"{tiny}B", disk=tmp_path) as cluster:
        tasks = [it for each in cluster.status()["machines"] for it in each["tasks"] if it["disk_bytes"]]
        assert len(tasks) == 4 and all(4 * tiny < it["disk_bytes"] < 12 * tiny for it in tasks)
        assert {it["memory_bytes"] for it in tasks} == {tiny}


def test_with_two_copies_a_task_is_lost_and_a_machine_drained_with_no_step_lost(tmp_path):
    losses, state = serial(300)
    with local(tmp_path, 3) as cluster, cluster.session() as session:
        model = Model(session, copies=2)
        found = model.train(0, 150)
        signals.send(cluster.nodes("parameter")[0].pid, signal.SIGKILL)
        found += model.train(150, 220)
        eventually(lambda: all(it for variable in session.variables() for it in variable.standbys))
        assert cluster.drain(cluster.nodes("parameter")[1].machine)
        assert found + model.train(220, 300) == losses and model.state() == state


@pytest.mark.parametrize("harm", ["flipped bits", "cut short"])
def test_a_spoilt_disk_costs_the_steps_since_the_save_and_gives_no_wrong_row(tmp_path, harm):
    losses, state = serial(350)
    with local(tmp_path / "rows") as cluster, cluster.session() as session:
        model = Model(session)
        model.train(0, 150)
        session.save()
        model.train(150, 160)
        for path in row_files(cluster):
            with path.open("r+b") as file:
                if harm == "cut short":
                    file.truncate(4096)
                for offset in range(100, path.stat().st_size, 50_000) if harm == "flipped bits" else ():
                    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
        with pytest.raises(sw.StepsLost) as lost:
            for index in range(160, 350):
                assert model.train(index, index + 1) == [losses[index]]
        session.acknowledge(lost.value)
        assert model.train(150, 350) == losses[150:] and model.state() == state
        assert any("--disk) has lost some" in it.read_text() for it in cluster.data.rglob("*.log"))


@pytest.mark.parametrize("fault", ["broken", "corrupt"])
def test_a_disk_that_fails_is_an_error_in_time_and_costs_only_the_steps_since_the_save(tmp_path, fault):
    losses, state = serial(350)
    with faulty_disks(tmp_path) as spoil, local(tmp_path / "rows") as cluster, cluster.session() as session:
        model = Model(session)
        model.train(0, 150)
        session.save()
        model.train(150, 160)
        with spoil(cluster.nodes("parameter")[0].pid, fault), pytest.raises(sw.StepsLost) as lost:
            for index in range(160, 350):
                began = time.monotonic()
                assert model.train(index, index + 1) == [losses[index]]
        assert time.monotonic() - began < 30
        session.acknowledge(lost.value)
        assert model.train(150, 350) == losses[150:] and model.state() == state


def test_a_disk_that_stalls_is_an_error_in_time_and_no_row_is_wrong_afterwards(tmp_path):
    losses, state = serial(350)
    with faulty_disks(tmp_path) as spoil, local(tmp_path / "rows") as cluster, cluster.session() as session:
        model = Model(session)
        model.train(0, 150)
        saved = session.save()
        with (
            spoil(cluster.nodes("parameter")[0].pid, "stalled"),
            pytest.raises(sw.Unavailable, match="table"),
        ):
            for index in range(150, 350):
                began = time.monotonic()
                assert model.train(index, index + 1) == [losses[index]]
        assert time.monotonic() - began < 30
        eventually(lambda: all(it["up"] for each in session.status()["machines"] for it in each["tasks"]))
        try:
            found = model.train(index, 350)
        except sw.StepsLost as lost:
            assert lost.restored_step == saved.step
            session.acknowledge(lost)
            index, found = 150, model.train(150, 350)
        assert found == losses[index:] and model.state() == state


def test_a_full_disk_fails_steps_with_the_cause_and_loses_none(tmp_path):
    losses, state = serial(350)
    with faulty_disks(tmp_path) as spoil, local(tmp_path / "rows") as cluster, cluster.session() as session:
        model = Model(session)
        model.train(0, 150)
        with spoil(cluster.nodes("parameter")[0].pid, "full"):
            with pytest.raises(sw.StepFailed, match="No space left"):
                for index in range(150, 350):
                    assert model.train(index, index + 1) == [losses[index]]
            saved = session.save()
        assert model.train(index, 350) == losses[index:] and model.state() == state
        session.restore(saved)
        assert model.train(index, 350) == losses[index:]


def test_rows_that_are_never_written_take_no_memory_or_disk(cluster):
    with cluster.session("blank") as session:
        assert Model(session).train(0, 2) == serial(2)[0]
        assert sum(it.stat().st_size for it in row_files(cluster)) == 0
        session.drop_workspace()


def test_a_folder_that_cannot_be_used_is_refused(tmp_path):
    (tmp_path / "file").touch()
    with pytest.raises(sw.Error, match="--disk needs a folder"):
        local(tmp_path / "file")


@pytest.mark.parametrize("victim", [0, 1])
def test_two_copies_outlast_a_disk_whose_first_failure_is_a_write(tmp_path, victim):
    rows, width, batch, steps = 40_000, 256, 128, 300
    with (
        faulty_disks(tmp_path) as spoil,
        sw.local(3, 1, machines=4, parameter_memory="12MiB", disk=tmp_path / "rows") as cluster,
        cluster.session() as session,
    ):
        g = sw.Graph(copies=2)
        table = g.variable("table", (rows, width), shards=2)
        step = session.compile(updates=table.scatter_add(g.input("ids", (batch,), "int64"), 1.0))

        def feeds(index):
            return {"ids": (np.arange(batch) + index * batch) * 7919 % rows}

        with spoil(cluster.nodes("parameter")[victim].pid, "broken"):
            sw.fit(step, feeds, steps=steps, save_every=None)
        assert session.read(table).sum(dtype="float64") == steps * batch * width
