"""An acknowledged save can be restored whatever the store has suffered, and saving costs what changed."""

import contextlib
import os
import signal
import time
import urllib.request
from pathlib import Path

import numpy as np
import pytest
from probes import send
from waiting import eventually

import stepwise as sw
from harness import folders, inject


class Counting:
    """A table of counters on a cluster, and what it should hold."""

    def __init__(self, cluster: sw.LocalCluster, rows: int = 40_000, init: object = 3) -> None:
        self.cluster, self.session, g = cluster, cluster.session("counting", "run"), sw.Graph()
        table, ids = (
            g.variable("table", (rows, 16), "int64", init, shards=2),
            g.input("ids", (None,), "int64"),
        )
        self.step = self.session.compile(updates=table.scatter_add(ids, 1))
        self.expected = np.broadcast_to(init, (rows, 16)).copy()

    def add(self, ids: object = slice(None)) -> None:
        ids = np.arange(len(self.expected))[ids]
        self.step.run({"ids": ids})
        np.add.at(self.expected, ids, 1)

    def status(self) -> dict:
        return self.session.status()["workspaces"][0]

    def assert_survives_the_loss_of_every_shard(self) -> None:
        for name in ("parameter-0", "parameter-1"):
            send(self.cluster, name, signal.SIGKILL)
        assert np.array_equal(self.session.read("table"), self.expected)


@pytest.fixture
def store(tmp_path):
    return tmp_path / "store"


@pytest.fixture
def cluster(store):
    with sw.local(2, 1, machines=3, masters=3, store=store) as cluster:
        yield cluster


def parts(store: Path) -> set[Path]:
    return set(folders.parts(store))


def flip_a_bit(part: Path) -> None:
    data = bytearray(part.read_bytes())
    data[-5] ^= 1
    part.write_bytes(data)


def read_bytes(cluster: sw.LocalCluster, name: str) -> int:
    pid = next(node.pid for node in cluster.nodes() if node.name == name)
    return int(Path(f"/proc/{pid}/io").read_text().split()[1])


@pytest.mark.parametrize("how", [{}, {"shards": {"table": 3}}])
@pytest.mark.parametrize("damaged", ["first value", "older layer", "own layer"])
def test_a_restore_keeps_the_live_model_if_any_part_has_decayed_unnoticed(cluster, store, damaged, how):
    table, layers = Counting(cluster, 160_000, np.arange(2_560_000).reshape(-1, 16)), {}
    for name, ids in [("first value", slice(0)), ("older layer", slice(900)), ("own layer", slice(900, 999))]:
        table.add(ids)
        checkpoint = table.session.save()
        layers[name] = parts(store).difference(*layers.values())
    table.add()
    flip_a_bit(min(layers[damaged]))
    with pytest.raises(sw.CheckpointError, match=r"nothing has changed.*damaged"):
        table.session.restore(checkpoint, **how)
    assert not table.session.losses()
    table.session.save()
    table.assert_survives_the_loss_of_every_shard()


def test_nothing_is_saved_to_an_empty_mount_point_and_the_save_ends_once_the_store_is_back(cluster, store):
    table = Counting(cluster)
    table.add()
    table.session.save()
    table.add([1, 39_000])
    real = store.rename(store.with_name("real"))
    store.mkdir()
    with pytest.raises(sw.CheckpointError, match="not the cluster's checkpoint store"):
        table.session.save()
    store.rmdir()
    real.rename(store)
    eventually(lambda: table.status()["checkpoint"]["step"] == table.status()["step"])
    table.assert_survives_the_loss_of_every_shard()


def test_training_goes_on_though_a_waiting_save_pins_more_rows_than_its_task_has_room_for(store):
    rows = 720_000
    with sw.local(2, 1, store=store, parameter_memory="64MiB") as cluster:
        table = Counting(cluster, rows)
        batches = np.array_split(np.random.default_rng(0).permutation(rows), 200)
        for batch in batches:
            table.add(batch)
        saved = table.expected.copy()
        real = store.rename(store.with_name("real"))
        store.mkdir()
        with pytest.raises(sw.SaveUnfinished):
            table.session.save()
        for batch in batches:
            table.add(batch)
        store.rmdir()
        real.rename(store)
        eventually(lambda: table.status()["checkpoint"])
        assert np.array_equal(table.session.read("table"), table.expected)
        table.session.restore(table.session.checkpoints()[-1])
        assert np.array_equal(table.session.read("table"), saved)


def test_the_parts_of_a_save_that_was_given_up_are_removed(cluster, store):
    table = Counting(cluster, rows=1_000_000)
    table.add()
    saving = table.session.start_save()
    while not parts(store):
        table.step.run({"ids": [0]})
    send(cluster, "parameter-0", signal.SIGKILL)
    table.session.acknowledge(saving.exception())
    table.step.run({"ids": [0]})
    written = table.session.save().bytes
    eventually(lambda: sum(folders.parts(store).values()) == written)


def test_a_store_that_is_put_back_from_a_backup_is_not_built_on(cluster, store):
    table = Counting(cluster)
    table.add()
    table.session.save()
    time.sleep(1)
    backup = folders.copy(store, store.with_name("backup"))
    for row in range(3):
        table.add([row, -row])
        table.session.save()
    store.rename(store.with_name("lost"))
    inject.put_back(store, backup)
    table.add([7])
    checkpoint = table.session.save()
    table.assert_survives_the_loss_of_every_shard()

    cluster.close()
    with sw.local(1, 1, store=store) as again, again.session("counting") as session:
        assert session.checkpoints()[-1] == checkpoint
        assert np.array_equal(session.read("table"), table.expected)
        assert len(session.history()) == 5


