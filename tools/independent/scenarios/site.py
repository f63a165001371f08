"""A cluster, its honest user, and the means by which a scenario says what it does and what it expects."""

import contextlib
import json
import random
import subprocess
import threading
import time
import traceback
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future
from pathlib import Path
from typing import Any

import stepwise as sw
from harness import inject
from harness.cluster import Cluster, Node
from harness.memory import TASK_MIB
from harness.network import open_network
from harness.threads import at_work
from stepwise._local import executable

from .checker import FOR_A_FAULT
from .clients import USER, Trainer
from .record import Record, Watch

MACHINES = [(1, 0), (1, 0), (1, 0), (0, 1), (0, 1)]
SETTLE_SECONDS = 100
BOTH = ("one", "two")
"""The honest user's workspaces, named after their numbers of copies."""


class Stuck(Exception):
    """The cluster did not recover, so the rest of the scenario would show nothing."""


def wait_until(holds: Callable[[], object], seconds: float) -> bool:
    deadline = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


def in_background(work: Callable[[], Any]) -> Future:
    """Unlike an executor's thread, this one may hang for good."""
    future: Future = Future()

    def run() -> None:
        try:
            future.set_result(work())
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    return future


def outcome(future: Future) -> str:
    if not future.done():
        return "no answer"
    return repr(future.exception() or future.result())[:250]


def succeeded(future: Future) -> bool:
    return future.done() and not future.exception()


class Site:
    def __init__(self, folder: Path, seed: int) -> None:
        self.data = folder / "data"
        """The read root of its clusters."""
        self.data.mkdir(parents=True)
        self.folder, self.seed, self.rng = folder, seed, random.Random(seed)
        self.record, self.network = Record(folder / "record.jsonl"), open_network()
        self.watch, self.stack = Watch(self.record), contextlib.ExitStack()
        self.trainers: list[Trainer] = []

    def play(self, scenario: Callable[["Site"], None]) -> None:
        with self.stack, at_work([self.watch], Watch.work):
            try:
                scenario(self)
            except Exception:
                self.expect("complete", False, traceback.format_exc()[-300:])
                traceback.print_exc()
            for cluster in self.watch.clusters:
                died = [node.name for node in cluster.nodes if node.has_died()]
                self.expect("nodes_live", not died and not cluster.panics(), f"{died} {cluster.panics()}")
            self.record.note("end", peak_mib=self.watch.peaks)

    def start(self, name: str, machines: Sequence = MACHINES, zones: int = 0, **options: Any) -> Cluster:
        cluster = Cluster(self.folder / name, self.network, 3, None, **options)
        self.stack.callback(cluster.close)
        self.watch.clusters.append(cluster)
        cluster.credentials_of(USER)
        cluster.agent_flags = [f"--{kind}-memory={TASK_MIB}MiB" for kind in ("parameter", "compute")]
        cluster.agent_flags.append(f"--read-root={self.data}")
        for index, counts in enumerate(machines):
            cluster.add_machine(*counts, zone=f"zone-{index % zones}" if zones else None)
        cluster.wait_until_up()
        return cluster

    @contextlib.contextmanager
    def training(self, **layout: Any) -> Iterator[Cluster]:
        """Starts the cluster, keeps the honest user at work in the block, and then records what stands."""
        self.cluster = self.start("cluster", **layout)
        self.trainers = [
            Trainer(self.record, self.cluster, name, copies, self.seed) for copies, name in enumerate(BOTH, 1)
        ]
        try:
            with at_work(self.trainers, Trainer.work, patience=40):
                self.settle()
                yield self.cluster
        finally:
            for trainer in self.trainers:
                self.expect("calls_end", not trainer.waiting_since, f"a call to {trainer.workspace}")
                if not trainer.waiting_since:
                    trainer.survey()

    @contextlib.contextmanager
    def phase(
        self, name: str, errors: Sequence[str] = FOR_A_FAULT, may_lose: Sequence[str] = ()
    ) -> Iterator[None]:
        """A part of the scenario, with the errors and the rollbacks that it may cause the honest user."""
        with self.record.call("phase", name=name, errors=errors, may_lose=may_lose) as entry:
            yield
            self.settle()
        print(f"{name}: {time.monotonic() - entry['start']:.0f} s", flush=True)

    def expect(self, rule: str, holds: object, what: str, **times: float) -> None:
        self.record.note("expect", rule=rule, holds=bool(holds), what=what, **times)

    def ask(self, work: Callable[[], Any], seconds: float = 60) -> Future:
        """Makes a call that may hang, and waits for it. It must end, one way or the other."""
        start, future = time.monotonic(), in_background(work)
        self.expect("calls_end", wait_until(future.done, seconds), outcome(future), start=start)
        return future

    def settle(self) -> None:
        """Waits until every node and copy is back, and the honest user has committed since."""
        for node in self.cluster.nodes:
            node.start()
        since = time.monotonic()

        def is_well() -> bool:
            has_committed = all(trainer.committed_since > since for trainer in self.trainers)
            return has_committed and self.is_whole() and self.masters_are_whole()

        is_settled = wait_until(is_well, SETTLE_SECONDS)
        self.expect("work_resumes", is_settled, "the faults have ended", start=since)
        if not is_settled:
            self.record.note("status", status=self.status(), masters=self.command("masters").stdout)
            raise Stuck

    def command(self, *arguments: str) -> subprocess.CompletedProcess:
        """Runs `stepwise` as an operator."""
        access = ["--connect", self.cluster.address, "--credentials", self.cluster.node_credentials]
        return subprocess.run(
            [executable(), *arguments, *access], capture_output=True, text=True, timeout=200
        )

    def status(self) -> dict:
        return json.loads(self.command("status", "--json").stdout or '{"machines": [], "workspaces": []}')

    def is_whole(self) -> bool:
        status = self.status()
        up = {it["name"] for it in status["machines"] if it["up"] and all(task["up"] for task in it["tasks"])}
        is_up = all(node.name in up for node in self.cluster.machines)
        return is_up and not any(it["missing_copies"] for it in status["workspaces"])

    def masters_are_whole(self) -> bool:
        masters = json.loads(self.command("masters", "--json").stdout or '{"masters": []}')["masters"]
        return sorted(it["role"] for it in masters) == ["follower", "follower", "leader"]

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

    def start_from_store(self) -> None:
        """Stops every node, and starts them again with nothing but the store."""
        with self.phase("the store alone", may_lose=BOTH):
            heal = inject.kill(self.cluster.nodes)
            inject.swap_disks(dict.fromkeys(self.cluster.masters))
            heal()


def hold(heal: inject.Heal, seconds: float) -> None:
    time.sleep(seconds)
    heal()


def acknowledging(session: sw.Session, work: Callable[[], Any]) -> Any:
    """Does the work, after accepting any rollback that the session has yet to hear of."""
    try:
        return work()
    except sw.StepsLost as lost:
        session.acknowledge(lost)
        return work()
