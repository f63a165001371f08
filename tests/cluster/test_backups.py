"""`stepwise store`, in a folder and in a real S3 server, and a store that is put back without it."""

import itertools
import os
import shutil
import signal
import subprocess
import tarfile
import urllib.request
from pathlib import Path

import numpy as np
import pytest
import signals
from probes import state
from trainer import Trainer, state_after
from waiting import eventually

import stepwise as sw
from harness import folders, inject
from harness.seaweed import BUCKET, Seaweed
from stepwise._local import executable


@pytest.fixture(scope="module")
def seaweed(tmp_path_factory):
    server = Seaweed(tmp_path_factory.mktemp("s3") / "seaweed")
    try:
        server.start()
        yield server
    finally:
        server.stop()


def store_command(*arguments, succeeds=True):
    done = subprocess.run([executable(), "store", *map(str, arguments)], capture_output=True, text=True)
    assert (done.returncode == 0) == succeeds, done.stdout + done.stderr
    return done.stdout + done.stderr


def contents(folder):
    return {path.relative_to(folder): path.read_bytes() for path in folders.files(folder)}


def recovered(store):
    with sw.local(2, 2, store=store) as cluster, cluster.session("night") as session:
        return state(session)


def save_batches(store, stop):
    """Saves after every batch, on a cluster that then stops."""
    with sw.local(2, 2, store=store) as cluster, cluster.session("night") as session:
        trainer = Trainer(session)
        for batch in range(len(session.history()), stop):
            trainer.run(batch, batch + 1)
            session.save()


def is_refused(cluster):
    status = subprocess.run([executable(), "status", "--connect", cluster.address], capture_output=True)
    return b"stepwise store put-back" in status.stdout


@pytest.mark.parametrize("kind", ["folder", "s3"])
def test_a_running_cluster_follows_a_backup_and_saves_again_unasked(request, tmp_path, kind):
    store, backup = tmp_path / "store", tmp_path / "backup"
    if kind == "s3":
        store = request.getfixturevalue("seaweed").url("followed")
    save_batches(store, 2)
    store_command("put-back", store, "--store", backup)
    before = contents(backup)
    with sw.local(2, 2, store=store) as cluster, cluster.session("night") as session:
        Trainer(session).run(2, 6)
        session.save()
        store_command("put-back", backup, "--store", store)
        assert "Deleted 0" not in store_command("clean", "--store", store)
        export = [executable(), "export", "night", tmp_path / "model.safetensors", "--store", store]
        newest = f"step-{session.checkpoints()[-1].step}.".encode()
        eventually(lambda: newest in subprocess.run(export, capture_output=True).stdout)
        assert len(session.losses()) == 1, "only that of the lost log"
    assert recovered(store) == state_after(6) and contents(backup) == before


def test_a_cluster_that_starts_on_a_backup_goes_back_to_it_and_says_so(tmp_path):
    store, data = tmp_path / "store", tmp_path / "data"
    with sw.local(2, 2, data=data, store=store) as cluster, cluster.session("night", "run") as session:
        trainer = Trainer(session)
        trainer.run(0, 2)
        kept = session.save()
        eventually(lambda: len(folders.files(store, "manifests/*/*")) == 1)
        with cluster.session("other"):
            backup = folders.copy(store, tmp_path / "backup")
        for batch in range(2, 9):
            trainer.run(batch, batch + 1)
            session.save()
    shutil.rmtree(store)
    shutil.copytree(backup, store)
    with sw.local(2, 2, data=data, store=store) as cluster:
        with pytest.raises(sw.Unavailable, match="stepwise store put-back"):
            cluster.session("night", "run")
        assert contents(store) == contents(backup)

        store_command("put-back", store, "--store", store)
        with cluster.session("night", "run") as session:
            with pytest.raises(sw.StepsLost, match="backup") as lost:
                session.read("counter")
            assert lost.value.restored_step == kept.step
            session.acknowledge(lost.value)
            assert state(session) == state_after(2)


def test_a_backup_that_is_copied_into_place_is_untouched_and_nothing_is_lost(tmp_path):
    store, first = tmp_path / "store", np.arange(160_000).reshape(-1, 8)
    save_batches(store, 2)
    backup = folders.copy(store, tmp_path / "backup")
    with sw.local(2, 2, store=store) as cluster, cluster.session("night") as session:
        trainer, unsaved = Trainer(session), cluster.session("unsaved")
        unsaved.read(sw.Graph().variable("first", first.shape, "int64", first, shards=2))
        trainer.run(2, 3)
        middle = session.save()
        trainer.run(3, 4)
        inject.exchange(store, backup)
        eventually(lambda: is_refused(cluster))
        before = contents(store)
        for call in (session.save, lambda: session.restore(middle)):
            with pytest.raises(sw.CheckpointError, match="stepwise store put-back"):
                call()
        trainer.run(4, 5)
        assert contents(store) == before

        store_command("put-back", store, "--store", store)
        eventually(lambda: not is_refused(cluster))
        with pytest.raises(sw.CheckpointError, match="nothing has changed"):
            session.restore(middle)
        session.save()
        unsaved.save()
    assert recovered(store) == state_after(5)
    with sw.local(2, 2, store=store) as cluster, cluster.session("unsaved") as session:
        assert np.array_equal(session.read("first"), first)


