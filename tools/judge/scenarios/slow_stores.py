"""Small saves and forks on a bucket whose requests straggle."""

import contextlib
import random
import shutil
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from typing import Any

import numpy as np

import stepwise as sw
from harness import inject
from harness.cluster import Node
from harness.slow_relay import SlowRelay
from harness.threads import at_work
from judge.checks.queues import TimedCall, is_in_time
from judge.waiting import PATIENCE, hold, in_background, wait_until
from judge.workloads.job import digest

from .stage import BOTH, Stage, acknowledging, outcome, succeeded

USER, ROWS = "grace", 600
MACHINES = [(1, 0), (1, 0), (1, 0), (0, 1)]
PASSING = (sw.Unavailable, sw.OutcomeUnknown)


def launch_behind_relay(site: Stage) -> SlowRelay:
    bucket = site.store
    relay = site.stack.enter_context(contextlib.closing(SlowRelay(bucket.gate.target, site.seed)))
    bucket.url = bucket.direct_url.replace(f":{relay.target}", f":{relay.port}")
    site.cluster = site.launch("cluster", MACHINES)
    site.cluster.credentials_of(USER)
    return relay


def insisting(session: sw.Session, work: Callable[[], Any]) -> Any:
    deadline = time.monotonic() + PATIENCE
    while time.monotonic() < deadline:
        with contextlib.suppress(*PASSING, sw.StepsLost):
            return acknowledging(session, work)
    return work()


class Saver:
    """Sends bursts of steps, each followed by a save. `total` is always the table's sum, weighted by row."""

    def __init__(self, site: Stage, copies: int, number: int, totals: dict[int, int]) -> None:
        self.site, self.workspace, self.totals = site, f"saves-{copies}", totals
        self.name = f"{self.workspace}-{number}"
        self.rng = random.Random(f"{site.seed} {self.name}")
        self.session = site.cluster.session(self.workspace, self.name, USER)
        g = sw.Graph(copies=copies)
        table, total = g.variable("table", (ROWS,), "int64", shards=6), g.variable("total", (), "int64")
        ids, amounts = g.input("ids", (8,), "int64"), g.input("amounts", (8,), "int64")
        added = ((ids + 1) * amounts).sum()
        self.step = self.session.compile(total + added, [table.scatter_add(ids, amounts), total.add(added)])
        self.exported: dict[int, int] = {}
        """The total in the store, by the step of each checkpoint that was acknowledged."""
        self.covered: set[int] = set()
        """Its steps that such a checkpoint has."""
        self.errors: list[BaseException] = []
        self.ended: list[TimedCall] = []
        self.saved_since = self.stepped_at = 0.0

    def work(self, stop: threading.Event) -> None:
        with self.site.life(self.name):
            while not stop.is_set():
                burst = [self.step_and_save() for _ in range(self.rng.randint(1, 4))]
                for pair in burst:
                    self.judge(*pair)
                errors = [future.exception() for pair in burst for future in pair[:2]]
                self.errors += filter(None, errors)
                for lost in (it for it in errors if isinstance(it, sw.StepsLost)):
                    insisting(self.session, partial(self.session.acknowledge, lost))

    def step_and_save(self) -> tuple[Future, Future, float]:
        time.sleep(self.rng.choice([0, 0, 0.3, 1.5]))
        ids, amounts = ([self.rng.randrange(end) for _ in range(8)] for end in (ROWS, 10**6))
        feeds = {"ids": ids, "amounts": amounts}
        step = self.recorded("step", lambda: self.step.submit(feeds), **feeds)
        return step, self.recorded("save", self.session.start_save), time.monotonic()

    def recorded(self, op: str, begin: Callable[[], Future], **sent: Any) -> Future:
        record, start = self.site.record, time.monotonic()
        call = record.begin(f"slow_{op}", client=self.name, **sent)

        def end(future: Future) -> None:
            record.finish(call, future.result, lambda it: {"step": it.step})
            if op == "step" and succeeded(future):
                self.stepped_at = time.monotonic()
            what = f"{self.name}'s {op}: {outcome(future)}"
            self.ended.append(TimedCall(op == "save", start, time.monotonic(), succeeded(future), what))

        future = begin()
        in_background(lambda: end(future))
        return future

    def judge(self, step: Future, save: Future, start: float) -> None:
        if not step.exception():
            self.totals[step.result().step] = int(step.result().value)
        if save.exception():
            return
        checkpoint, folder = save.result(), self.site.folder / self.name
        if succeeded(step):
            self.covered.add(number := step.result().step)
            self.site.expect("save_follows_step", checkpoint.step >= number, f"{checkpoint} after {number}")
        if checkpoint.step not in self.exported:
            sw.serving.export(self.site.store.direct_url, self.workspace, folder, checkpoint, progress=False)
            self.exported[checkpoint.step] = self.total_of(sw.serving.load(folder), str(checkpoint))
            shutil.rmtree(folder)
        self.saved_since = start

    def total_of(self, values: dict[str, np.ndarray], what: str) -> int:
        self.site.expect("atomic", values["table"] @ np.arange(1, ROWS + 1) == values["total"], what)
        return int(values["total"])

    def survey(self) -> None:
        values = {it: insisting(self.session, partial(self.session.read, it)) for it in ("table", "total")}
        standing = {step for step, _ in insisting(self.session, self.session.history)}
        self.site.expect("saved", self.covered <= standing, f"{self.name} lost {self.covered - standing}")
        told = {step for loss in insisting(self.session, self.session.losses) for step in loss.steps}
        untold = self.totals.keys() - standing - told
        self.site.expect("no_silent_loss", not untold, f"{self.workspace} lost {untold}")
        for step, total in [*self.exported.items(), (max(standing), self.total_of(values, self.name))]:
            # A step whose outcome nobody learnt has no total.
            if step in self.totals:
                self.site.expect("saved", total == self.totals[step], f"step {step} of {self.workspace}")


