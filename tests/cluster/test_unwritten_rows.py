"""A row that was never written takes no memory, in a large plain table or a table by key of any capacity."""

import functools
import shutil
import signal
from pathlib import Path
from unittest import mock

import numpy as np
import pytest
import signals
from waiting import eventually

import stepwise as sw

WIDTH = 16


def resident_mib(cluster):
    statuses = [Path(f"/proc/{it.pid}/status").read_text() for it in cluster.nodes("parameter")]
    return sum(int(it.split("RssAnon:")[1].split()[0]) for it in statuses) >> 10


def keys(index, count=256):
    return (np.random.default_rng(index).zipf(1.1, count) % 10**6 * 7919) % 4_000_000


class Model:
    """Its results depend on no row's position, so any capacity that refuses no key gives the same."""

    def __init__(self, session, capacity, shards=2, copies=1, init=0.5, delay=0):
        g = sw.Graph(copies=copies)
        self.table = sw.nn.KeyedEmbedding(g, "items", capacity, WIDTH, shards=shards, init=init)
        given = g.input("keys", (None,), "int64")
        loss = sw.replicate(lambda some: sw.square(self.table(some) - 1).sum(1), 2)(given).sum()
        self.step = session.compile(loss, sw.optim.Adagrad(0.1).minimize(loss, delay=delay))

    def train(self, first, end):
        running = [self.step.submit({"keys": keys(index)}) for index in range(first, end)]
        return [it.result().value for it in running]


def serial(steps, **options):
    with sw.serial() as session:
        model = Model(session, 2**20, **options)
        losses = model.train(0, steps)
        assert model.table.counts(session).refused == 0
        return losses


def local(tasks=2, **options):
    return sw.local(tasks, 2, machines=tasks + 1, **{"parameter_memory": "128MiB"} | options)


@pytest.mark.parametrize("has_disk, delay", [(False, 0), (False, 2), (True, 0)])
def test_billions_of_rows_are_trained_saved_restored_forked_and_resharded(tmp_path, has_disk, delay):
    losses = serial(60, delay=delay)
    with local(disk=tmp_path if has_disk else None) as cluster, cluster.session("first") as session:
        model = Model(session, 2**31, delay=delay)
        assert model.train(0, 20) == losses[:20]
        early = session.save(keep="early")
        assert model.train(20, 40) == losses[20:40]
        assert session.save(full=True).bytes < 10 << 20 and resident_mib(cluster) < 100
        session.restore(early)
        assert model.train(20, 40) == losses[20:40]
        with cluster.session("fork", fork=("first", "early")) as fork:
            assert Model(fork, 2**31, delay=delay).train(20, 30) == losses[20:30]
            fork.restore(fork.save(full=True))
            assert Model(fork, 2**31, delay=delay).train(30, 40) == losses[30:40]
        session.reshard("items", 3)
        assert Model(session, 2**31, 3, delay=delay).train(40, 60) == losses[40:]


@pytest.mark.parametrize("has_disk", [False, True])
def test_top_k_goes_through_only_the_rows_that_have_keys(tmp_path, has_disk):
    random = np.random.default_rng(1)
    keys, rows = random.integers(1, 2**62, 20_000), random.normal(size=(20_000, WIDTH)).astype("float32")
    with local(disk=tmp_path if has_disk else None) as cluster, cluster.session() as session:
        items = sw.nn.KeyedEmbedding(g := sw.Graph(), "items", 2**31, WIDTH, shards=3, padding=0)
        items.insert(session, keys, rows)
        queries = g.constant(asked := -rows[:6])
        for best in (items.top_k(queries, 5), sw.replicate(lambda some: items.top_k(some, 5), 2)(queries)):
            scores, found = session.compile(best).run().value
            assert (found == keys[np.argsort(-asked @ rows.T)[:, :5]]).all()
            assert np.allclose(scores, -np.sort(-asked @ rows.T)[:, :5], atol=1e-4)
        assert resident_mib(cluster) < 100


def test_its_exports_and_deltas_have_only_the_rows_that_were_written(tmp_path):
    def files(folder):
        return {it.name: it.read_bytes() for it in folder.iterdir()}

    with local() as cluster, cluster.session("first") as session:
        model, wanted = Model(session, 2**31), np.r_[keys(0), keys(25), 0, -5]
        lookup, saved, expected = session.compile(model.table(wanted)), [], []
        for first in (0, 20):
            model.train(first, first + 20)
            saved.append(session.save())
            expected.append(lookup.run().value)
        export = functools.partial(sw.serving.export, cluster.store, "first", weights_only=True)
        wholes = [export(tmp_path / f"whole-{at}", saved[at]) for at in (0, 1)]
        export(tmp_path / "served", saved[0])
        held = sw.serving.load(tmp_path / "served")
        for old, new in ((0, 1), (1, 0)):
            delta = export(tmp_path / f"delta-{new}", saved[new], since=saved[old])
            assert delta.rows < wholes[1].rows and wholes[1].bytes < 2 << 20
            sw.serving.check(tmp_path / f"delta-{new}")
            for name, ids, rows in sw.serving.read(tmp_path / f"delta-{new}", onto=tmp_path / "served"):
                held[name][ids] = rows
            assert sw.serving.apply(tmp_path / "served", tmp_path / f"delta-{new}")
            assert files(tmp_path / "served") == files(tmp_path / f"whole-{new}")
            for weights in (sw.serving.load(tmp_path / "served"), held):
                slots = sw.nn.key_slots(weights["items/keys"], wanted)
                assert (np.where(slots[:, None] >= 0, weights["items"][slots], 0) == expected[new]).all()

    for path in (tmp_path / "served").glob("items-listed.*"):
        path.write_bytes(path.read_bytes()[:-1] + b"\xff")
    before = files(tmp_path / "served")
    for use in (sw.serving.load, lambda base: sw.serving.apply(base, tmp_path / "delta-1")):
        with pytest.raises(sw.CheckpointError, match="is not what was"):
            use(tmp_path / "served")
    assert files(tmp_path / "served") == before


