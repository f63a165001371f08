"""Drops the large packets from one worker to another, whose own long transfer is still acknowledged."""

import sys

import numpy as np
from private_network import CANNOT_CUT, main

import stepwise as sw
from harness.cluster import Cluster

RATE_KBIT = 4000
TRANSFER_SECONDS = 120
VALUES = RATE_KBIT * 1000 // 64 * TRANSFER_SECONDS


def run(cluster: Cluster) -> None:
    if not cluster.network.can_impair:
        sys.exit(CANNOT_CUT)
    holder, worker = cluster.add_machine(1, 0), cluster.add_machine(0, 1)
    cluster.wait_until_up()
    g = sw.Graph()
    table, counts = g.variable("table", (VALUES,), "float64"), g.variable("counts", (1000,), "int64")
    with g.place(task=f"{worker.name}-compute-0"):
        total = sw.sum(table * g.input("scale", (), "float64"))
        x = g.input("x", (1000,), "int64")
        squares = x * x
    session = cluster.session("cut")
    step, feeds = session.compile(total, counts.add(squares)), {"scale": 1.0, "x": np.ones(1000, "int64")}
    step.run(feeds)

    cluster.network.throttle([(holder.host, worker.host)], RATE_KBIT)
    cluster.network.drop_large_packets((worker.host, holder.host))
    assert isinstance(step.submit(feeds).exception(timeout=TRANSFER_SECONDS / 2), sw.Unavailable)
    assert (session.read(counts) == 1).all() and not session.losses()


if __name__ == "__main__":
    main(run, shard_grace=45)
