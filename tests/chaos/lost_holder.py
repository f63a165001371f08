"""Takes a shard's home away in four ways, and prints each pause."""

import signal
import time

import numpy as np
from private_network import main

import stepwise as sw
from harness.cluster import Cluster, Node


def run(cluster: Cluster) -> None:
    machines = [cluster.add_machine(1, 1) for _ in range(7)]
    cluster.wait_until_up()
    counts = sw.Graph(copies=2).variable("counts", (14,), "int64", shards=7)
    session = sw.connect(cluster.address, "holders", credentials=cluster.credentials)
    step = session.compile(counts, counts.add(1))

    def cut(victim: Node, others: list[Node]) -> None:
        links = [(victim.host, other.host) for other in others if other is not victim]
        cluster.network.cut(links + [(b, a) for a, b in links])

    harms = {
        "killed": Node.kill,
        "frozen": lambda victim: victim.signal(signal.SIGSTOP),
        "cut off": lambda victim: cut(victim, cluster.nodes),
        "cut off from the other machines only": lambda victim: cut(victim, machines),
    }
    times = []

    def train() -> None:
        assert (step.run().value == len(times)).all()
        times.append(time.monotonic())

    train()
    for name, harm in harms.items():
        home, before = session.variables()[0].homes[3], len(times)
        harm(next(machine for machine in machines if home.startswith(f"{machine.name}-")))
        while session.variables()[0].homes[3] == home or session.status()["workspaces"][0]["missing_copies"]:
            train()
        train()
        print(f"{name}: {np.diff(times[before - 1 :]).max():.2f} s", flush=True)
    assert not session.losses()


if __name__ == "__main__":
    main(run, shard_grace=45)
