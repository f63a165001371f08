"""A cluster, its honest user, and the means by which a scenario says what it does and what it expects."""

import contextlib
import dataclasses
import random
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future
from pathlib import Path
from typing import Any

import stepwise as sw
from harness import inject
from harness.cluster import Cluster, Node
from judge.options import Options
from judge.report import say
from judge.site import Layout, Site
from judge.waiting import PATIENCE, hold, in_background, wait_until
from judge.workload import Workload, working
from judge.workloads import WORKLOADS
from judge.workloads.chains import Chains
from judge.workloads.chains.meaning import FOR_A_FAULT

SETTLE_SECONDS = 100
MIB = 1 << 20
BOTH = (1, 2)
"""The numbers of copies in the honest user's two workspaces."""


class Stuck(Exception):
    """The cluster did not recover, so the rest of the scenario would show nothing."""


def outcome(future: Future) -> str:
    if not future.done():
        return "no answer"
    return repr(future.exception() or future.result())[:250]


def succeeded(future: Future) -> bool:
    return future.done() and not future.exception()


class Stage(Site):
    def __init__(self, folder: Path, options: Options) -> None:
        super().__init__(folder, options)
        self.rng = random.Random(self.seed)
        self.workloads: list[Workload] = []

    def launch(self, name: str, machines: Sequence = Layout.machines, zones: int = 0, **rest: Any) -> Cluster:
        layout = dataclasses.replace(Chains.layout(self.options), machines=machines, zones=zones, **rest)
        return self.start(name, layout)

    @contextlib.contextmanager
    def training(self, **layout: Any) -> Iterator[Cluster]:
        """Starts the cluster, keeps the workloads at work in the block, and then records what stands."""
        self.cluster = self.launch("cluster", **layout)
        self.workloads = [WORKLOADS[name](self) for name in self.options.workloads]
        self.chains, self.trainers = self.workloads[0], self.workloads[0].clients
        with working(self, self.workloads):
            self.settle()
            yield self.cluster
        for workload in self.workloads:
            workload.survey()

    @contextlib.contextmanager
    def phase(
        self, name: str, errors: Sequence[str] = FOR_A_FAULT, may_lose: Sequence[int] = ()
    ) -> Iterator[None]:
        """A fault, with the errors that it may cause the honest user, and the copies that may lose steps."""
        say(name)
        with self.record.call("fault", kind=name, errors=errors, may_lose=may_lose):
            yield
            self.settle()

    def ask(self, work: Callable[[], Any], seconds: float = 60) -> Future:
        """Makes a call that may hang, and waits for it. It must end, one way or the other."""
        start, future = time.monotonic(), in_background(work)
        self.expect("calls_end", wait_until(future.done, seconds), outcome(future), start=start)
        return future

    def settle(self) -> None:
        """Waits until every node and copy is back, and every workload has committed since."""
        for node in self.cluster.nodes:
            node.start()
        since = time.monotonic()

        def is_well() -> bool:
            has_committed = all(it.has_worked_since(since) for it in self.workloads)
            return has_committed and self.is_whole() and self.masters_are_whole()

        is_settled = wait_until(is_well, SETTLE_SECONDS)
        self.expect("work_resumes", is_settled, "the faults have ended", start=since)
        if not is_settled:
            self.record.note("status", status=self.status(), masters=self.command("masters").stdout)
            raise Stuck

    def leader(self) -> Node:
        return self.cluster.leader(5) or self.rng.choice(self.cluster.masters)

    def holder_of(self, session: sw.Session, variable: str) -> Node:
        (home,) = (it.homes[0] for it in session.variables() if it.name == variable)
        return next(node for node in self.cluster.machines if home.startswith(f"{node.name}-"))

    def elect(self) -> None:
        """Changes the leader, which may cost nobody a step."""
        harm = self.rng.choice([inject.kill, inject.freeze])
        with self.phase(f"election by {harm.__name__}"):
            hold(harm([self.leader()]), 2.5)

    def under_a_fault(self, work: Callable[[], Any]) -> Any:
        """Does work of some seconds, which must outlast the loss of a machine and maybe of the leader."""
        with self.phase("a machine is lost", may_lose=[1]):
            future = in_background(work)
            time.sleep(self.rng.uniform(2, 3))
            inject.kill([self.rng.choice(self.cluster.machines), *[self.leader()] * self.rng.randrange(2)])()
            return future.result(PATIENCE)

    def start_from_store(self) -> None:
        """Stops every node, and starts them again with nothing but the store."""
        with self.phase("the store alone", may_lose=BOTH):
            inject.stop_and_lose_log(self.cluster)()


def acknowledging(session: sw.Session, work: Callable[[], Any]) -> Any:
    """Does the work, after accepting any rollback that the session has yet to hear of."""
    try:
        return work()
    except sw.StepsLost as lost:
        session.acknowledge(lost)
        return work()