@pytest.mark.parametrize("dtype", ["float32", "bfloat16"])
def test_a_variable_that_is_named_after_it_is_exported_with_its_unwritten_rows(tmp_path, dtype):
    with local() as cluster, cluster.session("first") as session:
        g, some = sw.Graph(), [0, 5, 2**20 - 1]
        with mock.patch.object(sw.keyed, "_MOST_RESERVED_ROWS", 0):
            sw.nn.KeyedEmbedding(g, "items", 2**20, 2)
        for name, init in ("items/ones", 1.5), ("items/drawn", sw.init.normal(seed=1)):
            session.write(g.variable(name, (2**20, 2), init=init), 4, rows=[5])
        sw.serving.export(cluster.store, "first", tmp_path, session.save(), dtype=dtype)
        weights = sw.serving.load(tmp_path)
        assert isinstance(weights["items/ones"], sw.serving.ListedRows)
        for name in ("items/ones", "items/drawn"):
            np.testing.assert_allclose(weights[name][some], session.read(name, some), rtol=0.01)


def test_a_warm_start_that_would_repeat_its_rows_is_refused_before_it_writes_any():
    with local() as cluster, cluster.session("first") as first, cluster.session("second") as second:
        Model(first, 2**20).train(0, 2)
        first.save()
        with pytest.raises(sw.PlacementError):
            Model(second, 2**27, init=sw.init.from_checkpoint("first", rest=0.5))
        assert not [it for it in Path(cluster.store).rglob("*") if it.is_file() and "second/parts" in str(it)]


def test_a_step_that_outgrows_its_tasks_gives_its_rows_back():
    with sw.local(2, 1, parameter_memory="32MiB") as cluster, cluster.session() as session:
        items = sw.nn.KeyedEmbedding(g := sw.Graph(), "items", 2**31, 64, shards=2)
        sw.optim.Adagrad(0.1).minimize(items(g.input("keys", (None,), "int64")).sum())

        def insert(first, count):
            items.insert(session, np.arange(first, first + count), np.ones((count, 64), "float32"))

        for first in range(0, 70_000, 10_000):
            insert(first, 10_000)
        with pytest.raises(sw.StepFailed, match="outgrown"):
            insert(10**6, 30_000)
        insert(10**7, 5000)
        assert items.counts(session).admitted == 75_000


def test_it_is_a_warm_start_and_outlasts_its_cluster(tmp_path):
    losses = serial(40)
    with local(data=tmp_path) as cluster, cluster.session("first") as session:
        Model(session, 2**31).train(0, 20)
        session.save()
    shutil.rmtree(tmp_path / "master-0")
    with local(data=tmp_path) as cluster:
        with cluster.session("second") as session:
            warm = Model(session, 2**31, init=sw.init.from_checkpoint("first", rest=0.5))
            assert warm.train(20, 40) == losses[20:]
        with cluster.session("first") as session:
            assert Model(session, 2**31).train(20, 40) == losses[20:]


def test_with_two_copies_a_task_is_lost_and_a_machine_drained_with_no_step_lost():
    losses = serial(60)
    with local(3) as cluster, cluster.session() as session:
        model = Model(session, 2**31, copies=2)
        found = model.train(0, 20)
        signals.send(cluster.nodes("parameter")[0].pid, signal.SIGKILL)
        found += model.train(20, 40)
        eventually(lambda: all(it for variable in session.variables() for it in variable.standbys))
        assert cluster.drain(cluster.nodes("parameter")[1].machine)
        assert found + model.train(40, 50) == losses[:50]
        session.restore(session.save())
        assert model.train(50, 60) == losses[50:]


def test_a_table_that_outgrows_its_tasks_fails_only_the_steps_that_add_to_it():
    with local(parameter_memory="32MiB") as cluster, cluster.session() as session:
        model = Model(session, 2**31)
        model.train(0, 2)
        with pytest.raises(sw.StepFailed, match=r"outgrown.*--disk"):
            for first in range(10**7, 10**7 + 10**6, 2000):
                model.step.run({"keys": np.arange(first, first + 2000)})
        assert model.table.counts(session).admitted > 100_000
        model.train(0, 2)
        session.save()


def test_a_large_plain_table_takes_memory_once_it_is_written_or_used_whole():
    def run(session, look):
        g = sw.Graph()
        table = g.variable("table", (4_000_000, WIDTH), init=sw.init.normal(seed=1), shards=2)
        loss = sw.square(table[g.input("ids", (None,), "int64")]).sum()
        step = session.compile(loss, sw.optim.Adagrad(0.1).minimize(loss))
        found = [step.run({"ids": keys(index)}).value for index in range(20)]
        look()
        found.append(session.compile(sw.norm(table)).run().value)
        found += [step.run({"ids": keys(index, 400_000) + index}).value for index in range(6)]
        return found, session.read("table/adagrad", slice(0, 10**6)).tobytes()

    with local(parameter_memory="512MiB") as cluster, cluster.session() as session, sw.serial() as reference:
        seen = []
        assert run(session, lambda: seen.append(resident_mib(cluster))) == run(reference, lambda: None)
        assert seen[0] < 64 < 240 < resident_mib(cluster)
