"""Fills the queue before a worker for five seconds, as a save does, so that only short packets pass."""

import sys
import time

import numpy as np
from private_network import CANNOT_CUT, main

import stepwise as sw
from harness.cluster import Cluster

VALUES = 1000


def epoch(session: sw.Session) -> int:
    return session.status()["workspaces"][0]["epoch"]


def run(cluster: Cluster) -> None:
    if not cluster.network.can_impair:
        sys.exit(CANNOT_CUT)
    holder, worker = cluster.add_machine(1, 0), cluster.add_machine(0, 1)
    cluster.wait_until_up()
    g = sw.Graph()
    counts = g.variable("counts", (VALUES,), "int64")
    with g.place(task=f"{worker.name}-compute-0"):
        more = counts + g.input("x", (), "int64")
    session = cluster.session("full")
    step = session.compile([], counts.assign(more))
    step.run({"x": 1})
    before = epoch(session)

    with cluster.network.full_link((holder.host, worker.host)):
        held_up = step.submit({"x": 1})
        time.sleep(5)
        assert not held_up.done(), "the step's frames were not held up"
    held_up.result()
    assert epoch(session) == before and np.all(session.read(counts) == 2)


if __name__ == "__main__":
    main(run, shard_grace=45)
