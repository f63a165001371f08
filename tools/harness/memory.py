"""A ceiling on the memory of every process of a cluster."""

import contextlib
import os
import re
from collections.abc import Iterator
from pathlib import Path

from harness.cluster import Node

TASK_MIB = 512
"""The limit that these checks give their tasks."""
LEAST_AGENT_MIB = 1024
MASTER_MIB = 3072
"""A master may hold 2 GiB of one user's compiled steps."""
LOADS_AND_SAVES_MIB = 256


def ceiling_mib(node: Node, role: str) -> int:
    """SECURITY.md asks for twice a limit against hostile users. An agent's limit is the sum of its tasks'."""
    if role == "master":
        return MASTER_MIB
    agent_mib = max(LEAST_AGENT_MIB, TASK_MIB * (node.parameter_tasks + node.compute_tasks))
    return 2 * (TASK_MIB if role == "task" else agent_mib) + LOADS_AND_SAVES_MIB


def peaks(nodes: list[Node]) -> Iterator[tuple[Node, str, int]]:
    """Each process's node and role, and the most MiB that it has ever had.

    A node is one process group, which its master or its agent leads.
    """
    groups = {process.pid: node for node in nodes if (process := node.process)}
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with contextlib.suppress(OSError):
            node = groups.get(group := os.getpgid(pid))
            if node and (kib := re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())):
                yield node, "master" if node.data else "agent" if pid == group else "task", int(kib[1]) >> 10