def test_a_loop_warns_of_such_a_copy_and_a_shard_that_is_lost_meanwhile_is_reported(tmp_path):
    store, weights = tmp_path / "store", sw.Graph().variable("w", (4,), "int64", 0)
    with sw.local(1, 1, store=store) as cluster, cluster.session("night") as session:
        step = session.compile(updates=weights.add(1))
        step.run()
        kept = session.save()
        eventually(lambda: len(folders.files(store, "manifests/night-*/*")) == 1)
        backup = folders.copy(store, tmp_path / "backup")
        step.run()
        session.save()
        step.run()
        inject.exchange(store, backup)
        eventually(lambda: is_refused(cluster))
        with (
            pytest.warns(RuntimeWarning, match="stepwise store put-back"),
            pytest.raises(sw.CheckpointError, match="stepwise store put-back"),
        ):
            sw.fit(step, 10, save_every=2, patience=1, progress=False)

        os.kill(cluster.nodes("parameter")[0].pid, signal.SIGKILL)
        with pytest.raises(sw.Unavailable, match="stepwise store put-back"):
            session.read("w")
        store_command("put-back", store, "--store", store)
        eventually(lambda: not is_refused(cluster))
        eventually(lambda: any("backup" in loss.reason for loss in session.losses()))
        with pytest.raises(sw.StepsLost) as lost:
            session.read("w")
        session.acknowledge(lost.value)
        assert lost.value.restored_step == kept.step and session.read("w").tolist() == [1] * 4


@pytest.fixture(scope="module")
def saved(tmp_path_factory):
    store = tmp_path_factory.mktemp("saved") / "store"
    save_batches(store, 3)
    return store


@pytest.mark.parametrize(
    ("pattern", "is_deleted", "complaint"),
    [
        ("workspaces/*/parts/*/*", True, "it is missing"),
        ("workspaces/*/parts/*/*", False, "checksum"),
        ("workspaces/*/history/*", True, "it is missing"),
        ("workspaces/*/history/*", False, "checksum"),
        ("manifests/*/*", True, "has no manifest"),
        ("manifests/*/*", False, "is damaged"),
        ("identity", True, "no checkpoint store"),
    ],
)
def test_a_backup_that_is_not_whole_changes_nothing(saved, tmp_path, pattern, is_deleted, complaint):
    store, backup = (shutil.copytree(saved, tmp_path / name) for name in ("store", "backup"))
    assert "is whole" in store_command("check", backup)
    for path, size in folders.files(backup, pattern).items():
        path.unlink() if is_deleted else inject.flip_bit(path, lambda _, size=size: size - 2)
    assert complaint in store_command("check", backup, succeeds=False)
    assert complaint in store_command("put-back", backup, "--store", store, succeeds=False)
    assert contents(store) == contents(saved)


def test_an_incomplete_backup_gives_its_newest_whole_checkpoint_when_asked(saved, tmp_path):
    backup, store = shutil.copytree(saved, tmp_path / "backup"), tmp_path / "store"
    shutil.rmtree(max(backup.glob("workspaces/*/parts/*")))
    assert "--incomplete" in store_command("put-back", backup, "--store", store, succeeds=False)
    store_command("put-back", backup, "--store", store, "--incomplete")
    with sw.local(2, 2, store=store) as cluster, cluster.session("night") as session:
        eventually(lambda: any("backup" in loss.reason for loss in session.losses()))
    assert recovered(store) == state_after(2)


def test_a_backup_is_not_whole_without_a_named_checkpoint(tmp_path):
    with sw.local(1, 1, store=tmp_path) as cluster, cluster.session("night") as session:
        step = session.compile(updates=sw.Graph().variable("count", (4,)).add(1))
        step.run()
        session.save(keep="best")
        step.run()
        session.save(full=True)
    shutil.rmtree(min(tmp_path.glob("workspaces/*/parts/*")))
    assert "'best'" in store_command("check", tmp_path, succeeds=False)


