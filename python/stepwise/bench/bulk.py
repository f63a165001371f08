"""`stepwise bench bulk`: how fast rows move in and out of a cluster, and between its machines."""

from __future__ import annotations

import contextlib
import functools
import socket
import tempfile
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np

import stepwise as sw
from stepwise.bench import disk
from stepwise.bench.larkspur import Ranker
from stepwise.bench.options import Options
from stepwise.bench.site import Site, open_site

SPELL_SECONDS = 2.0
READERS = 8
READ_ROWS = 64
READS_A_SECOND = 2000
"""What the readers ask for together, while their cost to training is measured."""
ROUNDS = 3
"""How often training is timed with them and without, in turn."""


def bulk(options: Options) -> dict[str, Any]:
    """Reads, feeds, fetches, an export, moves and new copies, beside the loopback's and the disk's speed."""
    options = options.with_size(4, 4, 8)
    with open_site(options) as site:
        loopback = _loopback_speed()
        found: dict[str, Any] = {"benchmark": options.name, "loopback_gb_s": round(loopback / 1e9, 2)}
        for name, speed in _speeds(site, found):
            limit = found["disk_gb_s"] * 1e9 if name == "export" else loopback
            found |= {f"{name}_gb_s": round(speed / 1e9, 3), f"{name}_share": round(speed / limit, 3)}
    return found | {"verified": None}


def _speeds(site: Site, found: dict[str, Any]) -> Iterator[tuple[str, float]]:
    """The bytes a second of each operation. Other figures go into `found`."""
    session, tasks = site.session, site.tasks()
    job = Ranker(replace(site.options, copies=1), len(tasks.parameter)).client(len(tasks.compute))
    with site.open_session() as trainer:
        step = trainer.compile(job.fetch, job.updates)
        step.run()
        table = max(session.variables(), key=_bytes_of)
        found["table_mb"] = round(_bytes_of(table) / 1e6)
        yield "read", _bytes_of(table) / _seconds(lambda: session.read(table.name))
        with tempfile.TemporaryDirectory(dir=site.options.data) as folder:
            found["disk_gb_s"] = round(disk.write_speed(folder, _bytes_of(table), 4) / 1e9, 2)
            export = functools.partial(session.export, Path(folder, "table"), table.name, progress=False)
            yield "export", _bytes_of(table) / _seconds(export)
        yield from _feeds_and_fetches(session, min(_bytes_of(table) // 100, 60_000_000))
        own = [it for it in session.variables() if it.name.split("/")[0] == table.name]
        moved = sum(_bytes_of(it) / len(it.homes) for it in own)
        yield "move", moved / _seconds(lambda: session.move(table.name, 0))
        with _training(step) as rate_during:
            calm = rate_during(lambda: time.sleep(SPELL_SECONDS))
            began = time.monotonic()
            moving = rate_during(lambda: session.move(table.name, 0))
            yield "move_in_training", moved / (time.monotonic() - began)
            found |= {"steps_per_second": round(calm), "rate_during_move": round(moving / calm, 3)}
            found |= _small_reads(site, table, rate_during)
    yield "second_copy", _second_copy(site, table)


def _feeds_and_fetches(session: sw.Session, size: int) -> Iterator[tuple[str, float]]:
    values = np.random.default_rng(0).random(size // 4, np.float32)
    feed = session.compile(sw.Graph().input("x", values.shape)[0])
    yield "feed", values.nbytes * _steps_per_second(lambda: feed.submit({"x": values}))
    fetch = session.compile(sw.broadcast_to(sw.Graph().input("x", ()), values.shape))
    yield "fetch", values.nbytes * _steps_per_second(lambda: fetch.submit({"x": 1}))


def _second_copy(site: Site, like: sw.VariableInfo) -> float:
    """A shard that has two copies is moved to a third machine, so its home streams a new standby."""
    shape = (like.shape[0] // len(like.homes), *like.shape[1:])
    variable = sw.Graph(copies=2).variable("doubled", shape, init=sw.init.uniform(-1, 1, seed=1))
    site.session.compile(updates=variable.scatter_add([0], np.ones((1, *shape[1:]), np.float32))).run()
    return _bytes_of(like) / len(like.homes) / _seconds(lambda: site.session.move("doubled"))


def _small_reads(
    site: Site, table: sw.VariableInfo, rate_during: Callable[[Callable[[], object]], float]
) -> dict[str, float]:
    latencies: list[float] = []

    def read(session: sw.Session) -> None:
        rng, due = np.random.default_rng(), time.monotonic()
        end = due + SPELL_SECONDS
        while (began := time.monotonic()) < end:
            session.read(table.name, rng.integers(table.shape[0], size=READ_ROWS))
            latencies.append(time.monotonic() - began)
            due += READERS / READS_A_SECOND
            time.sleep(max(0, due - time.monotonic()))

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(READERS) as pool:
        sessions, calm, beside = [stack.enter_context(site.open_session()) for _ in range(READERS)], 0.0, 0.0
        for _ in range(ROUNDS):
            calm += rate_during(lambda: time.sleep(SPELL_SECONDS))
            beside += rate_during(lambda: list(pool.map(read, sessions)))
    return {
        "small_reads_per_second": round(len(latencies) / ROUNDS / SPELL_SECONDS),
        "small_read_p99_ms": round(1e3 * float(np.quantile(latencies, 0.99)), 1),
        "rate_during_small_reads": round(beside / calm, 3),
    }


@contextlib.contextmanager
def _training(step: sw.CompiledStep) -> Iterator[Callable[[Callable[[], object]], float]]:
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
    block, blocks = bytearray(1 << 20), 1024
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
