"""A watch on the memory of the nodes, and on the machine that runs them."""

import contextlib
import signal
import threading
import time
from collections import Counter

from harness.cluster import Cluster, Node
from harness.memory import ceiling_mib, peaks
from judge.record import Recorder


class Watch:
    """Kills a node that passes its ceiling, as a container would, and notes when this machine is starved."""

    def __init__(self, record: Recorder, clusters: list[Cluster]) -> None:
        self._record, self._clusters = record, clusters
        self._most = Counter[tuple[Node, str]]()

    def work(self, stop: threading.Event) -> None:
        while not stop.is_set():
            self._measure()
            start = time.monotonic()
            time.sleep(0.1)
            if time.monotonic() > start + 0.5:
                self._record.note("starved", start=start)
        self._measure()
        for (node, role), mib in self._most.items():
            self._record.note("peak", node=node.name, role=role, mib=mib, ceiling=ceiling_mib(node, role))

    def _measure(self) -> None:
        for node, role, mib in peaks([node for cluster in self._clusters for node in cluster.nodes]):
            self._most[node, role] = max(self._most[node, role], mib)
            if mib > ceiling_mib(node, role) and not node.doomed:
                node.doomed = True
                with contextlib.suppress(OSError):
                    node.signal(signal.SIGKILL)
