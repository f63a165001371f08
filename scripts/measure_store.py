"""Times what reads a checkpoint, beside the bare disk: a restore, exports, a delta and a fork.

    python scripts/measure_store.py --gb 4

It prints one JSON object for each, with the seconds of every run.
"""

from __future__ import annotations

import argparse
import json
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

import stepwise as sw
from stepwise._local import executable
from stepwise.bench import disk

WIDTH = 64
SHARDS = 4
RUNS = 3
ROWS_A_STEP = 300


def measure(name: str, action: Callable[[], object], after: Callable[[], object] = lambda: None) -> None:
    seconds = []
    for _ in range(RUNS):
        began = time.monotonic()
        action()
        seconds.append(round(time.monotonic() - began, 2))
        after()
    print(json.dumps({name: seconds}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--gb", type=float, default=0.4)
    parser.add_argument("--saves", type=int, default=130, help="how many small saves the delta spans")
    flags = parser.parse_args()
    size, random = int(flags.gb * 1e9), np.random.default_rng()
    rows = size // (4 * WIDTH)
    with (
        sw.local(SHARDS, 1, parameter_memory=size + 2**30) as cluster,
        tempfile.TemporaryDirectory() as scratch,
    ):
        session, graph, out = cluster.session("model"), sw.Graph(), Path(scratch)
        table = graph.variable("table", (rows, WIDTH), "float32", sw.init.normal(0.01), shards=SHARDS)
        ids = graph.input("ids", (ROWS_A_STEP,), "int64")
        step = session.compile([], [sw.optim.SGD(0.1).minimize(table[ids].sum())])

        def train_and_save() -> int:
            step.run({ids: random.integers(rows, size=ROWS_A_STEP)})
            return session.save().bytes

        def load(loading: sw.Session) -> None:
            loading.read("table", np.linspace(0, rows - 1, 64).astype(np.int64))

        def restore() -> None:
            session.restore("old", progress=False)
            load(session)

        def fork() -> None:
            with cluster.session("fork", fork=("model", "new")) as forked:
                load(forked)

        def export(name: str, *more: str) -> None:
            words = [
                "export",
                "model",
                f"{out}/{name}",
                "--store",
                cluster.store,
                "--checkpoint",
                "new",
                *more,
            ]
            subprocess.run([executable(), *words], check=True, stdout=subprocess.DEVNULL)

        session.compile([], [table.add(1.0)]).run()
        session.save(keep="old")
        parts = sorted(Path(cluster.store).glob("workspaces/*/parts/*/*"))
        written = sum(train_and_save() for _ in range(flags.saves))
        print(
            json.dumps({"written_over_changed": round(written / (flags.saves * ROWS_A_STEP * 4 * WIDTH), 2)})
        )
        session.save(keep="new")
        reads = [round(size / disk.read_speed(parts, 2 * SHARDS), 2) for _ in range(RUNS)]
        writes = [round(size / disk.write_speed(scratch, size, 2 * SHARDS), 2) for _ in range(RUNS)]
        print(json.dumps({"disk_read": reads, "disk_write": writes}))
        measure("restore", restore, lambda: (session.restore("new", progress=False), load(session)))
        measure("export_file", lambda: export("m.safetensors"), (out / "m.safetensors").unlink)
        measure("export_folder", lambda: export("m/"), lambda: shutil.rmtree(out / "m"))
        measure("delta", lambda: export("m/", "--since", "old"), lambda: shutil.rmtree(out / "m"))
        measure("fork", fork, lambda: cluster.session("fork").drop_workspace())


if __name__ == "__main__":
    main()
