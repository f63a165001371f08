"""`stepwise bench bulk`: how fast rows move in and out of a cluster, and between its machines."""

from __future__ import annotations

import contextlib
import functools
import itertools
import multiprocessing
import os
import signal
import socket
import tempfile
import threading
import time
from collections import Counter, deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from statistics import median
from typing import Any

import numpy as np

import stepwise as sw
from stepwise._local.command import run_command
from stepwise.bench import disk
from stepwise.bench.larkspur import Ranker
from stepwise.bench.options import Options
from stepwise.bench.site import Site, open_site

SPELL_SECONDS = 2.0
READERS = 16
READ_ROWS = 64
READS_A_SECOND = 2000
"""What the readers ask for together, while their cost to training is measured."""
ROUNDS = 3
"""How often each thing is timed. The figure is the median."""

Place = tuple[str, str, str | Path | None]
"""A cluster's address, a workspace and the credentials for it."""
RateDuring = Callable[[Callable[[], object]], float]


def bulk(options: Options) -> dict[str, Any]:
    """Reads, feeds, fetches, exports, moves, copies, levelling, recovery and forks, beside the hardware."""
    options = options.with_size(4, 4, 8)
    with open_site(options) as site, tempfile.TemporaryDirectory(dir=options.data) as folder:
        figures = _Figures(benchmark=options.name)
        session, tasks = site.session, site.tasks()
        job = Ranker(replace(options, copies=1), len(tasks.parameter)).client(len(tasks.compute))
        with site.open_session() as trainer:
            step = trainer.compile(job.fetch, job.updates)
            step.run()
            table = max(session.variables(), key=_bytes_of)
            figures["table_mb"] = round(_bytes_of(table) / 1e6)
            _transfers(figures, session, table, folder)
            _moves(figures, site, table, step)
        _second_copy(figures, session, table)
        if site.cluster and "://" not in site.cluster.store:
            _from_the_store(figures, site.cluster, table, folder)
    if options.connect is None:
        figures.measure("levelling", lambda: _levelling_speed(options, table))
    return {**figures, "verified": None}


class _Figures(dict[str, Any]):
    def measure(
        self, name: str, speed: Callable[[], float], limit: Callable[[], float] | None = None
    ) -> None:
        """Times an operation in turn with the bare hardware, which is by default the loopback."""
        bare, ours = zip(*[((limit or _loopback_speed)(), speed()) for _ in range(ROUNDS)], strict=True)
        self[f"{name}_gb_s"] = round(median(ours) / 1e9, 2)
        self[f"{name}_least_gb_s"] = round(min(ours) / 1e9, 2)
        self[f"{name}_share"] = round(median(ours) / median(bare), 2)


