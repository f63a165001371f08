"""Two users, who write down all that they send and get back. They judge nothing."""

import dataclasses
import itertools
import random
import time
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any

import numpy as np

import stepwise as sw

from ..clients import Job, Recorder
from .workload import FOR_EVER, build

QUOTA = 3_000_000
PASSING = (sw.Unavailable, sw.OutcomeUnknown)


class Caller:
    def __init__(self, job: Job, name: str) -> None:
        self.job, self.name = job, name
        self.record = Recorder(job.folder / f"{name}.jsonl")
        self.rng = random.Random(f"{job.seed}/{name}")

    def call(self, op: str, do: Callable[[], Any], show: Callable | None = None, **sent: Any) -> Any:
        """The call's value, or its error."""
        return self.record.finish(self.record.begin(op, **sent), do, show)

    def insist(self, op: str, do: Callable[[], Any], show: Callable | None = None, **sent: Any) -> Any:
        while isinstance(value := self.call(op, do, show, **sent), PASSING):
            time.sleep(0.1)
        if isinstance(value, Exception):
            raise value
        return value

    def connect(self, workspace: str) -> sw.Session:
        job = self.job
        return self.insist(
            "connect", lambda: sw.connect(job.addresses, workspace, credentials=job.credentials)
        )


def show_result(result: sw.Result) -> dict:
    return {"step": result.step, "fetched": {name: value.tolist() for name, value in result.items()}}


def show_value(value: np.ndarray) -> dict:
    return {"value": value.tolist()}


class Trainer(Caller):
    """One session of the user whose steps must all be kept. It runs steps of one kind."""

    def __init__(self, job: Job, name: str, kind: str) -> None:
        super().__init__(job, name)
        self.kind, self.keys = kind, (f"{name}-{n}" for n in itertools.count())
        self.session = self.connect(job.workspace)
        fetch, updates = build(kind, job.size, job.folder / "files")
        self.step = self.insist("compile", lambda: self.session.compile(fetch, updates))
        self.next_cancel = time.monotonic() + 1

    def request(self) -> dict:
        turns = 0 if self.kind == "write" else int(10 ** self.rng.uniform(3, 5.7))
        return {"key": next(self.keys), "salt": self.rng.randrange(1, 1000), "turns": turns, "cancel": False}

    def submit(self, request: dict) -> tuple[dict, int, Future]:
        call = self.record.begin("step", kind=self.kind, **request)
        feeds = {name: np.int64(request[name]) for name in ("salt", "turns")}
        if self.kind == "look":
            del feeds["salt"]
        return request, call, self.step.submit(feeds, key=request["key"])

    def act(self) -> None:
        requests = [self.request() for _ in range(self.rng.randint(1, 12) if self.kind == "write" else 1)]
        if time.monotonic() > self.next_cancel:
            # A cancel restarts the other sessions' slow steps, so it must be rare enough for those to end.
            self.next_cancel = time.monotonic() + self.rng.uniform(2, 8)
            self.rng.choice(requests).update(cancel=True, turns=self.rng.choice([0, 3000, FOR_EVER]))
        while requests:
            requests = self.attempt(requests)
        if self.kind == "look" and self.rng.random() < 0.2:
            self.insist("save", self.session.save, lambda saved: {"step": saved.step})

    def attempt(self, requests: list[dict]) -> list[dict]:
        """Gives back those that are still to be settled."""
        pending, again = [self.submit(request) for request in requests], []
        for request, _, future in pending:
            if request["cancel"]:
                time.sleep(self.rng.choice([0, 0.003, 0.03, 0.3]))
                future.cancel()
        for request, call, future in pending:
            value = self.record.finish(call, future.result, show_result)
            if isinstance(value, PASSING):
                again.append(request)
            elif isinstance(value, Exception) and not isinstance(value, sw.Cancelled):
                raise value
        return again

    def survey(self) -> None:
        """What stands at the end; and that again, on another number of shards."""
        session = self.session
        self.insist("history", session.history, lambda steps: {"history": list(map(list, steps))})
        self.insist("losses", session.losses, lambda losses: {"all": list(map(dataclasses.asdict, losses))})
        self.insist("read", lambda: session.read("book"), show_value)
        self.insist("reshard", lambda: session.reshard("book", self.job.size.shards - 1, progress=False))
        self.insist("read", lambda: session.read("book"), show_value)


class Neighbour(Caller):
    """Another user, who fails, floods, rolls back, reshards and asks for too much."""

    ROWS = QUOTA // 8 * 2 // 3

    def __init__(self, job: Job) -> None:
        super().__init__(job, "neighbour")
        self.session, self.annex = self.connect("noisy"), self.connect("annex")
        self.rows = np.arange(0, self.ROWS, self.ROWS // 29)
        self.insist("compile", self.compile)

    def compile(self) -> sw.CompiledStep:
        shards = next((len(variable.homes) for variable in self.session.variables()), 2)
        g = sw.Graph()
        table = g.variable("table", (self.ROWS,), "int64", 0, shards=shards)
        value = g.input("value", (), "int64")
        values = sw.check(value >= 0, "negative", value) + self.rows
        return self.session.compile(updates=[table.scatter_assign(self.rows, values)])

    def act(self) -> None:
        greedy = sw.Graph().variable("more", (self.ROWS,), "int64", 0)
        self.call("exceed", lambda: self.annex.compile(updates=[greedy.add(1)]))
        if isinstance(lost := self.call("visit", self.visit), sw.StepsLost):
            self.call("acknowledge", lambda: self.session.acknowledge(lost))
        time.sleep(0.3)

    def visit(self) -> None:
        step, value, shards = self.compile(), self.rng.randrange(10**6), self.rng.randint(1, 7)
        flood = [step.submit({"value": -1 if n % 100 == 50 else n}) for n in range(200)]
        for future in flood:
            future.exception()
        step.run({"value": value})
        if self.rng.random() < 0.5:
            saved = self.session.save()
            step.run({"value": value + 1})
            self.session.restore(saved, shards={"table": shards}, progress=False)
        else:
            self.session.reshard("table", shards, progress=False)

        def look() -> dict:
            (variable,), found = self.session.variables(), self.session.read("table", self.rows) - self.rows
            return {"found": [len(variable.homes), *set(found.tolist())]}

        self.call("resharded", look, dict, wanted=[shards, value])
