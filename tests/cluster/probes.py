"""Ways to watch and disturb a local cluster."""

from __future__ import annotations

import os
from signal import SIGKILL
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
