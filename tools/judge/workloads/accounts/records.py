"""The workload's folder.

stop                                   once this exists, the clients finish their work and end
WORKSPACE/shape.jsonl
WORKSPACE/CLIENT.INCARNATION.jsonl     one process, and so one session, of one client
"""

from __future__ import annotations

import dataclasses
import os
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar

from judge.record import Recorder, read
from judge.workloads.job import digest

from .workload import Shape

T = TypeVar("T")
Event = dict[str, Any]
STOP = "stop"
SHAPE = "shape.jsonl"
ENDINGS = ("crash", "killed", "finished")
AUDITOR = "auditor"
NOT_APPLIED = ("StepFailed", "Unavailable", "Overloaded", "StepsLost", "KeyConflict", "PlacementError")


def recorded(
    recorder: Recorder, what: str, act: Callable[[], T], describe: Callable[[T], Event], **fields: Any
) -> T:
    """Makes a blocking call, and writes it down."""
    with recorder.call(what, **fields) as entry:
        entry |= describe(value := act())
    return value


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
    return {"digest": digest(values)}


def incarnations(workspace: Path, client: str = "*") -> list[Path]:
    """The files of one client or of all, each client's in order."""
    return sorted(workspace.glob(f"{client}.*.jsonl"))


def next_incarnation(workspace: Path, client: str) -> Path:
    return workspace / f"{client}.{len(incarnations(workspace, client)):04}.jsonl"


def note_killed(workspace: Path, client: str) -> None:
    """Writes down, for a client that has just been killed from outside, that its calls wait no longer."""
    for incarnation in incarnations(workspace, client)[-1:]:
        if not any(entry["op"] in ENDINGS for entry in read(incarnation)):
            os.truncate(incarnation, incarnation.read_bytes().rfind(b"\n") + 1)
            Recorder(incarnation).note("killed", id=0)


def calls_of(entries: list[Event]) -> list[Call]:
    """One session's calls, in the order made."""
    given_up = next((it["end"] for it in entries if it["op"] in ("crash", "killed")), None)
    names, calls = {field.name for field in dataclasses.fields(Call)} - {"client"}, []
    for entry in (it for it in entries if it["op"] not in ENDINGS):
        client, number = entry["client"].rpartition("/")[2].split(".")
        error = None if entry.get("outcome") == "ok" else entry.get("outcome")
        fields = {name: entry[name] for name in names & entry.keys()}
        calls.append(Call(client, int(number), what=entry["op"], error=error, given_up=given_up, **fields))
    return calls


def read_calls(incarnation: Path) -> list[Call]:
    return calls_of(read(incarnation, incarnation.stem))


def write_shape(workspace: Path, shape: Shape) -> None:
    Recorder(workspace / SHAPE).note("shape", shape=dataclasses.asdict(shape))


def read_shape(workspace: Path) -> Shape:
    return Shape(**read(workspace / SHAPE)[0]["shape"])
