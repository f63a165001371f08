"""The record of a scenario, and a watch on the machine that runs it."""

import contextlib
import dataclasses
import json
import signal
import threading
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import stepwise as sw
from harness.cluster import Cluster
from harness.memory import ceiling_mib, peaks

MIB = 1 << 20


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
        for node, role, mib in peaks([node for cluster in self.clusters for node in cluster.nodes]):
            self.peaks[role] = max(self.peaks[role], mib)
            if mib > ceiling_mib(node, role) and not node.doomed:
                self.record.note(
                    "expect", rule="memory", holds=False, what=f"{node.name}'s {role}: {mib} MiB"
                )
                node.doomed = True
                with contextlib.suppress(OSError):
                    node.signal(signal.SIGKILL)