def _transfers(figures: _Figures, session: sw.Session, table: sw.VariableInfo, folder: str) -> None:
    size = _bytes_of(table)
    figures.measure("read", lambda: size / _seconds(lambda: session.read(table.name)))
    figures.measure(
        "export",
        lambda: size / _seconds_to_write(folder, lambda to: session.export(to, table.name, progress=False)),
        lambda: min(_loopback_speed(), disk.write_speed(folder, size, 4)),
    )
    values = np.random.default_rng(0).random(min(size // 100, 60_000_000) // 4, np.float32)
    feed = session.compile(sw.Graph().input("x", values.shape)[0])
    figures.measure("feed", lambda: values.nbytes * _steps_per_second(lambda: feed.submit({"x": values})))
    fetch = session.compile(sw.broadcast_to(sw.Graph().input("x", ()), values.shape))
    figures.measure("fetch", lambda: values.nbytes * _steps_per_second(lambda: fetch.submit({"x": 1})))


def _moves(figures: _Figures, site: Site, table: sw.VariableInfo, step: sw.CompiledStep) -> None:
    own = [it for it in site.session.variables() if it.name.split("/")[0] == table.name]
    moved, loopback, rates = sum(_bytes_of(it) / len(it.homes) for it in own), _loopback_speed(), []
    move = functools.partial(site.session.move, table.name, 0)
    figures.measure("move", lambda: moved / _seconds(move))
    with _training(step) as rate_during:
        calm = rate_during(lambda: time.sleep(SPELL_SECONDS))
        figures.measure(
            "move_in_training",
            lambda: moved / _seconds(lambda: rates.append(rate_during(move))),
            lambda: loopback,
        )
        figures |= {"steps_per_second": round(calm), "rate_during_move": round(median(rates) / calm, 3)}
        figures |= _small_reads(site, table, rate_during)


def _second_copy(figures: _Figures, session: sw.RemoteSession, like: sw.VariableInfo) -> None:
    """A shard that has two copies is moved to a third machine, so its home streams a new standby."""
    shape = (like.shape[0] // len(like.homes), *like.shape[1:])
    variable = sw.Graph(copies=2).variable("doubled", shape, init=sw.init.uniform(-1, 1, seed=1))
    session.compile(updates=variable.scatter_add([0], np.ones((1, *shape[1:]), np.float32))).run()
    size = _bytes_of(like) / len(like.homes)
    figures.measure("second_copy", lambda: size / _seconds(lambda: session.move("doubled")))


def _levelling_speed(options: Options, like: sw.VariableInfo) -> float:
    """Two parameter machines join two that have both copies of a table. It counts from their start."""
    with (
        tempfile.TemporaryDirectory(dir=options.data) as folder,
        sw.local(2, 1, 3, options.masters, folder, tls=options.tls) as cluster,
        cluster.session() as session,
        ThreadPoolExecutor(2) as pool,
    ):
        table = sw.Graph(copies=2).variable("t", like.shape, init=1.0, shards=8)
        session.compile(updates=table.scatter_add([0], np.ones((1, *like.shape[1:]), np.float32))).run()
        # A cluster that has only just started does not level yet.
        time.sleep(2 * SPELL_SECONDS)

        def is_level() -> bool:
            (info,) = session.variables()
            return set(Counter(itertools.chain(info.homes, *info.standbys)).values()) == {4}

        began = time.monotonic()
        added = [pool.submit(cluster.add_machine, parameter_tasks=1) for _ in range(2)]
        while not is_level():
            if time.monotonic() > began + 60 + _bytes_of(like) / 1e7:
                raise TimeoutError(f"{[it.result().name for it in added]} have not got their shares")
            time.sleep(0.01)
        return _bytes_of(like) / (time.monotonic() - began)


def _from_the_store(figures: _Figures, cluster: sw.LocalCluster, like: sw.VariableInfo, folder: str) -> None:
    """`stepwise export`, a fork, and the time from killing a table's tasks until it can be read."""
    size, table = _bytes_of(like), sw.Graph().variable("t", like.shape, init=1.0, shards=like.shards)
    with cluster.session("stored") as session:
        rows = np.linspace(0, like.shape[0] - 1, 4 * like.shards).astype(np.int64)
        session.read(table, rows)
        checkpoint, forks = session.save(full=True), itertools.count()
        parts = sorted(Path(cluster.store).glob("workspaces/stored-*/parts/*/*"))
        read_speed = functools.partial(disk.read_speed, parts, 8)

        def export(to: Path) -> None:
            run_command("export", "stored", to, "--store", cluster.store)

        def recover() -> None:
            homes = session.variables()[0].homes
            for pid in [node.pid for node in cluster.nodes("parameter") if node.name in homes and node.pid]:
                os.kill(pid, signal.SIGKILL)
            session.read(table, rows)

        def fork_speed() -> float:
            began = time.monotonic()
            with cluster.session(f"fork-{next(forks)}", fork=("stored", checkpoint)) as fork:
                fork.read("t", rows)
                seconds = time.monotonic() - began
                fork.drop_workspace()
            return size / seconds

        figures.measure(
            "store_export",
            lambda: size / _seconds_to_write(folder, export),
            lambda: 1 / (1 / read_speed() + 1 / disk.write_speed(folder, size, 4)),
        )
        figures.measure("recovery", lambda: size / _seconds(recover), read_speed)
        figures.measure("fork", fork_speed, read_speed)
        session.drop_workspace()


def _seconds_to_write(folder: str, write: Callable[[Path], object]) -> float:
    with tempfile.TemporaryDirectory(dir=folder) as scratch:
        return _seconds(lambda: write(Path(scratch, "table.safetensors")))


def _small_reads(site: Site, table: sw.VariableInfo, rate_during: RateDuring) -> dict[str, float]:
    """The readers have a process of their own, as a server would, apart from the trainer's interpreter."""
    latencies: list[float] = []
    place, calm, beside = (site.address, site.workspace, site.credentials), 0.0, 0.0
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as process:
        read = functools.partial(_read_for, place, table.name, table.shape[0])
        process.submit(read, 0.1).result()
        for _ in range(ROUNDS):
            calm += rate_during(lambda: time.sleep(SPELL_SECONDS))
            beside += rate_during(lambda: latencies.extend(process.submit(read, SPELL_SECONDS).result()))
    return {
        "small_reads_per_second": round(len(latencies) / ROUNDS / SPELL_SECONDS),
        "small_read_p99_ms": round(1e3 * float(np.quantile(latencies, 0.99)), 1),
        "rate_during_small_reads": round(beside / calm, 3),
    }


def _read_for(place: Place, name: str, rows: int, seconds: float) -> list[float]:
    """Reads random rows at an even pace, and gives the time that each read took."""

    def read(session: sw.Session) -> list[float]:
        rng, latencies, end = np.random.default_rng(), [], time.monotonic() + seconds
        due = time.monotonic() - rng.random() * READERS / READS_A_SECOND
        while (began := time.monotonic()) < end:
            session.read(name, rng.integers(rows, size=READ_ROWS))
            latencies.append(time.monotonic() - began)
            due += READERS / READS_A_SECOND
            time.sleep(max(0, due - time.monotonic()))
        return latencies

    with ThreadPoolExecutor(READERS) as pool:
        return [latency for latencies in pool.map(read, _readers(place)) for latency in latencies]


@functools.cache
def _readers(place: Place) -> list[sw.RemoteSession]:
    address, workspace, credentials = place
    return [sw.connect(address, workspace, credentials=credentials) for _ in range(READERS)]


@contextlib.contextmanager
def _training(step: sw.CompiledStep) -> Iterator[RateDuring]:
    """Trains on another thread. It gives a function that says how many steps a second went during a call."""
    stop, steps = threading.Event(), 0

    def train() -> None:
        nonlocal steps
        running = deque(step.submit() for _ in range(16))
        while running:
            running.popleft().result()
            steps += 1
            running.extend([] if stop.is_set() else [step.submit()])

    def rate_during(call: Callable[[], object]) -> float:
        before, seconds = steps, _seconds(call)
        return max(1, steps - before) / seconds

    with ThreadPoolExecutor(1) as pool:
        training = pool.submit(train)
        try:
            yield rate_during
        finally:
            stop.set()
        training.result()


def _steps_per_second(submit: Callable[[], Future[sw.Result]]) -> float:
    submit().result()
    began, steps = time.monotonic(), 0
    running = deque(submit() for _ in range(8))
    while running:
        running.popleft().result()
        steps += 1
        running.extend([submit()] if time.monotonic() < began + SPELL_SECONDS else [])
    return steps / (time.monotonic() - began)


def _loopback_speed() -> float:
    """Bytes a second over one plain TCP connection, from one warm buffer into another."""
    block, blocks = bytearray(1 << 20), round(256 * SPELL_SECONDS)
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as sender,
        server.accept()[0] as receiver,
        ThreadPoolExecutor(1) as pool,
    ):
        began, sent = time.monotonic(), bytes(block)
        pool.map(sender.sendall, [sent] * blocks)
        received = 0
        while received < blocks * len(block):
            received += receiver.recv_into(block)
        return received / (time.monotonic() - began)


def _bytes_of(info: sw.VariableInfo) -> int:
    return int(np.prod(info.shape)) * info.dtype.itemsize


def _seconds(call: Callable[[], object]) -> float:
    began = time.monotonic()
    call()
    return time.monotonic() - began
