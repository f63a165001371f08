"""Clients that write down all they send and all they get back. They judge nothing."""

import contextlib
import dataclasses
import itertools
import random
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import stepwise as sw
from judge.record import Recorder
from judge.waiting import SETTLE_SECONDS
from judge.workloads.job import Job, digest

from . import workload
from .workload import BURST, TABLES

TICKETS_EACH = 10_000_000


def describe_result(result: sw.Result) -> dict[str, Any]:
    log, mix = result["log"].tolist(), int(result["mix"])
    return {"step": result.step, "log": log, "mix": mix, "loss": digest(result["loss"])}


@dataclass(frozen=True)
class Request:
    ticket: int
    key: str
    poison: str | None = None
    probe: bool = False


class Client:
    def __init__(self, job: Job, index: int, name: str) -> None:
        self.job, self.index, self.name = job, index, name
        self.record = Recorder(job.folder / f"{name}.jsonl")
        self.rng = random.Random(f"{job.seed}/{name}")
        self.ticket = index * TICKETS_EACH
        self.session = self.step = self.lost = self.checkpoint = None
        self.runs, self.bursts = 0, itertools.count()
        self.start_run()

    def start_run(self) -> None:
        self.runs += 1
        self.run = f"{self.name}-{self.runs}"
        self.fresh = True
        self.known: set[int] = set()
        self.todo: list[Request] = []
        self.standing: dict[int, Request] = {}

    def call(self, op: str, do: Callable[[], Any], show: Callable | None = None, **sent: Any) -> Any:
        """The call's value, or None if it failed."""
        value = self.record.finish(self.record.begin(op, run=self.run, **sent), do, show)
        if isinstance(value, sw.StepsLost):
            self.lost = value
        if isinstance(value, Exception):
            time.sleep(0.1)
            return None
        return True if value is None else value

    def ready(self) -> bool:
        """Does whatever must come before a step: connecting, acknowledging, compiling."""
        job = self.job
        if not self.session:
            self.session = self.call(
                "connect",
                lambda: sw.connect(job.addresses, job.workspace, self.run, credentials=job.credentials),
            )
            return False
        if lost := self.lost:
            self.lost = None
            for loss in lost.losses:
                self.replay(loss)
            self.call("acknowledge", lambda: self.session.acknowledge(lost))
            return False
        if self.fresh:
            before = self.losses()
            self.fresh = before is None
            self.known |= {loss.generation for loss in before or ()}
            return False
        if not self.step:
            placer = "round_robin" if self.index % 3 == 2 and job.size.replicas <= 32 else "cost"
            fetch, updates = workload.build(job.size)
            self.step = self.call("compile", lambda: self.session.compile(fetch, updates, placer=placer))
        return self.step is not None

    def replay(self, loss: sw.Loss) -> None:
        if loss.generation not in self.known:
            self.known.add(loss.generation)
            undone = [self.standing.pop(step) for step in sorted(self.standing) if step > loss.restored_step]
            self.todo = undone[-2 * BURST :] + self.todo

    def losses(self) -> list[sw.Loss] | None:
        return self.call("losses", self.session.losses, lambda ls: {"all": list(map(dataclasses.asdict, ls))})

    def new_request(self, poison: str | None = None) -> Request:
        self.ticket += 1
        return Request(self.ticket, f"key-{self.ticket}", poison)

    def next_request(self) -> Request:
        if self.todo:
            return self.todo.pop(0)
        draw = self.rng.random()
        if draw < 0.004:
            return self.new_request(self.rng.choice(["id", "check"]))
        if draw < 0.08 and self.standing:
            steps = list(self.standing)
            old = self.standing[self.rng.choice(steps if self.rng.random() < 0.3 else steps[-BURST:])]
            # The same work again, or other work under the same key.
            return Request(old.ticket if draw < 0.06 else self.new_request().ticket, old.key, probe=True)
        return self.new_request()

    def submit(self, request: Request, burst: int) -> tuple[int, Future]:
        call = self.record.begin("step", run=self.run, burst=burst, **dataclasses.asdict(request))
        feeds = workload.feeds(self.job.size, request.ticket, request.poison)
        try:
            return call, self.step.submit(feeds, key=request.key)
        except Exception as error:
            refusal: Future = Future()
            refusal.set_exception(error)
            return call, refusal

    def burst(self, requests: list[Request], hang_up: bool = False) -> bool:
        """Submits them all before looking at any, and says whether all succeeded."""
        burst, pending, again, succeeded = next(self.bursts), [], [], True
        for request in requests:
            pending.append((request, *self.submit(request, burst)))
            if self.rng.random() < 0.2:
                time.sleep(self.rng.random() * 0.02)
        if hang_up:
            self.hang_up([call for _, call, future in pending if not future.done()])
        for request, call, future in pending:
            value = self.record.finish(call, future.result, describe_result)
            succeeded &= isinstance(value, sw.Result)
            if isinstance(value, sw.StepsLost):
                self.lost = value
            if request.probe or request.poison:
                continue
            if isinstance(value, sw.Result | sw.ResultExpired):
                self.standing[value.step] = request
            elif self.rng.random() < 0.7:
                # The rest are abandoned: one that was said not to be applied must then never appear.
                again.append(request)
        self.todo = list(dict.fromkeys(again + self.todo))
        if again:
            time.sleep(0.05)
        return succeeded

    def hang_up(self, in_flight: Sequence[int] = ()) -> None:
        if session := self.session:
            self.call("close", lambda: session.close(wait=False), in_flight=in_flight)
        self.session = self.step = None

    def read(self, name: str) -> bool:
        def show(value: Any) -> dict:
            return {"log": value.tolist()} if name == "log" else {"digest": digest(value)}

        return self.call("read", lambda: self.session.read(name), show, variable=name) is not None

    def save(self) -> None:
        saved = self.call("save", self.session.save, lambda c: {"step": c.step, "checkpoint": c.id})
        self.checkpoint = saved and (saved, len(self.known), time.monotonic())

    def restore(self) -> None:
        """Goes back to its own last checkpoint, if that is recent: an old one would excuse too much."""
        (saved, known, when), self.checkpoint = self.checkpoint, None
        if known == len(self.known) and time.monotonic() - when < 1:
            show = lambda loss: {"losses": [dataclasses.asdict(loss)]}  # noqa: E731
            if loss := self.call("restore", lambda: self.session.restore(saved), show, target=saved.step):
                self.replay(loss)

    def act(self) -> None:
        draw = self.rng.random()
        if draw < 0.78:
            requests = [self.next_request() for _ in range(self.rng.randint(1, BURST))]
            if self.rng.random() < 0.1:
                requests.append(dataclasses.replace(requests[-1], probe=True))
            self.burst(requests, hang_up=self.rng.random() < 0.015)
        elif draw < 0.95:
            # The log places the table's state, even if no step's answer ever shows it.
            if self.read(self.rng.choice(TABLES)):
                self.read("log")
        elif draw < 0.98:
            self.save()
        elif draw < 0.99:
            if self.index == 0 and self.checkpoint:
                self.restore()
        elif draw < 0.997:
            if self.rng.random() < 0.6:
                self.hang_up()
            time.sleep(self.rng.random() * 8)
        else:
            self.hang_up()
            self.start_run()

    def settle(self, last_words: Callable[[], bool]) -> None:
        deadline = time.monotonic() + SETTLE_SECONDS
        while time.monotonic() < deadline and not (self.ready() and last_words()):
            pass
        self.hang_up()

    def survey(self) -> bool:
        """Everything that stands, between two steps of one generation."""
        show = lambda history: {"history": [list(commit) for commit in history]}  # noqa: E731
        return (
            self.burst([self.new_request()])
            and all(self.read(name) for name in TABLES)
            and self.call("history", self.session.history, show) is not None
            and self.losses() is not None
            and self.burst([self.new_request()])
        )


def work(job: Job, index: int, stop: Any) -> None:
    client = Client(job, index, f"client-{index}")
    while not stop.is_set():
        if client.ready():
            client.act()
    client.settle(lambda: client.read("log"))


def open_up(job: Job) -> None:
    """Creates the workspace, so that it has its owner before anyone else asks for it."""
    client = Client(job, job.size.clients + 1, "opening")
    client.settle(lambda: client.burst([client.new_request()]))


def close_up(job: Job) -> None:
    client = Client(job, job.size.clients, "closing")
    client.settle(client.survey)


def intrude(job: Job, credentials: Path, stop: Any) -> None:
    """A user of the cluster whom the workspace's owner never named."""
    record = Recorder(job.folder / "intruder.jsonl")

    def peek() -> None:
        session = sw.connect(job.addresses, job.workspace, owner=job.owner, credentials=credentials)
        with contextlib.closing(session):
            session.history()

    while not stop.is_set():
        record.finish(record.begin("intrude", run=""), peek)
        time.sleep(0.2)
