"""Writes a stopped cluster as a golden file: its master's log, and a store with every kind of part.

Usage: python - ARCHIVE <stopped_cluster.py.
"""

import contextlib
import json
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import numpy as np

import stepwise as sw

STEPS, ROWS = 1500, 3000
DTYPES = ("bool", "int32", "int64", "float32", "float64")


def training_step(session):
    """It has no optimizer, whose graph a release may change."""
    g = sw.Graph(copies=2)
    count = g.variable("count", (), "int64", 0)
    table = g.variable("table", (ROWS, 4), init=sw.init.uniform(-1, 1, seed=1), shards=2)
    ids = g.input("ids", (2,), "int64")
    return session.compile(count + 0, [count.add(1), table.scatter_add(ids, table[ids])])


def train(session, numbers):
    step = training_step(session)
    futures = [step.submit({"ids": [n, ROWS - 1 - n % 7]}, key=f"step-{n}") for n in numbers]
    return [int(future.result().value) for future in futures]


def facts(cluster):
    """All that a later release must find, as JSON has it."""
    with cluster.session("model", "night") as session:
        found = {
            "values": {it.name: session.read(it.name).tobytes().hex() for it in session.variables()},
            "history": [[it.step, it.key] for it in session.history()],
            "checkpoints": [[it.id, it.step] for it in session.checkpoints()],
            "losses": [[it.generation, it.restored_step, list(it.keys)] for it in session.losses()],
            # Only the log has the fetches of past steps.
            "fetches": train(session, range(STEPS - 3, STEPS + 20)),
        }
        status = session.status()
        names = [name for it in session.checkpoints() for name in it.names]
    if names:
        # Release 0.2 had no names and no forks. Opening a fork again checks where it came from.
        with cluster.session("trial", fork=("model", "first")) as trial:
            found |= {"names": names, "fork": trial.read("table").tobytes().hex()}
    return found | {
        "workspaces": sorted(it["name"] for it in status["workspaces"]),
        "quotas": [[subject, allowance["memory_bytes"]] for subject, allowance in status["allowances"]],
    }


def start(data):
    return sw.local(2, 2, machines=4, data=data)


def first_life(cluster):
    """The next start folds all this into the log's snapshot."""
    cluster.allow(workspace="model", memory=1 << 30)
    with cluster.session("model", "night") as session:
        train(session, range(STEPS))
        g = sw.Graph()
        for dtype in DTYPES:
            variable = g.variable(dtype, (700, 3), dtype, 0)
            session.write(variable, (np.arange(2100).reshape(700, 3) % 5).astype(dtype))
        session.save(keep="first")
    with cluster.session("trial", fork=("model", "first")) as trial:
        trial.save()


def second_life(cluster):
    """This stays in the log's entries."""
    with cluster.session("dropped") as session:
        train(session, range(3))
        session.save()
        session.drop_workspace()
    with cluster.session("model", "night") as session:
        checkpoint = session.save(full=True)
        train(session, range(2000, 2005))
        session.restore(checkpoint)
        with contextlib.suppress(sw.StepFailed):
            training_step(session).run({"ids": [-5, 2 * ROWS]})
        train(session, range(STEPS, STEPS + 20))
        session.reshard("table", 3)
        session.reshard("table", 2)
        session.write("float32", np.full((2, 3), 0.5, "float32"), rows=[3, 600])
        session.save()


def write(archive):
    with tempfile.TemporaryDirectory() as scratch:
        data = Path(scratch)
        for life in (first_life, second_life):
            with start(data) as cluster:
                life(cluster)
                if life is second_life:
                    (data / "facts.json").write_text(json.dumps(facts(cluster)))
                # The workspace comes to rest, so that the stop is no loss.
                time.sleep(8)
        with tarfile.open(archive, "x:xz") as tar:
            for name in ("facts.json", "master-0", "store"):
                tar.add(data / name, name)


if __name__ == "__main__":
    write(sys.argv[1])
