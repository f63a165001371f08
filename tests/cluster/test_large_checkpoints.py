"""What checkpoints need at scale: compaction, progress, other numbers of shards, and export."""

import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from probes import bits, reload_from_store, send, state
from safetensors.numpy import load_file
from trainer import Trainer, state_after
from waiting import eventually

import stepwise as sw
from harness import folders
from stepwise._local import executable
from stepwise.bench import Options, run


@pytest.fixture(scope="module")
def cluster():
    with sw.local(3, 3, machines=3) as cluster:
        yield cluster


@pytest.fixture(params=["serial", "cluster"])
def session(request, cluster):
    with sw.serial() if request.param == "serial" else cluster.session(request.node.originalname) as opened:
        yield opened


def shards(session: sw.Session) -> dict[str, int]:
    return {info.name: len(info.homes) for info in session.variables() if info.name.startswith("table")}


def exported(path: Path) -> dict:
    return {name: bits(value) for name, value in load_file(path).items()}


def export(*arguments: object) -> subprocess.CompletedProcess:
    return subprocess.run([executable(), "export", *map(str, arguments)], capture_output=True, text=True)


def test_saves_are_even_and_the_store_stays_bounded(tmp_path):
    with sw.local(3, 3, store=tmp_path) as cluster, cluster.session() as session:
        trainer, written = Trainer(session), []
        size = session.save(full=True).bytes
        for batch in range(200):
            trainer.run(batch, batch + 1)
            written.append(session.save().bytes)
        assert max(written) < min(size / 10, 1.5 * np.median(written))
        # What no kept checkpoint needs is swept away in the background.
        eventually(lambda: sum(folders.parts(tmp_path).values()) <= size + sum(written[-50:]))
        reload_from_store(cluster)
        assert state(session) == state_after(200)


def test_training_goes_on_through_any_numbers_of_shards(session, cluster):
    Trainer(session).run(0, 10)
    first = session.save()
    batch = 10
    for count in (7, 1, 2, 3):
        session.reshard("table", count)
        assert shards(session) == {"table": count, "table/adagrad": count}
        # One save of nothing new, one that cannot build on the old chains, and one that builds on the new.
        for steps in (0, 5, 5):
            Trainer(session, shards=count).run(batch, batch := batch + steps)
            if count == 7:
                assert first in session.checkpoints()
            session.restore(session.save())
            assert state(session) == state_after(batch)
            reload_from_store(cluster)
            assert state(session) == state_after(batch)
        Trainer(session, shards=count).run(batch, batch := batch + 1)
    assert [key for _, key in session.history()] == [str(key) for key in range(batch)]


def test_a_checkpoint_restores_onto_other_shards(session):
    trainer = Trainer(session)
    for stop in (5, 10, 15):
        trainer.run(stop - 5, stop)
        checkpoint = session.save()
    trainer.run(15, 20)
    loss = session.restore(checkpoint, shards={"table": 5, "seen": 1})
    assert loss.keys == [str(key) for key in range(15, 20)]
    assert shards(session) == {"table": 5, "table/adagrad": 5}
    assert state(session) == state_after(15)


def test_resharding_survives_the_loss_of_the_log_and_fits_a_smaller_cluster(tmp_path):
    with sw.local(3, 3, store=tmp_path) as cluster, cluster.session() as session:
        Trainer(session).run(0, 10)
        session.reshard("table", 2)
        # A checkpoint in which the table has two shards, and the chains of three.
        session.compile(updates=sw.Graph().variable("other", (), "int64").add(1)).run()
        session.save()
    with sw.local(1, 1, store=tmp_path) as cluster, cluster.session(run="next") as session:
        session.drop("other")
        Trainer(session, shards=2).run(10, 20)
        assert state(session) == state_after(20)


@pytest.mark.parametrize("unsaved", [0, 5])
def test_resharding_needs_no_older_part(tmp_path, unsaved):
    with sw.local(3, 3, store=tmp_path) as cluster, cluster.session() as session:
        trainer = Trainer(session)
        for stop in (5, 10):
            trainer.run(stop - 5, stop)
            session.save()
        for part in folders.parts(tmp_path):
            part.write_bytes(part.read_bytes()[:-1])
        trainer.run(10, 10 + unsaved)
        session.reshard("table", 2)
        assert state(session) == state_after(10 + unsaved)
        Trainer(session, shards=2).run(10 + unsaved, 20)
        session.restore(session.save())
        reload_from_store(cluster)
        assert state(session) == state_after(20)


@pytest.mark.parametrize("harm", [Path.unlink, lambda part: part.write_bytes(part.read_bytes()[:-1])])
def test_a_store_that_spoils_the_fresh_save_costs_the_reshard_and_no_step(tmp_path, harm):
    with sw.local(3, 3, store=tmp_path) as cluster, cluster.session() as session:
        trainer = Trainer(session)
        trainer.run(0, 10)
        homes = {info.name: info.homes for info in session.variables()}["table"]
        # The save cannot end while one shard is paused, so another's part is spoilt before anything reads it.
        send(cluster, homes[-1], signal.SIGSTOP)
        with ThreadPoolExecutor(1) as pool:
            resharding = pool.submit(session.reshard, "table", 2)
            harm(min(eventually(lambda: folders.files(tmp_path, "**/0-0-*.safetensors"))))
            send(cluster, homes[-1], signal.SIGCONT)
            error = resharding.exception()
        assert state(session) == state_after(10)
        assert isinstance(error, sw.CheckpointError)
        assert shards(session) == {"table": 3, "table/adagrad": 3}
        assert session.checkpoints() == []
        trainer.run(10, 15)
        session.reshard("table", 2)
        assert state(session) == state_after(15)


