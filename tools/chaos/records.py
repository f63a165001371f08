"""The folder through which the load, the faults and the checker talk.

    faults.jsonl                    what was done to the cluster, if it was done from here
    stop                            once this exists, the clients finish their work and end
    WORKSPACE/shape.json
    WORKSPACE/CLIENT.INCARNATION.jsonl     one process, and so one session, of one client

Each line is an event. A call is written down before it is made, and its outcome when it comes, so a client
that is killed leaves a true account. Times are monotonic, and are compared only within a workspace, whose
clients share a machine.
"""

from __future__ import annotations

import dataclasses
import itertools
import json
import os
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar

import stepwise as sw
from chaos.workload import Shape, digest

T = TypeVar("T")
Event = dict[str, Any]
FAULTS = "faults.jsonl"
STOP = "stop"
SHAPE = "shape.json"
AUDITOR = "auditor"
NOT_APPLIED = ("StepFailed", "Unavailable", "Overloaded", "StepsLost", "KeyConflict", "PlacementError")


class Recorder:
    """Appends events to one file. Any thread may use it."""

    def __init__(self, path: Path) -> None:
        self._file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
        self._calls = itertools.count()

    def write(self, event: str, **fields: Any) -> None:
        line = json.dumps({"event": event, "at": time.monotonic(), **fields})
        os.write(self._file, f"{line}\n".encode())

    def call(self, what: str, act: Callable[[], T], describe: Callable[[T], Event], **fields: Any) -> T:
        """Makes a blocking call, and writes it down."""
        call = self.begin(what, **fields)
        try:
            value = act()
        except sw.Error as error:
            self.fail(call, error)
            raise
        self.succeed(call, **describe(value))
        return value

    def begin(self, what: str, **fields: Any) -> int:
        self.write("call", id=(call := next(self._calls)), what=what, **fields)
        return call

    def succeed(self, call: int, **fields: Any) -> None:
        self.write("outcome", id=call, **fields)

    def fail(self, call: int, error: BaseException) -> None:
        fields: Event = {"error": type(error).__name__, "message": str(error)}
        if isinstance(error, sw.StepsLost):
            fields["losses"] = [dataclasses.asdict(loss) for loss in error.losses]
        elif isinstance(error, sw.ResultExpired):
            fields["step"] = error.step
        self.write("outcome", id=call, **fields)


@dataclass(eq=False)
class Call:
    """One call, with its outcome if its client lived to see one."""

    client: str
    incarnation: int
    id: int
    what: str
    start: float
    generation: int = 0
    """The last loss that its run had been told of and had acknowledged."""
    key: str | None = None
    variable: str | None = None
    end: float | None = None
    given_up: float | None = None
    """When its client crashed or was killed, if that came first."""
    error: str | None = None
    message: str = ""
    step: int | None = None
    """As what a step committed, or the last step in a checkpoint that was saved or is to be restored."""
    digest: str | None = None
    losses: list[Event] = field(default_factory=list)
    history: list[tuple[int, str]] | None = None

    @property
    def succeeded(self) -> bool:
        return self.end is not None and self.error in (None, "ResultExpired")

    @property
    def refused(self) -> bool:
        """Whether it was told that it was not applied."""
        return self.error in NOT_APPLIED

    def __str__(self) -> str:
        subject = self.key or self.variable
        caller = f"{self.client}.{self.incarnation}"
        return f"{caller}'s call {self.id} ({self.what}{f' {subject}' if subject else ''})"


def describe_array(values: Any) -> Event:
    return {"digest": digest([values])}


def read_events(path: Path) -> list[Event]:
    """A last line that was cut short is left out."""
    return [json.loads(line) for line in path.read_bytes().split(b"\n")[:-1]]


def incarnations(workspace: Path, client: str = "*") -> list[Path]:
    """The files of one client or of all, each client's in order."""
    return sorted(workspace.glob(f"{client}.*.jsonl"))


def next_incarnation(workspace: Path, client: str) -> Path:
    return workspace / f"{client}.{len(incarnations(workspace, client)):04}.jsonl"


def note_killed(workspace: Path, client: str) -> None:
    """Writes down, for a client that has just been killed from outside, that its calls wait no longer."""
    for incarnation in incarnations(workspace, client)[-1:]:
        events = read_events(incarnation)
        if events and events[-1]["event"] not in ("crash", "finished"):
            os.truncate(incarnation, incarnation.read_bytes().rfind(b"\n") + 1)
            Recorder(incarnation).write("killed")


def read_calls(incarnation: Path) -> list[Call]:
    """One session's calls, in the order made."""
    client, number = incarnation.stem.split(".")
    calls: dict[int, Call] = {}
    for fields in read_events(incarnation):
        event, at = fields.pop("event"), fields.pop("at")
        if event == "call":
            calls[fields["id"]] = Call(client, int(number), start=at, **fields)
        elif event == "outcome":
            vars(calls[fields["id"]]).update(fields, end=at)
        elif event in ("crash", "killed"):
            for call in calls.values():
                call.given_up = at
    return list(calls.values())


def workspaces(folder: Path) -> list[Path]:
    return sorted(path.parent for path in folder.glob(f"*/{SHAPE}"))


def write_shape(workspace: Path, shape: Shape) -> None:
    (workspace / SHAPE).write_text(json.dumps(dataclasses.asdict(shape)))


def read_shape(workspace: Path) -> Shape:
    return Shape(**json.loads((workspace / SHAPE).read_text()))
