"""Parquet files whose every value follows from the row's number, and a model that counts what it is shown."""

from __future__ import annotations

from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import stepwise as sw

FILE_ROWS = (700, 0, 1, 1302)
ROWS = sum(FILE_ROWS)
BUCKETS = 97
COLUMNS = {
    "row": "int64",
    "pair": sw.data.vector(2, "float32"),
    "tags": sw.data.bag(sw.data.hashed(BUCKETS)),
    "odd": "float32",
}


def tags(row: int) -> list[str]:
    return [f"tag {row % 13 + index}" for index in range(row % 4)]


def write(folder: Path, **options: Any) -> Path:
    folder.mkdir(exist_ok=True)
    for file, rows in enumerate(np.split(np.arange(ROWS), np.cumsum(FILE_ROWS)[:-1])):
        columns = {
            "row": rows,
            "pair": pa.array([[row / 4, -row] for row in rows.tolist()], pa.list_(pa.float64())),
            "tags": pa.array([tags(row) for row in rows], pa.list_(pa.string())),
            "odd": rows % 2 == 1,
        }
        pq.write_table(pa.table(columns), folder / f"{file}.parquet", **{"row_group_size": 300, **options})
    (folder / "_SUCCESS").touch()
    return folder


class Counter:
    """Trains on the examples, and counts each in its epoch. The weights depend on the order too."""

    def __init__(self, session: sw.Session, location: Any, epochs: int = 3, **options: Any) -> None:
        g = sw.Graph()
        options = {"batch_size": 24, "seed": 5, "window": 100, **options}
        self.data = sw.data.parquet(g, "data", location, COLUMNS, epochs=epochs, **options)
        table = g.variable("table", (BUCKETS, 2), init=sw.init.uniform(-1, 1), shards=3)
        self.seen = g.variable("seen", (epochs * ROWS,), "int64", shards=2)

        def tower() -> tuple[sw.Tensor, sw.Tensor]:
            batch = self.data.batch()
            logits = (sw.nn.embedding_bag(table, *batch["tags"]) * sw.tanh(batch["pair"])).sum(axis=1)
            return sw.nn.sigmoid_cross_entropy(logits, batch["odd"]), batch["row"]

        losses, rows = sw.replicate(tower, 3)()
        loss, epoch = losses.mean(), self.data.position // self.data.steps_per_epoch
        count = self.seen.scatter_add(epoch * ROWS + rows, sw.ones_like(rows))
        self.step = session.compile({"loss": loss}, [sw.optim.Adagrad(0.1).minimize(loss), count])
