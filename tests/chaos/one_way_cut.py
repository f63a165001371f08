"""Cuts the link from one worker to another."""

from private_network import main

import stepwise as sw
from harness.cluster import Cluster


def run(cluster: Cluster) -> None:
    holder, worker = cluster.add_machine(1, 0), cluster.add_machine(0, 1)
    cluster.wait_until_up()
    g = sw.Graph()
    count = g.variable("count", (), "int64")
    with g.place(task=f"{worker.name}-compute-0"):
        update = count.assign(count * count + 1)
    across, local = (sw.connect(cluster.address, "cut", credentials=cluster.credentials) for _ in range(2))
    step = across.compile(count, update)
    assert step.run().value == 0

    cluster.network.cut(link := [(worker.host, holder.host)])
    assert isinstance(step.submit(key="second").exception(timeout=30), sw.Unavailable)
    assert local.read(count) == 1

    cluster.network.mend(link)
    while isinstance(step.submit(key="second").exception(timeout=30), sw.Unavailable):
        pass
    assert local.read(count) == 2 and not local.losses()


if __name__ == "__main__":
    main(run, shard_grace=5)
