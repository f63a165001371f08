"""What one workspace's clients were told."""

from __future__ import annotations

import math
from collections import defaultdict
from typing import NamedTuple

import stepwise as sw
from judge.checks.causes import Restore, Rollback, asked_for
from judge.checks.fault_log import FaultLog

from . import records
from .records import Call, Event
from .workload import Shape


class Violation(NamedTuple):
    rule: str
    message: str


class Evidence:
    def __init__(self, entries: list[Event], faults: FaultLog, masters: int) -> None:
        self.faults, self.causes, self.masters = faults, faults.causes, masters
        (self.shape,) = (Shape(**it["shape"]) for it in entries if it["op"] == "shape")
        incarnations = defaultdict(list)
        for entry in (it for it in entries if it["op"] != "shape"):
            incarnations[entry["client"].rpartition("/")[2]].append(entry)
        self.sessions = [records.calls_of(own) for own in incarnations.values()]
        self.calls = [call for session in self.sessions for call in session]
        self.violations: list[Violation] = []
        self.audit = next((call for call in self.calls if call.history is not None), None)
        last_incarnations = {name.split(".")[0]: own for name, own in incarnations.items()}
        self.unfinished = [
            client
            for client, own in last_incarnations.items()
            if client != records.AUDITOR and own[-1]["op"] != "finished"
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
            if loss.generation not in self._losses:
                self._losses[loss.generation] = loss
                for step, key in zip(loss.steps, loss.keys, strict=True):
                    self._name(step, key)

    def _name(self, step: int, key: str) -> None:
        if self.keys.setdefault(step, key) != key:
            self.violations.append(Violation("numbers", f"step {step} is both {self.keys[step]} and {key}"))
