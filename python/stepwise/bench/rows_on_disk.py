"""The main job with most of its table on disk."""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any

import numpy as np

import stepwise as sw
from stepwise.bench.options import Options

FILL = "fill-"
"""How the key begins of a step that writes rows and changes no bit, which a replay leaves out."""
FILLED_ROWS = 2048
"""Of each shard in one such step."""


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

    def write() -> sw.Tensor:
        ids = sw.minimum(sw.replica_index() * each + first + sw.arange(FILLED_ROWS), rows - 1)
        updates.extend(it.scatter_add(ids, np.float32(-0.0)) for it in variables)
        return ids[:1]

    sw.replicate(write, shards)()
    step = session.compile(updates=updates)
    for steps in np.array_split(np.arange(0, each, FILLED_ROWS), -(-each // (4 * FILLED_ROWS))):
        for it in [step.submit({"first": at}, key=f"{FILL}{at}") for at in steps]:
            it.result()
    session.save(progress=False)


def trained(history: Sequence[sw.Commit]) -> list[sw.Commit]:
    """A history without those steps."""
    return [it for it in history if not it.key.startswith(FILL)]
