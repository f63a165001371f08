"""Small reads beside four writers, while leaders are given notice, killed and frozen."""

import bisect
import contextlib
import itertools
import random
import signal
import threading
import time
from functools import partial

import numpy as np

import stepwise as sw
from harness import inject
from harness.threads import at_work
from judge.waiting import PATIENCE, hold, wait_until

from .slow_stores import PASSING, insisting
from .stage import Stage

USER, ROWS, PRIME = "grace", 6, 2**31 - 1
WRITERS, READERS = 4, 3
ENDS_WITHIN = 2
"""The guide says 0.25 s. The rest is for a busy host, and the record has each time."""


def mixed(value: int | sw.Tensor, amount: int | sw.Tensor) -> int | sw.Tensor:
    """The high half counts the steps, and the low half depends on their order."""
    return (value // 2**32 + 1) * 2**32 + (value % 2**32 * 31 + amount) % PRIME


class Users:
    def __init__(self, site: Stage) -> None:
        self.site, self.amounts = site, itertools.count(1)
        self.seen: list[tuple[float, float, int]] = []
        """When each step or read began and ended, and the value that it showed."""

    def work(self, number: int, stop: threading.Event) -> None:
        name, g = f"user-{number}", sw.Graph(copies=2)
        with self.site.life(name), self.site.cluster.session("order", name, USER) as session:
            table = g.variable("table", (ROWS,), "int64", shards=3)
            after = mixed(table + 0, g.input("amount", (), "int64"))
            step = insisting(session, partial(session.compile, after, [table.assign(after)]))
            rng = random.Random(f"{self.site.seed} {name}")
            while not stop.is_set():
                self.turn(session, step, rng.randint(1, 6) if number < WRITERS else 0)

    def turn(self, session: sw.Session, step: sw.CompiledStep, steps: int) -> None:
        """Sends some steps, and a read that does not wait for their answers."""
        began, read = time.monotonic(), None
        sent = {it: step.submit({"amount": it}, str(it)) for it in itertools.islice(self.amounts, steps)}
        with contextlib.suppress(*PASSING):
            read = self.note("read", time.monotonic(), session.read("table"))
        for amount, future in sent.items():
            again = partial(insisting, session, partial(step.run, {"amount": amount}, str(amount)))
            value = self.note("step", began, (again() if future.exception() else future.result()).value)
            if read is not None and not future.exception() and read < value:
                self.site.expect("reads", False, f"a read passed its session's step {amount}")

    def note(self, call: str, began: float, rows: np.ndarray) -> int:
        self.seen.append((began, time.monotonic(), int(rows[0]) if len(set(rows)) == 1 else -1))
        self.site.record.note("shown", by=call, began=began, rows=rows.tolist())
        return int(rows[0])

    def check(self) -> None:
        with self.site.cluster.session("order", "survey", USER) as session:
            amounts = [int(key) for _, key in session.history()]
        self.site.expect(
            "once", sorted(amounts) == list(range(1, next(self.amounts))), f"{len(amounts)} steps"
        )
        strays = {value for *_, value in self.seen} - set(itertools.accumulate(amounts, mixed, initial=0))
        self.site.expect("serial", not strays, f"of {len(self.seen)} values, the history lacks {strays}")
        ends, values = zip(*sorted(it[1:] for it in self.seen), strict=True)
        known = [0, *itertools.accumulate(values, max)]
        stale = [it for it in self.seen if it[2] < known[bisect.bisect_left(ends, it[0])]]
        self.site.expect("reads", not stale, f"older than what had been shown before: {stale[:5]}")


def handovers(site: Stage) -> None:
    """No read shows a step that is then undone, or misses one that was shown. A leader ends at SIGTERM."""
    site.cluster = cluster = site.launch("cluster", [(1, 0), (1, 0), (1, 0), (0, 1)])
    cluster.credentials_of(USER)
    users = Users(site)

    def give_notice(harm: str, followers: int) -> None:
        leader = site.leader()
        others = site.rng.sample([it for it in cluster.masters if it is not leader], followers)
        heal = getattr(inject, harm)(others)
        time.sleep(site.rng.choice([0, 0, 0.05, 1]))
        start = time.monotonic()
        leader.signal(signal.SIGTERM)
        has_ended = wait_until(leader.has_died, ENDS_WITHIN, 0.005)
        site.expect("leader_ends", has_ended, f"{harm} {followers}: {time.monotonic() - start:.3f} s")
        leader.kill()
        hold(heal, site.rng.uniform(0, 1))

    faults = {
        f"SIGTERM after the {harm} of {count} followers": partial(give_notice, harm, count)
        for harm in ("kill", "freeze")
        for count in range(3)
    }
    faults["the leader is killed"] = lambda: hold(inject.kill([site.leader()]), 0.5)
    faults["the leader is frozen"] = lambda: hold(inject.freeze([site.leader()]), 1.5)
    with at_work(range(WRITERS + READERS), users.work, PATIENCE):
        for kind in site.rng.sample([*faults] * 3, 3 * len(faults)):
            with site.phase(kind):
                least = len(users.seen) + 200
                site.expect("work_resumes", wait_until(lambda n=least: len(users.seen) > n, 60, 0.02), kind)
                faults[kind]()
    users.check()


SCENARIOS = [handovers]
