"""Checkpoints in a folder and in a real S3 server, and what happens when either lets us down."""

import contextlib
import signal
import subprocess
import threading
import time
from pathlib import Path

import pytest
import signals
from flaky_store import FAULTS, FlakyStore
from probes import pids, reload_from_store, send, state
from trainer import Trainer, state_after
from waiting import eventually

import stepwise as sw
from harness import folders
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


@pytest.fixture
def small_disk(tmp_path):
    """A file system of 16 MB, mounted where only one process and those who look through it can see it."""
    mount = f"mount -t tmpfs -o size=16m tmpfs '{tmp_path}' && echo mounted && exec cat"
    command = ["sh", "-c", 'exec unshare --map-root-user --mount sh -c "$0"', mount]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        if not holder.stdout.readline():
            pytest.skip("this system does not allow private mounts")
        yield Path(f"/proc/{holder.pid}/root{tmp_path}")


@pytest.mark.parametrize("kind", ["folder", "s3"])
def test_a_cluster_with_no_disks_recovers_from_the_store_alone(request, tmp_path, kind):
    store = request.getfixturevalue("seaweed").url("alone") if kind == "s3" else tmp_path / "store"
    with sw.local(3, 3, 3, store=store) as cluster, cluster.session("night", "run") as session:
        trainer, saved = Trainer(session), []
        for start in (0, 10, 20):
            saved += trainer.run(start, start + 10)
            checkpoint = session.save()
        unsaved = trainer.run(30, 40)

    with sw.local(2, 2, 2, store=store) as cluster, cluster.session("night", "run") as session:
        with pytest.raises(sw.StepsLost) as lost:
            session.read("counter")
        assert lost.value.restored_step == checkpoint.step and not lost.value.exact
        session.acknowledge(lost.value)
        assert state(session) == state_after(30)

        # The store has each saved key's step but not its fetches, so a retry is told that it did commit.
        trainer = Trainer(session)
        retries = [future.exception() for future in trainer.submit(0, 30)]
        assert all(isinstance(error, sw.ResultExpired) for error in retries)
        assert [error.step for error in retries] == [result.step for result in saved]
        assert saved[-1].step == checkpoint.step
        assert trainer.run(30, 40)[0].step > unsaved[-1].step
        assert state(session) == state_after(40)


@pytest.mark.parametrize("kind", ["folder", "s3"])
def test_a_second_cluster_fences_the_first_out_of_their_store(request, tmp_path, kind):
    store = request.getfixturevalue("seaweed").url("fenced") if kind == "s3" else tmp_path / "store"
    with sw.local(3, 3, store=store) as first, first.session("night", "run") as fenced:
        trainer = Trainer(fenced)
        trainer.run(0, 10)
        fenced.save()
        trainer.run(10, 15)

        with sw.local(3, 3, store=store) as second, second.session("night", "heir") as session:
            assert state(session) == state_after(10)
            Trainer(session).run(10, 30)
            session.save()

        for _ in range(2):
            with pytest.raises(sw.Error, match="another cluster has taken it over"):
                fenced.save()

    with sw.local(3, 3, store=store) as third, third.session("night") as session:
        assert state(session) == state_after(30)


@pytest.mark.parametrize("harm", ["flip", "truncate", "remove"])
def test_a_damaged_part_is_named_and_nothing_older_passes_for_it(tmp_path, harm):
    store = tmp_path / "store"
    with (
        sw.local(3, 3, 3, data=tmp_path / "data", store=store) as cluster,
        cluster.session("night", "run") as session,
    ):
        trainer = Trainer(session)
        trainer.run(0, 10)
        session.save()
        older = folders.parts(store)
        trainer.run(10, 20)
        session.save()
    part = folders.largest({path: size for path, size in folders.parts(store).items() if path not in older})
    good = part.read_bytes()
    part.unlink()
    if harm != "remove":
        part.write_bytes(good[:-1] + (bytes([good[-1] ^ 1]) if harm == "flip" else b""))

    def read_all(session):
        try:
            return state(session)
        except sw.StepsLost as error:
            assert error.steps == []
            session.acknowledge(error)
            return state(session)

    def once_mended(session):
        with contextlib.suppress(sw.CheckpointError, sw.Unavailable):
            return read_all(session)

    with (
        sw.local(3, 3, 3, data=tmp_path / "data", store=store) as cluster,
        cluster.session("night", "run") as session,
    ):
        with pytest.raises((sw.CheckpointError, sw.Unavailable)) as caught:
            read_all(session)
        assert str(part.relative_to(store)) in str(caught.value)
        part.write_bytes(good)
        assert eventually(lambda: once_mended(session)) == state_after(20)


