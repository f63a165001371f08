"""Ways to watch and disturb a local cluster."""

from __future__ import annotations

import contextlib
import os
import random
import threading
from collections.abc import Iterator
from signal import SIGCONT, SIGKILL, SIGSTOP
from typing import Any

import numpy as np
import signals
from waiting import eventually

import stepwise as sw


def pids(cluster: sw.LocalCluster) -> dict[str, int | None]:
    return {node.name: node.pid for node in cluster.nodes()}


def send(cluster: sw.LocalCluster, name: str, signal: int) -> None:
    """A task's id is unknown until its machine has joined the leader."""
    signals.send(eventually(lambda: pids(cluster).get(name)), signal)


@contextlib.contextmanager
def stalling(cluster: sw.LocalCluster) -> Iterator[None]:
    """Keeps stopping one compute machine's agent or another, each too briefly to be suspected."""
    machines = {it.machine for it in cluster.nodes("compute")}
    agents, over = [it.pid for it in cluster.nodes("agent") if it.machine in machines], threading.Event()

    def stall() -> None:
        draw = random.Random(0)
        while not over.wait(0.005):
            agent = draw.choice(agents)
            os.kill(agent, SIGSTOP)
            over.wait(draw.uniform(0.002, 0.03))
            os.kill(agent, SIGCONT)

    thread = threading.Thread(target=stall)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


def task_status(cluster: sw.LocalCluster, name: str) -> dict[str, Any]:
    return next(task for m in cluster.status()["machines"] for task in m["tasks"] if task["name"] == name)


def bits(array: np.ndarray) -> tuple[str, tuple[int, ...], bytes]:
    return array.dtype.name, array.shape, array.tobytes()


def state(session: sw.Session) -> dict[str, Any]:
    """Every variable, for comparing bit for bit."""
    return {variable.name: bits(session.read(variable.name)) for variable in session.variables()}


def reload_from_store(cluster: sw.LocalCluster) -> None:
    """Kills the parameter tasks, so that every shard has to be loaded from its checkpoint.

    A restore alone does not test what a save wrote, because shards go back to the newest one from memory.
    """

    def have_restarted() -> bool:
        now = pids(cluster)
        return all(now[it.name] not in (None, it.pid) and task_status(cluster, it.name)["up"] for it in tasks)

    tasks = cluster.nodes("parameter")
    for task in tasks:
        os.kill(task.pid, SIGKILL)
    eventually(have_restarted)
