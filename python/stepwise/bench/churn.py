"""A night on preemptible machines, which keep going and being replaced."""

from __future__ import annotations

import contextlib
import itertools
import math
import random
import shutil
import signal
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from functools import partial
from typing import Any, NamedTuple

import numpy as np

import stepwise as sw
from stepwise.bench.night import busy_machines, processes, send_signal
from stepwise.bench.rolling import restart_in_turn
from stepwise.bench.site import Site

KILL_EVERY_SECONDS = 10.0
REPLACED_AFTER_SECONDS = 5.0
PARAMETER_EVERY, LEADER_EVERY = 4, 10
WAVE_SHARE = 0.2
"""Of the compute machines, which go together half way through."""
MOST_JOINING = 64


class Strike(NamedTuple):
    """What is stopped, so many seconds into the run: `compute`, `parameter`, `master`, `leader` or `wave`."""

    seconds: float
    kind: str


def schedule(seconds: float) -> list[Strike]:
    """The strikes of a run of this length."""

    def kind(number: int) -> str:
        if number % LEADER_EVERY == 0:
            return "leader"
        return "compute" if number % PARAMETER_EVERY else "parameter"

    numbers = range(1, math.ceil(seconds / KILL_EVERY_SECONDS))
    return sorted([*(Strike(n * KILL_EVERY_SECONDS, kind(n)) for n in numbers), Strike(seconds / 2, "wave")])


@contextlib.contextmanager
def churn(site: Site, began: float, struck: list[Strike]) -> Iterator[None]:
    """Strikes during the block, if the options ask for that and the cluster is the benchmark's own."""
    if not site.options.has_strikes or site.cluster is None:
        yield
        return
    assert site.options.time_limit is not None, "a night of churn has a time limit"
    with ThreadPoolExecutor(1 + MOST_JOINING) as threads:
        night = _Churn(site.cluster, began, site.options.seed, threads)
        strike = partial(night.roll, site.options.upgrade_to) if site.options.rolling else night.run
        striking = threads.submit(strike, site.options.time_limit, struck)
        try:
            yield
        finally:
            night.over.set()
        striking.result()


def pauses(times: Sequence[float] | np.ndarray, began: float, struck: Sequence[Strike]) -> dict[str, float]:
    """For each kind of strike, the longest gap between commits that ended after one and before the next."""
    times = np.sort(times) - began
    gaps, longest = np.diff(times), dict[str, float]()
    blamed = np.searchsorted([strike.seconds for strike in struck], times[1:], side="right") - 1
    for at, (_, kind) in enumerate(struck):
        longest[kind] = max(longest.get(kind, 0.0), round(float(gaps[blamed == at].max(initial=0.0)), 3))
    return longest


class _Churn:
    def __init__(self, cluster: sw.LocalCluster, began: float, seed: int, threads: Executor) -> None:
        self._cluster, self._began, self._threads = cluster, began, threads
        self._random = random.Random(seed)
        self._killed: set[int] = set()
        """The agents' processes. The leader may not have missed them all yet."""
        self._replacements: list[Future[None]] = []
        self.over = threading.Event()

    def roll(self, executable: str | None, length: float, struck: list[Strike]) -> None:
        kinds = restart_in_turn(self._cluster, self._began, length, self.over, executable)
        struck.extend(Strike(time.monotonic() - self._began, kind) for kind in kinds)

    def run(self, length: float, struck: list[Strike]) -> None:
        for seconds, kind in schedule(length):
            if self.over.wait(self._began + seconds - time.monotonic()):
                break
            pids, replacements = self._leader() if kind == "leader" else self._machines(kind)
            struck.append(Strike(time.monotonic() - self._began, kind))
            send_signal(pids, signal.SIGKILL)
            self._replacements += [self._threads.submit(self._later, it) for it in replacements]
        for replacement in self._replacements:
            replacement.result()

    def _later(self, replace: Callable[[], object]) -> None:
        if not self.over.wait(REPLACED_AFTER_SECONDS):
            replace()

    def _leader(self) -> tuple[list[int], list[Callable[[], object]]]:
        """Its process, and what replaces it: a master at the same address, with an empty disk."""
        leader = self._cluster.leader()

        def replace() -> None:
            assert leader.data is not None, "a master has a folder"
            shutil.rmtree(leader.data)
            self._cluster.restart(leader)

        assert leader.pid is not None, "a leader is running"
        return [leader.pid], [replace]

    def _machines(self, kind: str) -> tuple[list[int], list[Callable[[], object]]]:
        """The processes of machines that are in use, and what replaces each: a like one with a new name."""
        tasks = "parameter" if kind == "parameter" else "compute"
        machines = [it for it in busy_machines(self._cluster, tasks) if it["pid"] not in self._killed]
        count = round(WAVE_SHARE * len(machines)) if kind == "wave" else 1
        chosen = self._random.sample(machines, min(max(1, count), len(machines)))
        self._killed.update(machine["pid"] for machine in chosen)

        def replace(machine: dict[str, Any]) -> None:
            count = len(machine["tasks"])
            self._cluster.add_machine(*((count, 0) if tasks == "parameter" else (0, count)))

        pids = list(itertools.chain.from_iterable(map(processes, chosen)))
        return pids, [partial(replace, machine) for machine in chosen]