def saving_fails_and_training_goes_on(store, outage, reason: str) -> None:
    with sw.local(3, 3, 3, store=store) as cluster, cluster.session() as session:
        trainer, processes = Trainer(session), pids(cluster)
        trainer.run(0, 10)
        first = session.save()
        trainer.run(10, 20)
        with outage:
            saving = session.start_save()
            trainer.run(20, 60)
            with pytest.raises(sw.CheckpointError, match=reason):
                saving.result()
            trainer.run(60, 70)
            assert session.checkpoints() == [first]

        # The rows that the failed save should have held must be in the next one.
        checkpoint = session.save()
        trainer.run(70, 80)
        session.restore(checkpoint)
        assert state(session) == state_after(70)
        assert pids(cluster) == processes
        reload_from_store(cluster)
        assert state(session) == state_after(70)


def test_a_full_disk_fails_only_the_save(small_disk):
    @contextlib.contextmanager
    def full():
        with pytest.raises(OSError, match="No space"):
            (small_disk / "padding").write_bytes(bytes(17 << 20))
        yield
        (small_disk / "padding").unlink()

    saving_fails_and_training_goes_on(small_disk / "store", full(), "No space left")


def test_an_absent_folder_fails_only_the_save(tmp_path):
    @contextlib.contextmanager
    def absent():
        (tmp_path / "store").rename(tmp_path / "away")
        yield
        (tmp_path / "away").rename(tmp_path / "store")

    saving_fails_and_training_goes_on(tmp_path / "store", absent(), "folder is not there")


def test_the_first_step_after_a_save_needs_the_store(tmp_path):
    with sw.local(1, 1, store=tmp_path / "store") as cluster, cluster.session() as session:
        count = sw.Graph().variable("count", (), "int64", 0)
        step = session.compile({"count": count + 1}, [count.add(1)])
        step.run()
        session.save()
        (tmp_path / "store").rename(tmp_path / "away")
        with pytest.raises(sw.Unavailable, match="folder is not there"):
            step.run()
        (tmp_path / "away").rename(tmp_path / "store")
        assert step.run()["count"] == 2


def test_a_workspace_in_s3_whose_manifest_is_missing_is_shown(seaweed):
    store = seaweed.url("orphan")
    with sw.local(2, 2, store=store) as cluster, cluster.session("night") as session:
        Trainer(session).run(0, 1)
        session.save()
    seaweed.shell(f"fs.rm -r /buckets/{BUCKET}/orphan/manifests")
    with sw.local(2, 2, store=store) as cluster:
        status = [executable(), "status", "--connect", cluster.address]
        eventually(
            lambda: b"no manifest in 'manifests/night-" in subprocess.run(status, capture_output=True).stdout
        )


def test_a_missing_bucket_is_not_taken_for_an_empty_one_nor_a_name_for_that_error(seaweed):
    def complaint(store):
        return subprocess.run([executable(), "store", "check", store], capture_output=True, text=True).stderr

    assert "NoSuchBucket" in complaint(seaweed.url("empty", bucket="absent"))
    assert complaint(seaweed.url("NoSuchBucket")) == complaint(seaweed.url("Other")).replace(
        "Other", "NoSuchBucket"
    )


def test_a_frozen_s3_server_fails_only_the_save(seaweed):
    @contextlib.contextmanager
    def frozen():
        signals.send(seaweed.process.pid, signal.SIGSTOP)
        try:
            yield
        finally:
            signals.send(seaweed.process.pid, signal.SIGCONT)

    saving_fails_and_training_goes_on(seaweed.url("frozen"), frozen(), "does not answer")