def test_other_shards_are_refused_with_the_way_to_get_them(session):
    Trainer(session).run(0, 1)
    with pytest.raises(sw.GraphError, match=r'session.reshard\("table", 4\)'):
        Trainer(session, shards=4)
    for count in (0, 20_001):
        with pytest.raises(sw.GraphError, match="shards"):
            session.reshard("table", count)
    with pytest.raises(sw.InvalidRequest, match="no variable"):
        session.reshard("chair", 2)
    assert state(session) == state_after(1)


def test_a_restore_shows_its_progress(cluster, capsys):
    """On a busy disk the load can end before the restore is confirmed, so each is done until it is seen."""

    def older_checkpoint() -> sw.Checkpoint:
        """Shards go back to the newest checkpoint from memory."""
        older, _ = [(step.run(), session.save())[1] for _ in range(2)]
        return older

    def counts_down() -> bool:
        session._restore(older_checkpoint().id)
        seen = []
        while left := session._loading()[1]:
            seen.append(left)
        assert seen == sorted(seen, reverse=True) and max(seen, default=0) <= 384 << 20
        session.acknowledge(session.losses()[-1])
        return len(set(seen)) > 1

    def draws_a_bar() -> bool:
        session.restore(older_checkpoint(), progress=True)
        assert session._loading() == (384 << 20, 0)
        return "Loading" in capsys.readouterr().err

    with cluster.session("progress") as session:
        # Rows this narrow are all filled in when the shard is loaded.
        table = sw.Graph().variable("table", (12 << 20, 8), init=sw.init.uniform(0, 1))
        step = session.compile(updates=table.scatter_add([0], np.ones((1, 8))))
        eventually(counts_down)
        eventually(draws_a_bar)
        session.drop_workspace()


def test_a_large_read_spans_chunks_and_shards(session):
    values = np.arange(3 * 2_000_003, dtype=np.int64).reshape(-1, 3)
    table = sw.Graph().variable("table", values.shape, "int64", init=values, shards=3)
    for rows in (slice(None), slice(5, -7), slice(None, None, -1), slice(9, 2)):
        assert np.array_equal(session.read(table, rows), values[rows])


def test_a_session_exports_plain_safetensors(session, tmp_path):
    Trainer(session).run(0, 10)
    session.export(tmp_path / "all")
    assert exported(tmp_path / "all") == state_after(10)
    session.export(tmp_path / "some", {"embedding.weight": "table"})
    assert exported(tmp_path / "some") == {"embedding.weight": state_after(10)["table"]}
    with pytest.raises(sw.InvalidRequest, match="chair"):
        session.export(tmp_path / "none", ["chair"])
    assert sorted(file.name for file in tmp_path.iterdir()) == ["all", "some"]


def test_the_store_alone_is_enough_to_export(tmp_path):
    store, file, large = tmp_path / "store", tmp_path / "model.safetensors", np.arange(50_000)
    with sw.local(3, 3, store=store) as cluster, cluster.session("night") as session:
        trainer, checkpoints, g = Trainer(session), [], sw.Graph()
        for stop in (5, 10, 15):
            trainer.run(stop - 5, stop)
            checkpoints.append(session.save())
        unwritten = {
            "given": bits(session.read(g.variable("given", large.shape, "int64", init=large, shards=2))),
            "drawn": bits(session.read(g.variable("drawn", (9, 3), init=sw.init.normal(seed=4)))),
        }
        session.save()
    assert export("night", file, "--store", store).returncode == 0
    assert exported(file) == state_after(15) | unwritten
    export("night", file, "--store", store, "--checkpoint", checkpoints[1].id, "--variables", "table,counter")
    assert exported(file) == {name: state_after(10)[name] for name in ("table", "counter")}

    file.unlink()
    assert "no such workspace" in export("day", file, "--store", store).stderr
    part = folders.largest(folders.parts(store))
    part.write_bytes(part.read_bytes()[:-1] + b"?")
    failed = export("night", file, "--store", store)
    assert failed.returncode == 1 and part.name in failed.stderr
    assert list(tmp_path.iterdir()) == [store]


def test_the_benchmark_runs():
    figures = run(Options("checkpoints", compute_tasks=2, masters=1, shard_mb=60, seconds=1))
    assert figures["verified"] and 1 < figures["increment_ratio"] < 2


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_a_long_save_holds_one_step_while_rows_change_behind_it_and_ahead(is_interrupted, tmp_path):
    with sw.local(1, 1, machines=2, store=tmp_path) as cluster, cluster.session() as session:
        g = sw.Graph()
        table, count = g.variable("table", (1_500_000, 8), "int64"), g.variable("count", (), "int64")
        rows = np.arange(0, 1_500_000, 1499)
        step = session.compile({}, [table.scatter_add(rows, np.ones((len(rows), 8), "int64")), count.add(1)])

        def train_until(is_over) -> None:
            while not is_over():
                [step.submit() for _ in range(16)][-1].result()

        def is_up() -> bool:
            tasks = (task for machine in cluster.status()["machines"] for task in machine["tasks"])
            return next(task["up"] for task in tasks if task["name"] == "parameter-0")

        first, saving = step.run().step, session.start_save(full=True)
        train_until(lambda: len(folders.parts(tmp_path)) >= 3)
        if is_interrupted:
            send(cluster, "parameter-0", signal.SIGSTOP)
            try:
                eventually(lambda: not is_up())
            finally:
                send(cluster, "parameter-0", signal.SIGCONT)
        train_until(saving.done)
        assert is_interrupted or saving.result().step == first
        session.restore(saving.result())
        reload_from_store(cluster)
        expected = np.zeros(table.shape, "int64")
        expected[rows] = saving.result().step
        assert session.read("count") == saving.result().step
        assert np.array_equal(session.read("table"), expected)
