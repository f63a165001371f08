"""What the status shows of the copies, and the clients that go by it when faults come from outside."""

import time
from pathlib import Path

import stepwise as sw
from judge.report import say
from judge.workloads.job import Job

from .clients import PASSING, Caller
from .workload import LONGEST_BURST, WRITERS

POLL_SECONDS = 0.5
MENDING_SECONDS = 120


def sight(session: sw.RemoteSession) -> dict:
    """Who holds the workspace, and whether all its copies are there. Machines may be gone for good."""
    variables, status = session.variables(), session.status()
    machines = status["machines"]
    up = {task["name"]: it["name"] for it in machines for task in it["tasks"] if it["up"] and task["up"]}
    holders = [
        {up[task] for task in (home, *standbys) if task in up}
        for variable in variables
        for home, standbys in zip(variable.homes, variable.standbys, strict=True)
    ]
    (workspace,) = (it for it in status["workspaces"] if it["name"] == session.workspace)
    able = {up.get(task["name"]) for it in machines for task in it["tasks"] if task["kind"] == "parameter"}
    return {
        "whole": not workspace["missing_copies"] and all(len(it) >= 2 for it in holders),
        "holders": sorted(set().union(*holders)),
        "able": len(able - {None}),
        "down": [it["name"] for it in machines if not it["up"]],
        "up": [it["name"] for it in machines if all(task["name"] in up for task in it["tasks"])],
        "leader": status["leader"],
    }


def await_whole(session: sw.RemoteSession, seconds: float) -> dict:
    """The first sight of all copies, or the last of their lack.

    The status alone looks well until the leader notices a loss. A write that was sent since cannot commit
    until then, so this waits for more of them than can have been in flight.
    """
    deadline, first, seen = time.monotonic() + seconds, None, {"whole": False}
    while not seen["whole"] and time.monotonic() < deadline:
        time.sleep(POLL_SECONDS)
        try:
            count = int(session.read("count"))
            first = count if first is None else first
            if count > first + WRITERS * LONGEST_BURST:
                seen = sight(session)
        except (sw.Unavailable, sw.OutcomeUnknown):
            continue
    return seen


class Inspector(Caller):
    def __init__(self, job: Job) -> None:
        super().__init__(job, "inspector")
        self.session = self.connect(job.workspace)

    def is_whole(self, machines: set[str]) -> bool:
        try:
            # A read is answered only once the leader has dealt with whatever was lost before it.
            self.session.read("book")
            seen = sight(self.session)
        except PASSING:
            return False
        return seen["whole"] and machines <= set(seen["up"])


class Watcher(Caller):
    """Writes down what the faults did, as far as the status shows."""

    def __init__(self, job: Job) -> None:
        super().__init__(job, "watcher")
        self.session, self.last = self.connect(job.workspace), None

    def act(self) -> None:
        seen = self.call("sight", lambda: sight(self.session), dict)
        if seen != self.last:
            self.last = seen
            say(str(seen)[:400])
        time.sleep(POLL_SECONDS)


class Drainer(Caller):
    """Empties a holder now and then, and gives it back. It knows nothing of the faults, so it meets some."""

    def __init__(self, job: Job, credentials: Path, every: float) -> None:
        super().__init__(job, "drainer")
        self.session, self.credentials = self.connect(job.workspace), credentials
        self.every, self.due = every, 0.0

    def act(self) -> None:
        time.sleep(POLL_SECONDS)
        if time.monotonic() > self.due:
            seen = self.insist("sight", lambda: sight(self.session), dict)
            # Two machines for the copies, one to drain, and one that a fault may take meanwhile.
            if seen["whole"] and seen["able"] >= 4:
                self.drain(self.rng.choice(seen["holders"]))
                self.due = time.monotonic() + self.every * self.rng.uniform(0.5, 1.5)

    def drain(self, machine: str) -> None:
        def order(**how: float) -> bool:
            return sw.drain(self.job.addresses, machine, credentials=self.credentials, **how)

        def show(emptied: bool) -> dict:
            return {"emptied": emptied and machine not in sight(self.session)["holders"]}

        self.call("drain", lambda: order(wait=MENDING_SECONDS), show, machine=machine)
        self.insist("undrain", lambda: order(undo=True))
