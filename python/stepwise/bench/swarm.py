"""Many clients of one workspace, each with small steps: the most that one order can take."""

from __future__ import annotations

import collections
import contextlib
import multiprocessing
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from typing import Any

import numpy as np

import stepwise as sw
from stepwise.bench import figures
from stepwise.bench.options import Options
from stepwise.bench.site import Site, open_site

CLIENTS_A_PROCESS = 4
SHARING_ONE_COUNTER = 2
"""Every second client adds to the same counter, and each of the others to its own."""

_start: threading.Barrier


def swarm(options: Options) -> dict[str, Any]:
    """--users clients of one workspace, each adding to a counter; half of them to the same one."""
    with open_site(options.with_size(4, 8, machines=2)) as site, contextlib.ExitStack() as stack:
        groups = np.array_split(np.arange(options.users), -(-options.users // CLIENTS_A_PROCESS))
        context = multiprocessing.get_context("spawn")
        start = context.Barrier(options.users + 1)
        pool = stack.enter_context(ProcessPoolExecutor(len(groups), context, _keep_barrier, (start,)))
        place = (site.address, site.workspace, site.credentials)
        running = [pool.submit(_clients, place, group.tolist(), options) for group in groups]
        with contextlib.suppress(threading.BrokenBarrierError):
            start.wait()
        before, began = site.leader_load(), time.monotonic()
        records = [record for group in running for record in group.result()]
        seconds, load = max(ended for ended, _, _ in records) - began, site.leader_load()
        latencies = np.concatenate([latencies for _, latencies, _ in records])
        p50, p99 = np.percentile(1000 * latencies, [50, 99])
        return {
            "benchmark": options.name,
            "clients": options.users,
            "in_flight": options.in_flight,
            "steps": len(latencies),
            "steps_per_second": round(len(latencies) / seconds),
            "slowest_client_steps": min(len(latencies) for _, latencies, _ in records),
            "p50_ms": round(p50, 2),
            "p99_ms": round(p99, 2),
            **figures.leader(before, load),
            "verified": _is_serial(site, [seen for _, _, seen in records]),
        }


def _counter(client: int) -> str:
    return "shared" if client % SHARING_ONE_COUNTER == 0 else f"own-{client}"


def _is_serial(site: Site, seen: list[np.ndarray]) -> bool:
    """In the order of their numbers, the steps of each counter must have fetched 0, 1, 2 and so on."""
    by_counter = collections.defaultdict(list)
    for client, pairs in enumerate(seen):
        by_counter[_counter(client)].append(pairs)
    numbers = np.sort(np.concatenate(seen)[:, 0])
    is_sound = np.array_equal(numbers, np.arange(1, len(numbers) + 1))
    is_sound &= all(np.all(np.diff(pairs[:, 0]) > 0) for pairs in seen)
    for name, parts in by_counter.items():
        pairs = np.concatenate(parts)
        is_sound &= np.array_equal(pairs[np.argsort(pairs[:, 0]), 1], np.arange(len(pairs)))
        is_sound &= site.session.read(name) == len(pairs)
    return bool(is_sound)


def _keep_barrier(start: threading.Barrier) -> None:
    global _start
    _start = start


def _clients(
    place: tuple, numbers: list[int], options: Options
) -> list[tuple[float, np.ndarray, np.ndarray]]:
    with ThreadPoolExecutor(len(numbers)) as threads:
        return list(threads.map(lambda number: _client(place, number, options), numbers))


def _client(place: tuple, number: int, options: Options) -> tuple[float, np.ndarray, np.ndarray]:
    """When it ended, each step's latency, and each step's number with what it fetched."""
    address, workspace, credentials = place
    counter, latencies, seen = sw.Graph().variable(_counter(number), (), "int64", init=0), [], []
    try:
        session = sw.connect(address, workspace, credentials=credentials)
        step = session.compile(counter, [counter.add(1)])
    except BaseException:
        _start.abort()
        raise
    with session:
        _start.wait()
        deadline = time.monotonic() + (options.seconds or 10.0)
        window = collections.deque(step.submit() for _ in range(options.in_flight))
        while window:
            result = window.popleft().result()
            latencies.append(result.seconds)
            seen.append((result.step, int(result.value)))
            if time.monotonic() < deadline:
                window.append(step.submit())
        return time.monotonic(), np.array(latencies), np.array(seen)
