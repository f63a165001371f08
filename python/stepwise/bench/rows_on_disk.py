"""The main job with most of its table on disk."""

from __future__ import annotations

import collections
import contextlib
import mmap
import re
import threading
from collections.abc import Iterator, Sequence
from concurrent.futures import Future
from pathlib import Path
from typing import Any

import numpy as np

import stepwise as sw
from stepwise.bench.options import Options

FILL = "fill-"
"""How the key begins of a step that writes rows and changes no bit, which a replay leaves out."""
FILLS, FILLED_ROWS = 512, (2048, 32768)
"""About how many such steps there are, and the fewest and the most rows of each shard in one."""
FILLS_IN_FLIGHT = 4


def settings(options: Options) -> dict[str, Any]:
    """Those of the local cluster. A parameter task has a shard of the table, and one of its accumulators."""
    memory = options.memory_share and int(options.memory_share * 2e6 * options.shard_mb * options.copy_count)
    return {"disk": options.disk, "parameter_memory": memory}


def write_every_row(session: sw.Session, names: Sequence[str] = ("table", "table/adagrad")) -> None:
    """A short run touches few rows, and one that was never written is never read from disk. It then saves."""
    g, tables = sw.Graph(), [it for it in session.variables() if it.name in names]
    variables = [g.variable(it.name, it.shape, it.dtype, shards=it.shards) for it in tables]
    first, shards, rows = g.input("first", (), "int64"), tables[0].shards, tables[0].shape[0]
    each, updates = -(-rows // shards), list[sw.Update]()
    count = int(np.clip(each // FILLS, *FILLED_ROWS))

    def write() -> sw.Tensor:
        ids = sw.minimum(sw.replica_index() * each + first + sw.arange(count), rows - 1)
        updates.extend(it.scatter_add(ids, np.float32(-0.0)) for it in variables)
        return ids[:1]

    sw.replicate(write, shards)()
    step, running = session.compile(updates=updates), collections.deque[Future[sw.Result]]()
    for at in range(0, each, count):
        running.append(step.submit({"first": at}, key=f"{FILL}{at}"))
        while len(running) >= (FILLS_IN_FLIGHT if at + count < each else 1):
            running.popleft().result()
    session.save(progress=False)


@contextlib.contextmanager
def watching_memory(pids: Sequence[int]) -> Iterator[dict[str, float]]:
    """Gives the most that any of these tasks has had so far, in MB, by the kernel's count."""
    peak, stopped = {"task_peak_mb": 0.0}, threading.Event()

    def watch() -> None:
        while not stopped.wait(0.1):
            for pid in pids:
                with contextlib.suppress(OSError):
                    peak["task_peak_mb"] = max(peak["task_peak_mb"], round(_own_bytes(pid) / 1e6, 1))

    threading.Thread(target=watch, daemon=True).start()
    try:
        yield peak
    finally:
        stopped.set()


def _own_bytes(pid: int) -> int:
    """Its anonymous pages, and its own region of shared memory: the one that it may write."""
    _, resident, shared = map(int, Path(f"/proc/{pid}/statm").read_text().split()[:3])
    mappings = re.findall(
        r" rw-s .*/memfd:stepwise(?s:.*?)\nRss: +(\d+)", Path(f"/proc/{pid}/smaps").read_text()
    )
    return (resident - shared) * mmap.PAGESIZE + 1024 * sum(map(int, mappings))


def trained(history: Sequence[sw.Commit]) -> list[sw.Commit]:
    """A history without those steps."""
    return [it for it in history if not it.key.startswith(FILL)]
