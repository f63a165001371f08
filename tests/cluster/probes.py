"""Ways to watch and disturb a local cluster."""

from __future__ import annotations

import os
from typing import Any

import numpy as np

import stepwise as sw


def pids(cluster: sw.LocalCluster) -> dict[str, int | None]:
    return {node.name: node.pid for node in cluster.nodes()}


def send(cluster: sw.LocalCluster, name: str, signal: int) -> None:
    os.kill(pids(cluster)[name], signal)


def task_status(cluster: sw.LocalCluster, name: str) -> dict[str, Any]:
    return next(task for m in cluster.status()["machines"] for task in m["tasks"] if task["name"] == name)


def bits(array: np.ndarray) -> tuple[str, tuple[int, ...], bytes]:
    return array.dtype.name, array.shape, array.tobytes()


def state(session: sw.Session) -> dict[str, Any]:
    """Every variable, for comparing bit for bit."""
    return {variable.name: bits(session.read(variable.name)) for variable in session.variables()}