def start_stuck(backup, store):
    """Starts a `put-back`, and freezes it among the parts. A pipe keeps it from getting past them first."""
    life = (backup / "identity").read_text().split()[1]
    os.mkfifo(pipe := backup / f"workspaces/zz_{life}")
    command = subprocess.Popen([executable(), "store", "put-back", backup, "--store", store])
    eventually(lambda: any(life not in path.name for path in folders.parts(store)))
    signals.send(command.pid, signal.SIGSTOP)
    pipe.unlink()
    return command


def test_masters_take_no_empty_store_that_a_backup_has_half_filled(saved, tmp_path):
    command = start_stuck(shutil.copytree(saved, tmp_path / "backup"), store := tmp_path / "store")
    command.kill()
    command.wait()
    before = contents(store)
    with sw.local(2, 2, store=store) as cluster:
        eventually(lambda: is_refused(cluster))
        assert contents(store) == before
        store_command("put-back", saved, "--store", store)
        eventually(lambda: not is_refused(cluster))
        store_command("clean", "--store", store)
        with cluster.session("night") as session:
            assert state(session) == state_after(3)


@pytest.mark.parametrize("stop", [5, 11], ids=["two saves", "enough to delete what is being copied"])
def test_a_store_that_is_put_back_onto_itself_keeps_what_is_saved_meanwhile(saved, tmp_path, stop):
    store = shutil.copytree(saved, tmp_path / "store")
    with sw.local(2, 2, store=store) as cluster, cluster.session("night") as session:
        trainer, identity = Trainer(session), (store / "identity").read_text()
        command = start_stuck(store, store)
        try:
            assert (store / "identity").read_text() == identity
            for batch in range(3, stop):
                trainer.run(batch, batch + 1)
                session.save(full=True, keep="meanwhile" if batch == 4 else None)
            cluster.close()
        finally:
            signals.send(command.pid, signal.SIGCONT)
        assert command.wait() == 0
    store_command("clean", "--store", store)
    assert recovered(store) == state_after(stop)
    with (
        sw.local(2, 2, store=store) as cluster,
        cluster.session("trial", fork=("night", "meanwhile")) as trial,
    ):
        assert state(trial) == state_after(5)


def test_and_if_that_is_cut_short_it_can_be_run_again(saved, tmp_path):
    store = shutil.copytree(saved, tmp_path / "store")
    (store / "identity").write_text("unfinished " + (saved / "identity").read_text())
    assert "run it again" in store_command("clean", "--store", store, succeeds=False)
    store_command("put-back", store, "--store", store)
    assert recovered(store) == state_after(3)


def test_cleaning_spares_a_life_that_was_only_copied_over_and_a_put_back_can_be_undone(saved, tmp_path):
    store = shutil.copytree(saved, tmp_path / "store")
    store_command("put-back", store, "--store", store)
    save_batches(store, 5)
    real = (store / "identity").read_text().strip()
    shutil.copytree(saved, store, dirs_exist_ok=True)
    before = contents(store)
    assert f"write '{real}'" in store_command("clean", "--store", store, succeeds=False)
    assert contents(store) == before

    (store / "identity").write_text(real)
    assert f"write '{real}'" in store_command("put-back", saved, "--store", store)
    assert recovered(store) == state_after(3)
    (store / "identity").write_text(real)
    store_command("put-back", store, "--store", store)
    store_command("clean", "--store", store)
    assert recovered(store) == state_after(5)


def test_a_workspace_can_be_copied_to_a_store_that_has_dropped_many(saved, tmp_path):
    with sw.local(2, 2, store=tmp_path) as cluster:
        for number in itertools.takewhile(
            lambda _: not folders.files(tmp_path, "manifests/tombstones/*"), range(2000)
        ):
            cluster.session(f"trial-{number}").drop_workspace()
        assert folders.files(tmp_path, "manifests/tombstones/*")
        store_command("copy", "night", "--from", saved, "--store", tmp_path)
        with cluster.session("night") as session:
            assert state(session) == state_after(3)
    assert recovered(tmp_path) == state_after(3)


def test_files_that_land_after_a_drop_are_deleted(saved, tmp_path):
    store = tmp_path / "store"
    with sw.local(2, 2, store=store) as cluster:
        cluster.session("other").close()
        store_command("copy", "night", "--from", saved, "--store", store)
        late = shutil.copytree(store / "workspaces", tmp_path / "late")
        assert folders.files(late, "night-*/parts/*/*")
        cluster.session("night").drop_workspace()
        eventually(lambda: len(folders.files(store, "manifests/night-*/*")) == 1)
        shutil.copytree(late, store / "workspaces", dirs_exist_ok=True)
        eventually(lambda: not folders.files(store, "workspaces/night-*/**/*"))


