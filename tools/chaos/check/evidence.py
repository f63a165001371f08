"""What one workspace's clients were told, and whether they were all told the same."""

from __future__ import annotations

import math
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

import stepwise as sw
from chaos import records
from chaos.records import Call, Event
from harness.causes import Causes, Harm, Restore, Rollback, asked_for


class Violation(NamedTuple):
    rule: str
    message: str


class Evidence:
    """`events` is the journal of faults, or None if they came from outside."""

    def __init__(self, workspace: Path, events: list[Event] | None) -> None:
        self.shape, self.events = records.read_shape(workspace), events
        incarnations = records.incarnations(workspace)
        self.sessions = [records.read_calls(incarnation) for incarnation in incarnations]
        self.calls = [call for session in self.sessions for call in session]
        self.violations: list[Violation] = []
        self.audit = next((call for call in self.calls if call.history is not None), None)
        last_incarnations = {incarnation.name.split(".")[0]: incarnation for incarnation in incarnations}
        self.unfinished = [
            client
            for client, incarnation in last_incarnations.items()
            if client != records.AUDITOR
            and not incarnation.read_bytes().rstrip().rpartition(b"\n")[2].count(b"finished")
        ]
        self._end = max((call.end or call.start for call in self.calls), default=0)
        self.attempts: dict[str, list[Call]] = defaultdict(list)
        """Every call under each key."""
        self.keys: dict[int, str] = {}
        """The key of every step that anyone says committed."""
        self.results: dict[int, list[Call]] = defaultdict(list)
        """The calls that were answered with each step."""
        self.told: dict[int, float] = {}
        """When a client first heard of each generation's loss."""
        self._losses: dict[int, sw.Loss] = {}
        for call in self.calls:
            self._take(call)
        self.losses = [self._losses[generation] for generation in sorted(self._losses)]
        self.causes = _causes(events or [])
        self.deliberate = asked_for(
            [Rollback(it.generation, it.restored_step, self.told[it.generation]) for it in self.losses],
            # One that was refused has changed nothing, and so excuses nothing.
            [
                Restore(it.step, it.start, it.generation)
                for it in self.calls
                if it.what == "restore" and it.error in (None, "OutcomeUnknown")
            ],
        )
        """The generations that restores began."""

    def wait(self, call: Call) -> float:
        return (call.end or call.given_up or self._end) - call.start

    def _take(self, call: Call) -> None:
        if call.key is not None:
            self.attempts[call.key].append(call)
            if call.succeeded:
                self.results[call.step].append(call)
                self._name(call.step, call.key)
        for step, key in call.history or ():
            self._name(step, key)
        for loss in (sw.Loss(**fields) for fields in call.losses):
            self.told[loss.generation] = min(self.told.get(loss.generation, math.inf), call.end or call.start)
            if (first := self._losses.get(loss.generation)) is None:
                self._losses[loss.generation] = loss
                for step, key in zip(loss.steps, loss.keys, strict=True):
                    self._name(step, key)
            elif not _agree(first, loss):
                self.violations.append(
                    Violation("losses", f"{call} was told of {loss}, and another of {first}")
                )

    def _name(self, step: int, key: str) -> None:
        if self.keys.setdefault(step, key) != key:
            self.violations.append(Violation("numbers", f"step {step} is both {self.keys[step]} and {key}"))


def _causes(events: list[Event]) -> Causes | None:
    start = next((event for event in events if event["event"] == "start"), None)
    healed = {event["struck_at"]: event["at"] for event in events if event["event"] == "healed"}
    harms = []
    for fault in (event for event in events if event.get("harm")):
        harm = Harm(fault["harm"], fault["targets"], fault["at"], healed.get(fault["at"], math.inf))
        harm.spares_shards = not fault["may_lose_steps"] and not harm.struck_a_master
        harms.append(harm)
    return start and Causes(harms, start["shard_grace"])


def _agree(first: sw.Loss, second: sw.Loss) -> bool:
    both_exact = first.exact and second.exact
    return first.restored_step == second.restored_step and (not both_exact or first.steps == second.steps)
