"""Machines are given notice while a job trains on limited links, and something else fails meanwhile."""

import itertools
import signal
import threading
import time
from functools import partial

import numpy as np

import stepwise as sw
from harness import inject
from harness.cluster import Node
from harness.network import Impairment
from harness.threads import at_work
from judge.waiting import PATIENCE, wait_until

from .slow_stores import insisting
from .stage import Stage

LINK_KBIT, THIN_KBIT, NOTICE_SECONDS = 50_000, 3_000, 25
SHARDS, WIDTH, BATCH = 4, 64, 64
SHARD_ROWS = 80_000
"""Such a shard needs 6.5 s on its link, so it can start again after a second fault and be in time."""
DENSE_EVERY = 20
"""One step in so many changes every row, so that passes over the changed rows get no shorter."""
KINDS = (
    "nothing_else",
    "notice_to_destination",
    "frozen_destination",
    "cut_off_destination",
    "thin_destination",
    "killed_leader",
    "killed_compute_machine",
)
"""What happens beside the notice."""


class Job:
    """Adds to a table of whole numbers, and keeps what its first column should be."""

    def __init__(self, site: Stage, copies: int) -> None:
        self.site, self.name = site, f"notices-{copies}"
        self.session, g = site.cluster.session(self.name, "job"), sw.Graph(copies=copies)
        table = g.variable("table", (SHARDS * SHARD_ROWS, WIDTH), "int64", shards=SHARDS)
        updates = table.scatter_add(g.input("ids", (BATCH,), "int64"), 1), table.add(1)
        self.sparse, self.dense = (self.session.compile(updates=it, placer="wide") for it in updates)
        self.column = self.session.compile(table[np.arange(0, SHARDS * SHARD_ROWS, 97)][:, 0])
        self.expected, self.committed_at = np.zeros(SHARDS * SHARD_ROWS, "int64"), 0.0

    def spread(self) -> None:
        """Gives each machine one home. The leader keeps them off those that earlier episodes harmed."""
        if len(self.homes()) < SHARDS:
            for shard, machine in enumerate(self.site.cluster.machines[:SHARDS]):
                insisting(self.session, partial(self.session.move, "table", shard, to=machine.name))

    def work(self, _: object, stop: threading.Event) -> None:
        rng = np.random.default_rng(self.site.seed)
        with self.site.life(self.name):
            for number in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
                ids = rng.integers(0, len(self.expected), BATCH)
                step, feeds = (self.sparse, {"ids": ids}) if number % DENSE_EVERY else (self.dense, {})
                insisting(self.session, partial(step.run, feeds, str(number)))
                np.add.at(self.expected, ids if feeds else slice(None), 1)
                self.committed_at = time.monotonic()
                stop.wait(0.02)

    def homes(self) -> list[Node]:
        """The machines that have one home each."""
        homes = insisting(self.session, self.session.variables)[0].homes
        machines = self.site.cluster.machines
        return [it for it in machines if sum(home.startswith(f"{it.name}-") for home in homes) == 1]

    def check(self) -> None:
        column = insisting(self.session, self.column.run).value
        self.site.expect("serial", np.array_equal(column, self.expected[::97]), self.name)
        self.session.drop_workspace()


def give_notice(node: Node) -> inject.Heal:
    node.signal(signal.SIGTERM)

    def restart() -> None:
        wait_until(node.has_died, 2 * NOTICE_SECONDS)
        node.kill()
        node.start()

    return restart


def notices(site: Stage) -> None:
    """SIGTERM loses no step, beside a second fault, if a task in reach has room and the link has time."""
    site.cluster = cluster = site.launch("cluster", [(1, 0)] * SHARDS + [(0, 1)])
    network, hosts = cluster.network, [it.host for it in cluster.machines]
    inject.impair(network, hosts, Impairment(rate_kbit=LINK_KBIT))

    def cut_off(node: Node) -> inject.Heal:
        links = [(node.host, host) for host in hosts if host != node.host]
        return inject.cut(network, links + [link[::-1] for link in links])

    def received() -> dict[str, int]:
        return {it["name"]: it["received_bytes"] for it in cluster.ask_status()["machines"]}

    # Each is given the machine to which the shard has set out. None loses a shard by itself.
    faults = {
        "nothing_else": lambda _: inject.nothing,
        "notice_to_destination": give_notice,
        "frozen_destination": lambda node: inject.freeze([node]),
        "cut_off_destination": cut_off,
        "thin_destination": lambda node: inject.impair(network, [node.host], Impairment(rate_kbit=THIN_KBIT)),
        "killed_leader": lambda _: inject.kill([site.leader()]),
        "killed_compute_machine": lambda _: inject.kill(cluster.machines[SHARDS:]),
    }

    def episode(job: Job, kind: str) -> None:
        since = time.monotonic()
        is_ready = wait_until(lambda: job.committed_at > since + 2 and len(job.homes()) >= 2, 4 * PATIENCE)
        site.expect("work_resumes", is_ready, kind)
        leaver, before, losses = site.rng.choice(job.homes()), received(), len(job.session.losses())
        restart = give_notice(leaver)
        time.sleep(site.rng.uniform(1.5, 3))
        after, others = received(), [it for it in cluster.machines[:SHARDS] if it is not leaver]
        heal = faults[kind](max(others, key=lambda it: after[it.name] - before[it.name]))
        wait_until(leaver.has_died, 2 * NOTICE_SECONDS)
        heal()
        restart()
        since = time.monotonic()
        site.expect("work_resumes", wait_until(lambda: job.committed_at > since, PATIENCE), kind)
        lost = job.session.losses()[losses:]
        site.expect("drains_lose_nothing", not lost, f"{job.name}, {kind}: {[it.reason for it in lost]}")

    kinds = site.options.only or KINDS
    for copies in [site.options.copies] if site.options.copies else (1, 2):
        for kind in site.rng.sample(kinds, len(kinds)):
            job = Job(site, copies)
            job.spread()
            with at_work([0], job.work, PATIENCE), site.phase(f"notice with {copies} copies, and {kind}"):
                episode(job, kind)
            job.check()


SCENARIOS = [notices]
