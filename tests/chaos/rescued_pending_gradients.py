"""Counts how often an idle table and its pending gradients cross the link during a rescue."""

import signal
import sys
from pathlib import Path

import numpy as np
from interrupted_rescue import received_bytes, until
from private_network import CANNOT_CUT

import stepwise as sw
from harness.cluster import running
from harness.network import enter_private_network

TABLE_BYTES, DELAY = 5_120_000, 2


def run(cluster):
    g, session, ids = sw.Graph(), cluster.session("job"), np.arange(TABLE_BYTES // 256)
    table = g.variable("table", (len(ids), 64), shards=1)
    loss = sw.square(table[g.input("ids", (None,), "int64")] - 1).sum()
    step = session.compile(updates=sw.optim.SGD(0.1).minimize(loss, delay=DELAY))
    for _ in range(DELAY + 2):
        step.run({"ids": ids})
    trained = session.read("table")
    leaver, taker = cluster.machines[0], cluster.add_machine(1, 0)
    cluster.wait_until_up()
    leaver.signal(signal.SIGTERM)
    until(leaver.has_died)
    crossings = received_bytes(taker) / ((1 + DELAY) * TABLE_BYTES)
    assert crossings > 0.9
    assert (session.read("table") == trained).all()
    return crossings


if __name__ == "__main__":
    enter_private_network()
    folder = Path(sys.argv[1])
    with running(folder, [(1, 0), (0, 1)], agent_flags=["--notice=600"]) as cluster:
        if not cluster.network.can_impair:
            sys.exit(CANNOT_CUT)
        (folder / "crossings").write_text(str(run(cluster)))