def slow_saves(site: Stage) -> None:
    """Small saves queue on a slow store. Each that is acknowledged is read back from the store at once."""
    relay, totals = launch_behind_relay(site), {copies: {} for copies in BOTH}
    cluster, rng = site.cluster, site.rng
    savers = [Saver(site, copies, number, totals[copies]) for copies in BOTH for number in range(3)]

    def only_holder() -> Node:
        """It returns just after a commit, so that there is a step to lose."""
        with cluster.session("saves-1", user=USER) as session:
            holder = insisting(session, partial(site.holder_of, session, "table"))
        wait_until(
            partial(lambda since: any(it.stepped_at > since for it in savers[:3]), time.monotonic()), 60
        )
        return holder

    def all_save() -> None:
        since = time.monotonic()
        have_saved = wait_until(lambda: all(it.saved_since > since for it in savers), 120)
        site.expect("work_resumes", have_saved, "every client saves", start=since)

    faults = {
        "a holder is killed": lambda: inject.kill([only_holder()])(),
        "the leader is killed": lambda: hold(inject.kill([site.leader()]), 1),
        "a holder is frozen": lambda: hold(inject.freeze([only_holder()]), 5),
        "the leader is frozen": lambda: hold(inject.freeze([site.leader()]), 4),
    }
    relay.mean_seconds, relay.straggling = 0.4, 0.06
    struck: list[tuple[float, float]] = []
    with at_work(savers, Saver.work, PATIENCE):
        with site.phase("the store is only slow", errors=()):
            time.sleep(60)
            all_save()
        site.expect("errors", not any(it.errors for it in savers), str([it.errors for it in savers]))
        for relay.unanswered in (0, 0.03):
            for name in rng.sample(list(faults), len(faults)):
                with site.phase(name, may_lose=[1]):
                    start = time.monotonic()
                    faults[name]()
                    struck.append((start, time.monotonic()))
                    all_save()
    for saver in savers:
        allowed = (*PASSING, sw.StepsLost) if saver.workspace == "saves-1" else PASSING
        others = [it for it in saver.errors if not isinstance(it, allowed)]
        site.expect("errors", not others, f"{saver.name}: {others}")
    losses = [it for saver in savers for it in saver.errors if isinstance(it, sw.StepsLost)]
    site.expect("case_was_met", losses, "a rollback")
    relay.mean_seconds = relay.straggling = relay.unanswered = 0
    for saver in savers:
        insisting(saver.session, partial(saver.session.save, progress=False))
    site.start_from_store()
    for saver in savers:
        queue = [call for it in savers if it.workspace == saver.workspace for call in it.ended]
        for call in saver.ended:
            site.expect("bounded", is_in_time(call, queue, struck), call.what, start=call.start, end=call.end)
        saver.survey()
    for probe in ("PartWrittenAgain", "SaveSharedCheck", "SavesCaughtUp"):
        site.expect("case_was_met", cluster.probes()[probe], probe)


