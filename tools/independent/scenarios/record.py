"""The record of a scenario, and a watch on the machine that runs it."""

import contextlib
import dataclasses
import json
import os
import signal
import threading
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import stepwise as sw
from harness.cluster import Cluster, Node

MIB = 1 << 20
TASK_MIB = 512
CEILINGS_MIB = {"task": 2 * TASK_MIB + 256, "agent": 2 * 1024 + 256, "master": 3072}
"""SECURITY.md asks for twice a limit against hostile users, and 256 MiB for loads and saves.

An agent's limit is 1 GiB here. A master may hold 2 GiB of one user's compiled steps.
"""


class Record:
    def __init__(self, path: Path) -> None:
        self._file, self._lock = path.open("w", buffering=1), threading.Lock()

    def note(self, op: str, **fields: Any) -> None:
        entry = {"op": op, "start": time.monotonic(), "end": time.monotonic(), **fields}
        with self._lock:
            self._file.write(json.dumps(entry, default=str) + "\n")

    @contextlib.contextmanager
    def call(self, op: str, **sent: Any) -> Iterator[dict]:
        """Records the block, with what it adds to the entry and the error that it raises."""
        entry = {"start": time.monotonic(), **sent}
        try:
            yield entry
        except sw.Error as error:
            entry.update(error=type(error).__name__, why=str(error)[:300])
            entry["maybe"] = isinstance(error, sw.OutcomeUnknown)
            if isinstance(error, sw.StepsLost):
                entry["losses"] = [dataclasses.asdict(loss) for loss in error.losses]
            raise
        finally:
            self.note(op, **entry)


class Watch:
    """Kills a node that passes its ceiling, as a container would, and notes when this machine is starved."""

    def __init__(self, record: Record) -> None:
        self.record, self.peaks = record, Counter[str]()
        self.clusters: list[Cluster] = []

    def work(self, stop: threading.Event) -> None:
        while not stop.is_set():
            self.measure()
            start = time.monotonic()
            time.sleep(0.1)
            if time.monotonic() > start + 0.5:
                self.record.note("starved", start=start)

    def measure(self) -> None:
        """Each node is one process group, which its master or its agent leads."""
        nodes = {it.pid: node for cluster in self.clusters for node in cluster.nodes if (it := node.process)}
        for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
            with contextlib.suppress(OSError):
                if node := nodes.get(group := os.getpgid(pid)):
                    self.limit(node, "master" if node.data else "agent" if pid == group else "task", pid)

    def limit(self, node: Node, role: str, pid: int) -> None:
        pages = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
        mib = pages * os.sysconf("SC_PAGESIZE") // MIB
        self.peaks[role] = max(self.peaks[role], mib)
        if mib > CEILINGS_MIB[role] and not node.doomed:
            self.record.note("expect", rule="memory", holds=False, what=f"{node.name}'s {role}: {mib} MiB")
            node.doomed = True
            node.signal(signal.SIGKILL)
