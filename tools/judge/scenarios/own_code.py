"""Two users' own code, in sandboxes, while its processes and their machines are killed and frozen."""

import contextlib
import dataclasses
import itertools
import os
import random
import signal
import sys
import threading
import time
from functools import partial
from pathlib import Path

import numpy as np

import stepwise as sw
from harness import inject
from harness.threads import at_work
from judge.site import Layout
from judge.waiting import PATIENCE, hold, wait_until
from judge.workloads.chains import Chains

from .slow_stores import insisting
from .stage import Stage

REPLICAS, IN_FLIGHT, FACTOR, PRIME = 6, 4, 31, 1_000_003
COVERS = {"grace": "none", "alan": "backups"}


def unsteady(row: np.ndarray, _: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """A number that no second run would draw, and the row that it saw. Its gradient is that number again."""
    drawn = random.SystemRandom().randrange(PRIME)
    vars(sys).setdefault("draws", {})[random.random()] = drawn
    time.sleep(0.01)
    return np.array([drawn], "float64"), row


def same_draw(*_: np.ndarray) -> tuple[None, np.ndarray]:
    return None, np.float64(vars(sys)["draws"].pop(random.random()))


@dataclasses.dataclass
class Author:
    """A user, and what each of her steps has fetched or been refused with."""

    name: str
    session: sw.Session
    fetched: dict[str, list] = dataclasses.field(default_factory=dict)
    refused: dict[str, sw.Error] = dataclasses.field(default_factory=dict)

    def work(self, stop: threading.Event) -> None:
        g, keys = sw.Graph(copies=2), map(str, itertools.count())
        chain, w = g.variable("chain", (REPLICAS,), "int64", shards=3), g.variable("w", (), "float64")
        like = [((1,), "float64"), ((1,), "int64")]
        tower = sw.replicate(
            lambda at: sw.op(unsteady, chain[at], w, like=like, gradient=same_draw), REPLICAS
        )
        drawn, seen = tower(g.constant(np.arange(REPLICAS)))
        updates = [
            chain.assign((chain * FACTOR + drawn.astype("int64")) % PRIME),
            w.add(sw.grad(drawn.sum(), w)),
        ]
        placer = sw.Exchange(cover=COVERS[self.name])
        step = insisting(self.session, partial(self.session.compile, [drawn, seen], updates, placer=placer))
        while not stop.is_set():
            for key, future in [(key, step.submit(key=key)) for key in itertools.islice(keys, IN_FLIGHT)]:
                while isinstance(future.exception(), sw.OutcomeUnknown):
                    future = step.submit(key=key)
                if error := future.exception():
                    self.refused[key] = error
                else:
                    self.fetched[key] = future.result().value

    def check(self, site: Stage) -> None:
        order = [key for _, key in insisting(self.session, self.session.history) if key.isdecimal()]
        site.expect(
            "once", order == list(self.fetched), f"{self.name}: what was answered stands, and no more"
        )
        chain, total, is_serial = np.zeros(REPLICAS, "int64"), 0.0, True
        for drawn, seen in self.fetched.values():
            is_serial &= np.array_equal(seen, chain)
            chain, total = (chain * FACTOR + drawn.astype("int64")) % PRIME, total + drawn.sum()
        stands = [insisting(self.session, partial(self.session.read, it)).tolist() for it in ("chain", "w")]
        site.expect("serial", is_serial, f"{self.name}: each step saw all those before it")
        site.expect("atomic", stands == [chain.tolist(), total], f"{self.name}: no step mixed two runs")
        for error in self.refused.values():
            is_due = isinstance(error, sw.Unavailable) or "its Python process ended with signal: 9" in str(
                error
            )
            site.expect("errors", is_due, f"{self.name}: {error!r}")


def children(pid: int) -> list[int]:
    with contextlib.suppress(OSError):
        return list(map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split()))
    return []


def strike(site: Stage, depth: int, number: int) -> None:
    """A task is at depth 0, its sandboxes' own processes at 1 and 2, and Python at 3."""

    def send() -> bool:
        pids = [pid for it in site.cluster.machines if it.compute_tasks for pid in it.tasks()]
        for _ in range(depth):
            pids = [child for pid in pids for child in children(pid)]
        with contextlib.suppress(IndexError, ProcessLookupError):
            os.kill(site.rng.choice(pids), number)
            return True
        return False

    site.expect("complete", wait_until(send, 30), "there must be a process to strike")


def own_code(site: Stage) -> None:
    """A step that is answered stands once and whole, with one run of each replica, and work goes on."""
    flags = [*Chains.layout(site.options).agent_flags, f"--python={sys.executable}"]
    with site.training(machines=(*Layout.machines, (0, 2)), agent_flags=flags) as cluster:
        authors = [Author(name, cluster.session(name, "night", name)) for name in COVERS]

        def await_steps() -> None:
            before = [len(it.fetched) + 2 * IN_FLIGHT for it in authors]
            has_stepped = wait_until(
                lambda: all(len(it.fetched) > n for it, n in zip(authors, before, strict=True)), 100
            )
            site.expect("work_resumes", has_stepped, "both users' code runs again")

        def harm_machine(harm: object) -> None:
            hold(harm([site.rng.choice([it for it in cluster.machines if it.compute_tasks])]), 3)

        def live(author: Author, stop: threading.Event) -> None:
            with site.life(author.name):
                author.work(stop)

        faults = {
            f"{number.name} at depth {depth}": partial(strike, site, depth, number)
            for depth, number in itertools.product(range(4), (signal.SIGKILL, signal.SIGSTOP))
            if (depth, number) != (0, signal.SIGSTOP)
        } | {f"{it.__name__} of a machine": partial(harm_machine, it) for it in (inject.kill, inject.freeze)}
        with at_work(authors, live, PATIENCE):
            await_steps()
            for name in site.rng.sample(list(faults), len(faults)):
                with site.phase(name):
                    faults[name]()
                    await_steps()
            site.elect()
            await_steps()
        for author in authors:
            author.check(site)
            author.session.close()


SCENARIOS = [own_code]