def train(session: sw.Session, seed: int, sizes: list[int]) -> None:
    """Saves after each step, so that the checkpoint has layers. Two delayed gradients are left pending."""
    g, rng = sw.Graph(), np.random.default_rng(seed)
    table = g.variable("table", (30_000, 32), init=sw.init.normal(std=0.1), shards=5)
    keyed, ids = sw.nn.KeyedEmbedding(g, "keyed", 4096, 32, shards=3), g.input("ids", (None,), "int64")
    dense = g.variable("dense", (32, 8), init=sw.init.normal(std=0.1))
    loss = sw.square((table[ids] + keyed(ids % 500)) @ dense - 1).mean()
    step = session.compile(loss, sw.optim.Adagrad(0.1).minimize(loss, delay=2))
    for size in sizes:
        step.run({ids: rng.integers(0, 30_000, size)})
        session.save(progress=False)


def state(session: sw.Session) -> dict[str, str]:
    names = [it.name for it in insisting(session, session.variables)]
    return {name: digest(insisting(session, partial(session.read, name))) for name in names}


def struck_forks(site: Stage) -> None:
    """A fork reads each part once, takes no damaged one, and is whole or empty whatever strikes it."""
    relay = launch_behind_relay(site)
    cluster, rng, sizes = site.cluster, site.rng, [40_000, 9_000, 30, 700, 5, 60, 60]
    with cluster.session("source", user=USER) as source, sw.serial() as twin:
        for session in (source, twin):
            train(session, site.seed, sizes)
        source.save(keep="last", progress=False)
        wanted = state(twin)
        train(twin, 0, [50] * 3)
        trained = state(twin)

    def fork(name: str) -> sw.Session:
        with site.record.call("fork", name=name):
            return cluster.session(name, user=USER, fork=("source", "last"))

    def expect_whole_or_empty(name: str, may_be_whole: bool) -> None:
        with cluster.session(name, user=USER) as session:
            site.expect("fork_is_whole_or_empty", state(session) in [{}, *[wanted] * may_be_whole], name)

    relay.read_bytes.clear()
    with fork("calm") as session:
        site.expect("serial", state(session) == wanted, "calm")
        checked = sum(size for path, size in relay.read_bytes.items() if "/source" in path)
        read = relay.read_bytes.total()
        site.expect("fork_reads_once", read < 1.1 * checked, f"it checked {checked} bytes, and read {read}")
    relay.spoils = relay.read_bytes.most_common(1)[0][0]
    refusal = site.ask(lambda: fork("damaged"))
    site.expect("refusals", isinstance(refusal.exception(0), sw.CheckpointError), outcome(refusal))
    relay.spoils = ""
    expect_whole_or_empty("damaged", may_be_whole=False)

    faults = {
        "kill-holder": lambda: inject.kill([rng.choice(cluster.machines[:3])])(),
        "kill-leader": lambda: hold(inject.kill([site.leader()]), 1),
        "freeze-holder": lambda: hold(inject.freeze([rng.choice(cluster.machines[:3])]), 5),
        "kill-masters": lambda: inject.kill(cluster.masters)(),
    }
    names = {f"{kind}-{turn}": fault for turn in range(2) for kind, fault in faults.items()}
    for name, fault in names.items():
        with site.phase(name, may_lose=[1]):
            relay.mean_seconds, relay.straggling = 0.1, 0.01
            relay.read_bytes.clear()
            future, share = in_background(partial(fork, name)), rng.choice([rng.random(), 0.999])
            wait_until(lambda least=share * checked: relay.read_bytes.total() >= least, 60, 0.005)
            time.sleep(rng.uniform(0, 0.4))
            fault()
            error = future.exception(PATIENCE)
            relay.mean_seconds = relay.straggling = 0
        site.expect("errors", not error or isinstance(error, PASSING), f"{name}: {outcome(future)}")
        if error:
            expect_whole_or_empty(name, may_be_whole=isinstance(error, sw.OutcomeUnknown))
        with fork(name) if error else future.result() as session:
            site.expect("serial", state(session) == wanted, name)
            train(session, 0, [50] * 3)
    cluster.session("source", user=USER).drop_workspace()
    site.start_from_store()
    for name in ("calm", *names):
        with cluster.session(name, user=USER) as session:
            is_right = state(session) == (wanted if name == "calm" else trained)
            site.expect("saved", is_right and not session.scrub(), name)
    site.expect("case_was_met", cluster.probes()["ForkUsedPreload"], "ForkUsedPreload")


SCENARIOS = [slow_saves, struck_forks]
