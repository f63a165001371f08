"""The processes of a local cluster."""

from __future__ import annotations

import dataclasses
from pathlib import Path
from typing import Any, Literal

Role = Literal["master", "agent", "parameter", "compute"]


@dataclasses.dataclass(frozen=True)
class Node:
    """One process of a local cluster."""

    role: Role
    name: str
    machine: str
    """A task's is its agent's name. A master counts as a machine of its own."""
    pid: int | None
    """As of when it was listed. None if it is known not to be running."""
    log: Path
    address: str | None = None
    """Where a master or an agent listens."""
    data: Path | None = None
    """A master's folder. No other node keeps anything on disk."""
    spare: bool = False


def described(fields: dict[str, Any]) -> Node:
    """A master or an agent, as the supervisor tells of it."""
    paths = {"log": Path(fields["log"]), "data": fields["data"] and Path(fields["data"])}
    return Node(**{**fields, **paths}, machine=fields["name"])


def with_tasks(nodes: list[Node], status: dict[str, Any]) -> list[Node]:
    """The nodes, each followed by its tasks, of which only the leader can tell."""
    machines = {machine["name"]: machine for machine in status["machines"]}
    listed = []
    for node in nodes:
        machine = machines.get(node.name, {"spare": False, "tasks": []})
        listed.append(dataclasses.replace(node, spare=machine["spare"]))
        for task in machine["tasks"]:
            # A task ends with the agent that started it, and its id may since have gone to another process.
            pid = task["pid"] or None if machine["pid"] == node.pid else None
            listed.append(Node(task["kind"], task["name"], node.name, pid, node.log, spare=machine["spare"]))
    return listed
