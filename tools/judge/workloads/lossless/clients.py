"""Two users, who write down all that they send and get back. They judge nothing."""

import dataclasses
import itertools
import random
import time
from collections.abc import Callable
from concurrent.futures import Future
from pathlib import Path
from typing import Any

import numpy as np

import stepwise as sw
from judge.record import Recorder
from judge.workloads.job import Job, digest

from .workload import FOR_EVER, LONGEST_BURST, build, diary_entry, diary_rows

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
    """Most of a record is ids. No rule looks at their order, so it has their gaps, which compress well."""
    fetched = {name: value.tolist() for name, value in result.items()}
    if "ids" in fetched:
        fetched["gaps"] = np.diff(np.sort(fetched.pop("ids")), prepend=0).tolist()
    return {"step": result.step, "fetched": fetched}


def show_value(value: np.ndarray) -> dict:
    return {"value": value.tolist()}


class Trainer(Caller):
    """One session of the user whose steps must all be kept. It runs steps of one kind."""

    def __init__(self, job: Job, name: str, kind: str, files: Path | str | None) -> None:
        super().__init__(job, name)
        self.kind, self.keys = kind, (f"{name}-{n}" for n in itertools.count())
        self.session = self.connect(job.workspace)
        fetch, updates = build(kind, job.size, files)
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
        burst = self.rng.randint(1, LONGEST_BURST) if self.kind == "write" else 1
        requests = [self.request() for _ in range(burst)]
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


class Keeper(Caller):
    """Saves increments of a table with two copies, and goes back to them to see what they hold.

    An increment must have the rows that changed under a shard's former home. It has a workspace of its own,
    where a rollback is no violation: for a while after each restore, copies may be missing.
    """

    def __init__(self, job: Job) -> None:
        super().__init__(job, "keeper")
        self.session, g = self.connect(f"{job.workspace}-kept"), sw.Graph(copies=2)
        diary = g.variable("diary", (diary_rows(job.size),), "int64", 0, shards=job.size.shards)
        rows, number = g.input("rows", (job.size.shards,), "int64"), g.input("number", (), "int64")
        update = diary.scatter_assign(rows, rows * 0 + number)
        self.step = self.insist("compile", lambda: self.session.compile(updates=[update]))
        self.saved, self.entries = self.insist("keep", self.session.save), 0

    def act(self) -> None:
        try:
            for _ in range(self.rng.randint(1, 3)):
                self.write(self.entries + 5)
                self.saved, self.entries = self.insist("keep", self.session.save), self.entries + 5
            self.write(self.entries + 1)
            self.go_back()
        except sw.StepsLost as lost:
            self.recover(lost)

    def write(self, last: int) -> None:
        for number in range(self.entries + 1, last + 1):
            feeds = {"rows": diary_entry(self.job.size, number), "number": np.int64(number)}
            self.insist("note", lambda feeds=feeds: self.step.run(feeds))
            time.sleep(0.1)

    def go_back(self) -> None:
        self.insist("restore", lambda: self.session.restore(self.saved, progress=False))
        show = lambda diary: {"digest": digest(diary)}  # noqa: E731
        self.insist("restored", lambda: self.session.read("diary"), show, entries=self.entries)

    def recover(self, lost: sw.StepsLost | None) -> None:
        while lost:
            try:
                self.insist("acknowledge", lambda lost=lost: self.session.acknowledge(lost))
                lost = self.go_back()
            except sw.StepsLost as again:
                lost = again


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
