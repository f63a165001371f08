"""Cuts links between workers, often and too briefly to break them, while the masters hear everyone."""

import contextlib
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from private_network import main

import stepwise as sw
from harness.cluster import Cluster, Node

FLAP_SECONDS = 1.2
MOST_FLAPS = 8


class Job:
    """Three replicas read every shard, and each step adds one to every row, by way of what they read."""

    def __init__(self, session: sw.RemoteSession) -> None:
        counts = sw.Graph(copies=2).variable("counts", (12,), "int64", shards=3)
        seen = sw.replicate(lambda ids: counts[ids], 3)(np.tile(np.arange(12), 3))
        self.session, self.steps = session, 0
        self.step = session.compile(seen, counts.add(seen.max() - seen.min() + 1))

    def run_until(self, condition: Callable[[str], bool]) -> None:
        deadline = time.monotonic() + 90
        while not condition(self.step.explain()):
            assert time.monotonic() < deadline, self.step.explain()
            assert (self.step.run().value == self.steps).all()
            self.steps += 1

    def epoch(self) -> int:
        return self.session.status()["workspaces"][0]["epoch"]


@contextlib.contextmanager
def cut(cluster: Cluster, one: Node, others: list[Node]) -> Iterator[None]:
    links = [(a.host, b.host) for other in others for a, b in ((one, other), (other, one))]
    cluster.network.cut(links)
    yield
    cluster.network.mend(links)


def flap_until_avoided(cluster: Cluster, job: Job, one: Node, other: Node) -> None:
    """The link is avoided once many steps commit while it is cut, with no change of epoch."""

    def flap() -> int:
        with cut(cluster, one, [other]):
            before = job.steps
            time.sleep(FLAP_SECONDS)
            committed = job.steps - before
        time.sleep(FLAP_SECONDS + 0.5)
        return committed

    with ThreadPoolExecutor(1) as thread:
        for flaps in range(MOST_FLAPS):
            epoch, flapping = job.epoch(), thread.submit(flap)
            job.run_until(lambda _, flapping=flapping: flapping.done())
            if flapping.result() > 3 and job.epoch() == epoch:
                assert flaps > 0, "the steps never used the link"
                return
    raise AssertionError(f"steps still wait for the link:\n{job.step.explain()}")


def run(cluster: Cluster) -> None:
    holders = [cluster.add_machine(1, 0) for _ in range(3)]
    workers = [cluster.add_machine(0, 1) for _ in range(3)]
    cluster.wait_until_up()
    job = Job(sw.connect(cluster.address, "flapping", credentials=cluster.credentials))
    job.run_until(lambda _: job.steps > 10)

    with cut(cluster, workers[0], holders + workers[1:]):
        job.run_until(lambda plan: f"It leaves out {workers[0].name}, because it could not reach" in plan)
    job.run_until(lambda plan: f"{workers[0].name}-compute-0" in plan)

    flap_until_avoided(cluster, job, workers[1], holders[0])
    # Neither end of this one can be left out, so the plan goes round it.
    flap_until_avoided(cluster, job, holders[1], holders[2])
    assert not job.session.losses()


if __name__ == "__main__":
    main(run, shard_grace=45)
