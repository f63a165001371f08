"""`stepwise bench checkpoints`: what large shards cost in steps, saves and restores."""

from __future__ import annotations

import dataclasses
import glob
import statistics
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

import stepwise as sw
from stepwise.bench import disk
from stepwise.bench.clicks import FEATURES, GraphDraws
from stepwise.bench.larkspur import EXAMPLES_PER_TOWER, RATE, WIDTH, Ranker
from stepwise.bench.options import Options
from stepwise.bench.usage import resident_bytes

ROW_BYTES = 4 * WIDTH
SMALL_SHARD_MB = 50.0
ROUNDS = 9
RESTORES = 3
INCREMENT_STEPS = 500
READ_BYTES = 4 << 30


class Trainer:
    """larkspur's model under plain SGD, so that a parameter task holds its shard and no state."""

    def __init__(self, session: sw.Session, options: Options, shards: int, towers: int) -> None:
        ranker = Ranker(options, shards)
        counter = ranker.graph.variable("batches", (), "int64", init=0)

        def tower() -> tuple[sw.Tensor, sw.Tensor]:
            examples = ranker.clicks.draw(GraphDraws(options.seed, counter), EXAMPLES_PER_TOWER)
            return ranker.tower(**examples), examples["ids"]

        losses, ids = sw.replicate(tower, towers)()
        loss = losses.mean()
        updates = [sw.optim.SGD(RATE).minimize(loss), counter.add(1)]
        self.session, self.rows = session, ranker.clicks.rows
        self.step, self.telling_step = session.compile(loss, updates), session.compile(ids, updates)
        self.step.run()

    def train(self, seconds: float) -> float:
        """The seconds that a step takes."""
        began = time.monotonic()
        report = sw.fit(self.step, 2**62, save_every=None, seconds=seconds, progress=False, final_save=False)
        return (time.monotonic() - began) / max(1, report.steps)

    def touch(self, steps: int) -> np.ndarray:
        """Trains, and gives the rows that changed."""
        return np.unique([self.telling_step.run().value for _ in range(steps)])


def checkpoints(options: Options) -> dict[str, Any]:
    """Steps, saves and restores of 2 shards of --shard-mb, against 50 MB shards and the disk itself."""
    if options.connect or "://" in (options.store or ""):
        raise sw.InvalidRequest("this benchmark watches its own processes, and needs a folder for a store")
    shards, towers = options.parameter_tasks or 2, options.compute_tasks or 8
    memory = int(options.shard_mb * 1e6) + (2 << 30)
    settings: dict[str, Any] = {"tls": options.tls, "store": options.store, "parameter_memory": memory}
    with sw.local(
        shards, towers, options.machines or 2, options.masters, options.data, **settings
    ) as cluster:
        small_options = dataclasses.replace(options, shard_mb=SMALL_SHARD_MB)
        large = Trainer(cluster.session("large"), options, shards, towers)
        small = Trainer(cluster.session("small"), small_options, shards, towers)
        size = large.rows * ROW_BYTES
        figures = _steps(small, large, (options.seconds or 2.0 * ROUNDS) / (2 * ROUNDS))
        figures |= _save_while_training(
            large, [node.pid for node in cluster.nodes("parameter") if node.pid is not None]
        )
        # The disk may have room for just one full save.
        large.session.drop_workspace()
        while _stored(cluster, "large-*"):
            time.sleep(0.1)
        large = Trainer(cluster.session("again"), options, shards, towers)
        # As many bytes as the save, since a disk may be quicker for its first few gigabytes.
        figures |= _saves(large, disk.write_speed(cluster.store, size, 2 * shards))
        parts = _stored(cluster, "again-*/parts/*/*")
        figures |= _restores(large, lambda: disk.read_speed(parts, 2 * shards))
        large.session.drop_workspace()
    rounded = {key: round(value, 3) if isinstance(value, float) else value for key, value in figures.items()}
    return {"benchmark": options.name, "shards": shards, "shard_mb": options.shard_mb, **rounded}


def _stored(cluster: sw.LocalCluster, pattern: str) -> list[Path]:
    """Unlike `Path.glob`, this does not raise if the cluster removes a folder while it looks."""
    workspaces = Path(cluster.store, "workspaces")
    return sorted(workspaces / name for name in glob.glob(pattern, root_dir=workspaces))


def _steps(small: Trainer, large: Trainer, seconds: float) -> dict[str, Any]:
    """The two take turns, so that whatever else the machine is doing falls on both."""
    pairs = [(small.train(seconds), large.train(seconds)) for _ in range(ROUNDS)]
    return {
        "small_step_ms": 1e3 * statistics.median(one for one, _ in pairs),
        "large_step_ms": 1e3 * statistics.median(other for _, other in pairs),
        "step_time_ratio": statistics.median(other / one for one, other in pairs),
    }


def _save_while_training(trainer: Trainer, pids: list[int]) -> dict[str, Any]:
    before = peak = resident_bytes(pids)
    began, saving = time.monotonic(), trainer.session.start_save(full=True)
    while not saving.done():
        for step in [trainer.step.submit() for _ in range(16)]:
            step.result()
        peak = max(peak, resident_bytes(pids))
    return {
        "resident_gb": before / 1e9,
        "extra_memory_share": (peak - before) / before,
        "save_while_training_gb_s": saving.result().bytes / (time.monotonic() - began) / 1e9,
    }


def _saves(trainer: Trainer, disk_speed: float) -> dict[str, Any]:
    """A full save, and then an incremental one."""
    speed = trainer.rows * ROW_BYTES / _seconds(lambda: trainer.session.save(full=True))
    changed = len(trainer.touch(INCREMENT_STEPS)) * ROW_BYTES
    return {
        "save_gb_s": speed / 1e9,
        "disk_write_gb_s": disk_speed / 1e9,
        "save_share_of_disk": speed / disk_speed,
        "changed_mb": changed / 1e6,
        "increment_ratio": trainer.session.save().bytes / changed,
    }


def _restores(trainer: Trainer, disk_speed: Callable[[], float]) -> dict[str, Any]:
    """They take turns with reading the same files and throwing the bytes away."""
    session, checkpoint = trainer.session, trainer.session.save()
    sample = np.linspace(0, trainer.rows - 1, 100_000).astype(np.int64)
    # The first rank of each feature changes in every step, so these rows tell one state from the next.
    rows = np.union1d(sample, np.arange(FEATURES) * (trainer.rows // FEATURES))
    saved = session.read("table", rows)

    def restore() -> None:
        session.restore(checkpoint, progress=False)
        session.read("table", sample[:: len(sample) // 64])

    pairs = []
    for _ in range(RESTORES):
        # Shards go back to the newest checkpoint from memory, so another must come after this one.
        trainer.touch(1)
        session.save()
        pairs.append((trainer.rows * ROW_BYTES / _seconds(restore), disk_speed()))
    count = min(trainer.rows, READ_BYTES // ROW_BYTES)
    return {
        "restore_gb_s": statistics.median(ours for ours, _ in pairs) / 1e9,
        "disk_read_gb_s": statistics.median(bare for _, bare in pairs) / 1e9,
        "restore_share_of_disk": statistics.median(ours / bare for ours, bare in pairs),
        "read_gb_s": count * ROW_BYTES / _seconds(lambda: session.read("table", slice(count))) / 1e9,
        "verified": np.array_equal(session.read("table", rows), saved),
    }


def _seconds(action: Callable[[], object]) -> float:
    began = time.monotonic()
    action()
    return time.monotonic() - began
