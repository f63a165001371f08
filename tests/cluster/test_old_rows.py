"""The memory that shards take for the old values of their rows."""

from pathlib import Path

import numpy as np
from waiting import eventually

import stepwise as sw

ROWS, WIDTH = 1_000_000, 64
ROW_BYTES = 4 * WIDTH


def private_bytes(pid: int) -> int:
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) << 10 for line in lines if line.startswith("RssAnon"))


def test_rows_that_were_kept_for_a_rollback_go_back_to_the_system() -> None:
    graph = sw.Graph()
    table, ids = graph.variable("table", (ROWS, WIDTH), init=1), graph.input("ids", (1000,), "int64")
    with sw.local(1, 1) as cluster, cluster.session() as session:
        step = session.compile([], [sw.optim.SGD(0.1).minimize(table[ids].sum())])

        def train(rows: range) -> None:
            for first in rows[::1000]:
                step.run({"ids": np.arange(first, first + 1000)})

        train(range(1000))
        session.save()
        (pid,) = (node.pid for node in cluster.nodes() if node.name == "parameter-0")
        # A shard keeps up to an eighth of its rows.
        train(range(120_000))
        keeping = private_bytes(pid)
        train(range(120_000, 130_000))
        eventually(lambda: private_bytes(pid) < keeping - 60_000 * ROW_BYTES)
