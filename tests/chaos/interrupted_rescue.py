"""A shard that is leaving a machine with notice goes on from where it was, when its leader is replaced."""

import signal
import sys
import time
from pathlib import Path

from private_network import CANNOT_CUT

import stepwise as sw
from harness.cluster import running
from harness.network import Impairment, enter_private_network

SHARD_BYTES = 20_000_000
FEEDS = {"ids": [1, 2]}


def until(condition):
    deadline = time.monotonic() + 200
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.05)


def received_bytes(node):
    devices = Path(f"/proc/{node.process.pid}/net/dev").read_text()
    return int(devices.partition("eth0:")[2].split()[0])


def run(cluster):
    g, session = sw.Graph(), cluster.session("job")
    table = g.variable("table", (SHARD_BYTES // 256, 64), shards=1)
    step = session.compile(updates=table.scatter_add(g.input("ids", (2,), "int64"), 1.0))
    session.compile(updates=table.add(1.0)).run()
    step.run(FEEDS)
    leaver, taker = cluster.machines
    cluster.network.impair(leaver.host, Impairment(rate_kbit=10_000))
    leaver.signal(signal.SIGTERM)

    # The leader stops in good order.
    until(lambda: received_bytes(taker) > SHARD_BYTES / 4)
    leader = cluster.leader(60)
    leader.signal(signal.SIGTERM)
    until(leader.has_died)
    leader.kill()
    leader.start()

    # There is no leader for longer than an agent waits that has nothing to send.
    until(lambda: received_bytes(taker) > SHARD_BYTES * 3 / 4)
    for master in cluster.masters:
        master.kill()
    time.sleep(4)
    for master in cluster.masters:
        master.start()

    until(leaver.has_died)
    # The frames around the pieces add a twentieth. To start again would add a half.
    assert received_bytes(taker) < SHARD_BYTES * 1.45
    step.run(FEEDS)
    assert session.read("table").sum(axis=1).tolist() == [64, 192, 192] + [64] * (SHARD_BYTES // 256 - 3)


if __name__ == "__main__":
    enter_private_network()
    with running(Path(sys.argv[1]), [(1, 0), (0, 1)], agent_flags=["--notice=600"]) as cluster:
        if not cluster.network.can_impair:
            sys.exit(CANNOT_CUT)
        run(cluster)