@pytest.mark.parametrize("folder", ["parts", "initializers"])
def test_a_scrub_names_a_flipped_bit_and_the_next_save_does_without_that_part(cluster, store, folder):
    table = Counting(cluster, init=np.arange(40_000 * 16).reshape(-1, 16))
    table.add(slice(0, None, 3))
    damaged = table.session.save()
    assert table.session.scrub() == []
    flip_a_bit(part := folders.largest(folders.files(store, f"**/{folder}/**/*")))

    (found,) = table.session.scrub()
    assert (store / found.path, found.variable) == (part, "table")
    assert table.status()["is_checkpoint_damaged"]
    metrics = urllib.request.urlopen(f"http://{cluster.address.split(',')[0]}/metrics")
    eventually(
        lambda: (
            b'stepwise_damaged_parts{workspace="counting"} 1' in urllib.request.urlopen(metrics.url).read()
        )
    )
    with pytest.raises(sw.CheckpointError, match=part.name):
        table.session.restore(damaged)

    assert table.session.save() != damaged
    assert not table.status()["is_checkpoint_damaged"]
    for row in range(5):
        table.add([row, -row])
        table.session.save()
    assert table.status()["damaged_parts"] == 0 and table.session.scrub() == []
    table.assert_survives_the_loss_of_every_shard()


def test_history_is_merged_and_is_written_again_if_it_is_damaged(cluster, store):
    table = Counting(cluster, rows=10)
    for _ in range(40):
        table.add([0])
        table.session.save()
    eventually(lambda: len(folders.files(store, "**/history/*")) < 16)
    flip_a_bit(damaged := min(folders.files(store, "**/history/*")))
    table.session.scrub()
    table.session.save()
    eventually(lambda: not damaged.exists())
    cluster.close()
    with sw.local(1, 1, store=store) as again, again.session("counting") as session:
        assert len(session.history()) == 40


def test_a_shard_that_has_moved_saves_only_what_changed(cluster):
    table = Counting(cluster, rows=400_000)
    table.add([1, 2, 399_999])
    table.session.save()
    table.add([3])
    table.session.move("table", 0, to=table.session.variables()[0].homes[1])
    table.add([4])
    assert table.session.save().bytes < 2000
    table.assert_survives_the_loss_of_every_shard()


def test_damage_is_found_in_the_background(cluster, store):
    table = Counting(cluster)
    table.add()
    table.session.save()
    flip_a_bit(min(parts(store)))
    eventually(lambda: table.status()["damaged_parts"] == 1, 60)


def test_a_save_and_a_load_on_a_hung_file_system_fail_in_time(cluster, store):
    table = Counting(cluster)
    table.add()
    table.session.save()
    table.add([5])

    @contextlib.contextmanager
    def hung(file: Path):
        """Opening a pipe that no one writes to hangs just as a dead file server does."""
        kept = file.rename(store.with_name("kept"))
        os.mkfifo(file)
        began = time.monotonic()
        yield
        assert time.monotonic() - began < 30
        writer = os.open(file, os.O_RDWR)
        kept.replace(file)
        os.close(writer)

    with hung(store / "identity"), pytest.raises(sw.CheckpointError, match="does not answer"):
        table.session.save()
    eventually(lambda: table.status()["checkpoint"]["step"] == table.status()["step"])
    table.session.save()
    with hung(folders.largest(folders.parts(store))), pytest.raises(sw.Unavailable, match="does not answer"):
        table.assert_survives_the_loss_of_every_shard()


def test_rows_that_no_step_has_written_are_not_saved(cluster):
    table = Counting(cluster, rows=1_000_000)
    table.add([1, 999_999])
    assert table.session.save().bytes < 1000
    table.assert_survives_the_loss_of_every_shard()


def test_a_full_save_needs_no_earlier_part_and_no_first_value(cluster, store):
    table = Counting(cluster, init=np.arange(40_000 * 16).reshape(-1, 16))
    table.add([1, 2])
    table.session.save()
    earlier = parts(store) | set(folders.files(store, "**/initializers/**/*"))
    assert table.session.save(full=True).bytes > table.expected.nbytes
    for file in earlier:
        file.unlink(missing_ok=True)
    table.assert_survives_the_loss_of_every_shard()


def test_a_surviving_shard_reads_nothing_when_another_is_lost(cluster):
    table = Counting(cluster, rows=400_000)
    table.add([0])
    table.session.save(full=True)
    for start in range(20):
        table.step.run({"ids": np.arange(start, 400_000, 997)})
    before = read_bytes(cluster, "parameter-1")
    send(cluster, "parameter-0", signal.SIGKILL)
    with pytest.raises(sw.StepsLost) as lost:
        table.session.read("table", [0, 399_999])
    table.session.acknowledge(lost.value)
    assert len(lost.value.steps) == 20
    assert np.array_equal(table.session.read("table"), table.expected)
    assert read_bytes(cluster, "parameter-1") - before < table.expected.nbytes / 100


def test_a_new_leader_keeps_the_parts_that_a_save_has_written(cluster, store):
    table = Counting(cluster, rows=1_000_000)
    table.add()
    saving = table.session.start_save()
    while len(early := parts(store)) < 4:
        table.step.run({"ids": [0]})
    assert not saving.done()
    leader = cluster.status()["leader"]
    masters = dict(zip(cluster.address.split(","), cluster.nodes("master"), strict=True))
    os.kill(masters[leader].pid, signal.SIGKILL)
    saving.result()
    table.expected[0] = table.session.read("table", [0])
    table.session.save()
    assert sum(folders.parts(store).values()) < 1.1 * table.expected.nbytes
    assert len(early - parts(store)) <= 1, "only compaction may have replaced one"
    table.assert_survives_the_loss_of_every_shard()