def test_what_is_put_back_is_private_to_the_stores_account(saved, tmp_path):
    store_command("put-back", saved, "--store", store := tmp_path / "store")
    assert not any(it.st_mode & 0o077 for it in [store.stat(), *folders.entries(store).values()])
    if os.geteuid() == 0:
        os.chown(store / "identity", 12345, -1)
        assert "12345" in store_command("put-back", saved, "--store", store, succeeds=False)


def test_a_backup_does_not_replace_another_store(saved, tmp_path):
    save_batches(tmp_path, 1)
    before = contents(tmp_path)
    assert "another store" in store_command("put-back", saved, "--store", tmp_path, succeeds=False)
    assert contents(tmp_path) == before


def test_a_workspace_is_copied_by_the_command_and_refused_if_by_hand(saved, tmp_path):
    with sw.local(2, 2, store=tmp_path) as cluster:
        cluster.session("other").close()
        for folder in ("workspaces", "manifests"):
            shutil.copytree(saved / folder, tmp_path / folder, dirs_exist_ok=True)
        with pytest.raises(sw.CheckpointError, match="stepwise store copy"):
            cluster.session("night")
        store_command("copy", "night", "--from", saved, "--store", tmp_path)
        store_command("clean", "--store", tmp_path)

        def opened():
            try:
                return cluster.session("night")
            except sw.CheckpointError:
                return None

        with eventually(opened) as session:
            assert state(session) == state_after(3)
        for name, complaint in [("night", "has had"), ("day", "no workspace")]:
            said = store_command("copy", name, "--from", saved, "--store", tmp_path, succeeds=False)
            assert complaint in said


@pytest.mark.parametrize("kind", ["folder", "s3"])
@pytest.mark.parametrize("version", [3, 4])
def test_a_store_that_an_earlier_build_wrote_opens_whole(request, tmp_path, version, kind):
    """`old_stores/make.py` wrote them."""
    with tarfile.open(Path(__file__).with_name("old_stores") / f"format-{version}.tar.gz") as archive:
        archive.extractall(store := tmp_path / "store", filter="data")
    assert "is whole. Workspaces: 1" in store_command("check", store)
    if kind == "s3":
        seaweed = request.getfixturevalue("seaweed")
        for name, data in contents(store).items():
            url = f"http://127.0.0.1:{seaweed.ports['filer.port']}/buckets/{BUCKET}/old-{version}/{name}"
            urllib.request.urlopen(urllib.request.Request(url, data, method="PUT")).close()
        store = seaweed.url(f"old-{version}")
    expected = np.arange(40_000).reshape(-1, 4) % 7
    expected[[1, 9000]] += 3
    for turn in range(3):
        with sw.local(2, 2, store=store) as cluster, cluster.session("night") as session:
            assert np.array_equal(session.read("table"), expected + turn)
            assert len(session.history()) == 3 + turn and not cluster.session("dropped").history()
            table = sw.Graph().variable("table", expected.shape, "int64", shards=2)
            session.compile(updates=table.add(1)).run()
            session.save()
        if turn == 1:
            store_command("put-back", store, "--store", store)
            store_command("clean", "--store", store)


@pytest.mark.parametrize("kind", ["folder", "s3"])
def test_forks_of_forks_have_their_sources_layers_and_outlast_them_in_a_backup(request, tmp_path, kind):
    store = request.getfixturevalue("seaweed").url("linked") if kind == "s3" else tmp_path / "store"
    random, graph = np.random.default_rng(0), sw.Graph()
    table = graph.variable("t", (60_000, 16), "float32", sw.init.normal(seed=1), shards=3)
    update = table.scatter_add(graph.input("ids", (3000,), "int64"), np.ones((3000, 16), "float32"))
    with sw.local(3, 1, store=store) as cluster:
        session = cluster.session("0")
        for generation in range(1, 5):
            for _ in range(8):
                session.compile(updates=update).run({"ids": random.integers(50_000, size=3000)})
                checkpoint = session.save()
            saved = session.read(table)
            with session as source:
                session = cluster.session(str(generation), fork=(source.workspace, checkpoint))
                if kind == "folder" and generation == 1:
                    assert {it.stat().st_nlink for it in store.glob("workspaces/1-*/initializers/*/*")} == {2}
                source.drop_workspace()
            assert np.array_equal(session.read(table), saved)
        session.save(keep="last")
    store_command("put-back", store, "--store", store)
    with sw.local(2, 1, store=store) as cluster, cluster.session("4") as session:
        session.restore("last", shards={"t": 7})
        assert np.array_equal(session.read("t"), saved) and session.scrub() == []
    subprocess.run([executable(), "export", "4", tmp_path / "t.safetensors", "--store", store], check=True)
    assert (tmp_path / "t.safetensors").read_bytes().endswith(saved.tobytes())