def test_saves_outlive_requests_that_fail_or_hang(seaweed):
    proxy = FlakyStore(seaweed.ports["s3.port"], share=0)
    threading.Thread(target=proxy.serve, daemon=True).start()
    store = seaweed.url("flaky").replace(f":{seaweed.ports['s3.port']}", f":{proxy.port}")
    with contextlib.closing(proxy), sw.local(3, 3, 3, store=store) as cluster, cluster.session() as session:
        trainer, batch, proxy.share = Trainer(session), 0, 0.03
        while len(proxy.struck) <= len(set(FAULTS)):
            trainer.run(batch, batch := batch + 1)
            session.save(full=batch % 3 == 0)
        send(cluster, "parameter-0", signal.SIGKILL)
        assert state(session) == state_after(batch)


@pytest.fixture
def set_clocks(tmp_path, monkeypatch):
    """Sets the clocks of the processes that are started from now on ahead by some hours."""

    def set_clocks(hours: int) -> None:
        (tmp_path / "draft").symlink_to(str(3600 * hours))
        (tmp_path / "draft").replace(tmp_path / "offset")

    library, source = tmp_path / "wrong_clock.so", Path(__file__).with_name("wrong_clock.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    monkeypatch.setenv("CLOCK_OFFSET", str(tmp_path / "offset"))
    return set_clocks


def test_s3_is_used_whatever_the_nodes_clocks_say(seaweed, tmp_path, set_clocks):
    with (
        sw.local(3, 3, 3, store=seaweed.url("skewed")) as cluster,
        cluster.session("night", "run") as session,
    ):
        trainer = Trainer(session)
        for start, hours in [(0, 0), (10, 30), (20, -7), (30, 0)]:
            set_clocks(hours)
            trainer.run(start, start + 10)
            session.save()

    set_clocks(-23)
    with (
        sw.local(2, 2, 2, data=tmp_path / "data", store=seaweed.url("skewed")) as cluster,
        cluster.session("night", "run") as session,
    ):
        with pytest.raises(sw.StepsLost) as lost:
            session.read("counter")
        session.acknowledge(lost.value)
        assert state(session) == state_after(40)
    assert any("clock differs" in log.read_text() for log in (tmp_path / "data/logs").iterdir())


def test_connecting_names_a_store_that_refuses(seaweed):
    with (
        sw.local(1, 1, masters=3, store=seaweed.url("refused", secret="wrong")) as cluster,
        pytest.raises(sw.Unavailable, match=r"could not be opened in 2\ds: the checkpoint store failed.*403"),
    ):
        cluster.session()


def test_what_a_dead_writer_left_behind_is_swept_away(tmp_path):
    with sw.local(3, 3, store=tmp_path) as cluster, cluster.session() as session:
        trainer = Trainer(session)
        trainer.run(0, 1)
        session.save()
        part = min(folders.parts(tmp_path))
        draft = part.with_name(f"{part.name}.0123.unfinished")
        draft.write_text("half a part")
        trainer.run(1, 2)
        session.save()
        eventually(lambda: not draft.exists())


def test_a_call_fails_in_time_if_s3_freezes_during_a_restore(seaweed):
    with sw.local(3, 3, 3, store=seaweed.url("reloading")) as cluster, cluster.session() as session:
        trainer = Trainer(session)
        trainer.run(0, 10)
        session.save()
        signals.send(seaweed.process.pid, signal.SIGSTOP)
        try:
            send(cluster, "parameter-0", signal.SIGKILL)
            eventually(lambda: session.status()["workspaces"][0]["loading_bytes"])
            began = time.monotonic()
            with pytest.raises(sw.Unavailable, match="does not answer"):
                state(session)
            assert time.monotonic() - began < 30
        finally:
            signals.send(seaweed.process.pid, signal.SIGCONT)

        def once_thawed():
            with contextlib.suppress(sw.Unavailable):
                return state(session)

        assert eventually(once_thawed) == state_after(10)


def test_a_save_is_checked_against_every_page_of_a_listing(seaweed):
    table = sw.Graph().variable("table", (1200, 1), shards=1200)
    with sw.local(2, 1, store=seaweed.url("pages")) as cluster, cluster.session("many") as session:
        session.compile(updates=[table.add(1)]).run()
        session.save()
        assert session.save(full=True).bytes > 0 and session.scrub() == []
