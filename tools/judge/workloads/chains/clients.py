"""The honest user. Every step depends on all those before it, so one fetch shows any mistake in the past."""

import random
import threading
import time
from collections.abc import Callable

import stepwise as sw
from harness.cluster import Access
from judge.record import Recorder, is_ok

from .meaning import FACTOR, PRIME, ROWS

USER = "ada"
SAVE_SECONDS = 3


class Trainer:
    def __init__(self, record: Recorder, cluster: Access, workspace: str, copies: int, seed: int) -> None:
        self.record, self.cluster, self.workspace, self.copies = record, cluster, workspace, copies
        self.name = workspace
        self.rng, self.ticket = random.Random(f"{seed}/{workspace}"), 1
        self.committed_since = self.saved_since = self.next_save = 0.0
        """When the last step, and the last save, that succeeded had begun."""
        self.waiting_since: float | None = None
        self.session = self.step = None

    def attempt(self, op: str, do: Callable[[], dict], **sent: object) -> dict:
        """Makes one call, and gives its entry in the record."""
        self.waiting_since = time.monotonic()
        try:
            with self.record.call(op, workspace=self.workspace, copies=self.copies, **sent) as entry:
                entry.update(do())
        except sw.StepsLost as lost:
            self.attempt("acknowledge", lambda lost=lost: self.session.acknowledge(lost) or {})
        except sw.Error:
            time.sleep(0.2)
        self.waiting_since = None
        return entry

    def open(self) -> dict:
        g = sw.Graph(copies=self.copies)
        chain, ticket = g.variable("chain", (ROWS,), "int64", shards=3), g.input("ticket", (), "int64")
        update = chain.assign((chain[::-1] * FACTOR + ticket + sw.arange(ROWS)) % PRIME)
        self.session = self.session or self.cluster.session(self.workspace, "trainer", USER)
        self.step = self.session.compile(chain + 0, update)
        return {}

    def run(self) -> dict:
        result = self.step.run({"ticket": self.ticket}, key=f"ticket-{self.ticket}")
        return {"step": result.step, "fetched": result.value.tolist()}

    def act(self) -> None:
        if not self.step:
            self.attempt("open", self.open)
            return
        entry = self.attempt("step", self.run, ticket=self.ticket)
        if is_ok(entry):
            self.committed_since = entry["start"]
        if not entry.get("maybe"):
            self.ticket += 1
        if is_ok(entry) and time.monotonic() > self.next_save:
            self.save()

    def save(self) -> None:
        entry = self.attempt("save", lambda: {"step": self.session.save(progress=False).step})
        self.next_save = time.monotonic() + SAVE_SECONDS * self.rng.uniform(0.5, 1.5)
        if is_ok(entry):
            self.saved_since = entry["start"]

    def work(self, stop: threading.Event) -> None:
        while not stop.is_set():
            self.act()
            time.sleep(self.rng.uniform(0, 0.05))

    def survey(self) -> bool:
        """Records all that stands, if it can. Nothing else may be using the workspace."""

        def look() -> dict:
            return {"chain": self.session.read("chain").tolist(), "history": self.session.history()}

        for _ in range(4):
            if not self.step:
                self.attempt("open", self.open)
            if self.step and is_ok(self.attempt("survey", look)):
                return True
        return False
