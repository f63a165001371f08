"""The bad night: four faults, at fixed shares of a run."""

from __future__ import annotations

import contextlib
import os
import signal
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple

import numpy as np

import stepwise as sw
from stepwise.bench.site import Site

SLOW_SECONDS = 0.05
"""How long the slow machine stands still in each step."""


class Fault(NamedTuple):
    """It begins at this share of the run, and is blamed for every pause until the next."""

    name: str
    share: float


FAULTS = (
    Fault("compute_machine_destroyed", 0.2),
    Fault("parameter_machine_destroyed", 0.4),
    Fault("leader_destroyed", 0.6),
    Fault("compute_machine_slow", 0.75),
)
SLOW_UNTIL = 0.9
EARLY = 0.01
"""A fault that comes from outside may be this share of the run ahead of its time."""


@contextlib.contextmanager
def bad_night(site: Site, began: float, steps_seen: Callable[[], int]) -> Iterator[None]:
    """Strikes during the block, if the options ask for faults and the cluster is the benchmark's own."""
    if not site.options.faults or site.cluster is None:
        yield
        return
    assert site.options.time_limit is not None, "a night with faults has a time limit"
    night = _Night(site.cluster, began, site.options.time_limit, steps_seen)
    with ThreadPoolExecutor(1) as thread:
        striking = thread.submit(night.run)
        try:
            yield
        finally:
            night.over.set()
        striking.result()


def pauses(times: Sequence[float] | np.ndarray, began: float, seconds: float) -> dict[str, float]:
    """The longest gap between two commits that began after each fault and before the next."""
    times = np.sort(times) - began
    gaps, bounds = np.diff(times), [(fault.share - EARLY) * seconds for fault in FAULTS]
    blamed = np.searchsorted(bounds, times[:-1], side="right") - 1
    return {
        fault.name: round(float(gaps[blamed == at].max(initial=0.0)), 3) for at, fault in enumerate(FAULTS)
    }


class _Night:
    def __init__(
        self, cluster: sw.LocalCluster, began: float, seconds: float, steps_seen: Callable[[], int]
    ) -> None:
        self._cluster, self._began, self._seconds, self._steps_seen = cluster, began, seconds, steps_seen
        self.over = threading.Event()

    def run(self) -> None:
        strikes = (
            lambda: send_signal(self._busy_machine("compute"), signal.SIGKILL),
            lambda: send_signal(self._busy_machine("parameter"), signal.SIGKILL),
            lambda: send_signal([self._leader_pid()], signal.SIGKILL),
            lambda: self._slow(self._busy_machine("compute")),
        )
        for fault, strike in zip(FAULTS, strikes, strict=True):
            if self.over.wait(self._until(fault.share)):
                return
            strike()

    def _until(self, share: float) -> float:
        return self._began + share * self._seconds - time.monotonic()

    def _leader_pid(self) -> int:
        pid = self._cluster.leader().pid
        assert pid is not None, "a leader is running"
        return pid

    def _busy_machine(self, kind: str) -> list[int]:
        """The processes of the middle one."""
        machines = busy_machines(self._cluster, kind)
        return processes(machines[len(machines) // 2])

    def _slow(self, pids: Sequence[int]) -> None:
        """Stops the machine again as soon as a step has committed, or it has had as long to run."""
        while self._until(SLOW_UNTIL) > 0 and not self.over.is_set():
            try:
                send_signal(pids, signal.SIGSTOP)
                time.sleep(SLOW_SECONDS)
            finally:
                send_signal(pids, signal.SIGCONT)
            seen, resumed = self._steps_seen(), time.monotonic()
            while self._steps_seen() == seen and time.monotonic() < resumed + SLOW_SECONDS:
                time.sleep(0.001)


def busy_machines(cluster: sw.LocalCluster, kind: str) -> list[dict[str, Any]]:
    """The status of the machines whose tasks, all of this kind, are in use."""

    def suits(machine: dict[str, Any]) -> bool:
        return machine["up"] and not machine["spare"] and all(t["kind"] == kind for t in machine["tasks"])

    machines = sorted(filter(suits, cluster.status()["machines"]), key=lambda it: it["name"])
    if not machines:
        raise sw.PlacementError(f"the night needs more machines of {kind} tasks")
    # None is in use while training waits for a rollback, and the fault must come all the same.
    return [machine for machine in machines if machine["in_use"]] or machines


def processes(machine: dict[str, Any]) -> list[int]:
    """Its agent's, and those of its tasks that have started."""
    return [node["pid"] for node in (machine, *machine["tasks"]) if node["pid"]]


def send_signal(pids: Sequence[int], number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)
