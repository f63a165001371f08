"""Replays every step that committed, lost ones too, and every rollback, through `sw.serial()`.

Step numbers only grow, so they give the order. A rollback comes straight after the last step that it undid.
"""

from __future__ import annotations

from collections import defaultdict, deque
from typing import NamedTuple

import numpy as np

import stepwise as sw
from judge.checks.course import Commit
from judge.workloads.job import digest

from .evidence import Evidence, Violation
from .records import Call
from .workload import READABLE, Steps, split_key


class Moment(NamedTuple):
    """A state of the workspace, after a step or a rollback."""

    position: int
    """Its place in the timeline."""
    generation: int
    """The last rollback before it that clients had to be told of."""


class Reference:
    """The serial session, with a way back to any state."""

    def __init__(self, evidence: Evidence) -> None:
        self._session = sw.serial()
        self._workload = Steps(self._session, evidence.shape)
        graph = self._workload.graph
        variables = graph.variables.values()
        self.names = [variable.name for variable in variables]
        loads = [it.assign(graph.input(f"old {it.name}", it.shape, it.dtype)) for it in variables]
        self._load = self._session.compile(updates=loads)

    def run(self, key: str) -> str:
        step, feeds = self._workload.request(key)
        return digest(*step.run(feeds).values())

    def read(self, names: list[str] | tuple[str, ...]) -> dict[str, np.ndarray]:
        return {name: self._session.read(name) for name in names}

    def load(self, state: dict[str, np.ndarray]) -> None:
        self._load.run({f"old {name}": values for name, values in state.items()})


class Timeline:
    """Every state that the workspace has been in."""

    def __init__(self, evidence: Evidence) -> None:
        self.violations: list[Violation] = []
        self.commits: dict[int, Commit] = {}
        self.fetches: list[tuple[Call, bool]] = []
        """Whether each call fetched the bits that its step does serially."""
        self.after_step: dict[int, list[Moment]] = defaultdict(list)
        """When each step was the last that stood: first when it committed, then after any rollback to it."""
        self.holding: dict[tuple[str, str], list[Moment]] = defaultdict(list)
        """When a variable had these bits."""
        self.undone_by: dict[int, sw.Loss] = {}
        self.unreplayable = 0
        """Lost steps that followed one which nobody saw, and whose record went with the masters' log."""
        self._evidence, self._reference = evidence, Reference(evidence)
        self._losses = deque((loss, self._last_undone(loss)) for loss in evidence.losses)
        self._wanted = {loss.restored_step for loss in evidence.losses}
        self._states: dict[int, dict[str, np.ndarray]] = {}
        self._standing: list[int] = []
        self._indices: dict[str, list[int]] = defaultdict(list)
        self._now, self._blind = Moment(0, 0), False
        self._replay()

    def _replay(self) -> None:
        self._note(0)
        previous = 0
        for step in sorted(self._evidence.keys):
            self._roll_back_through(previous)
            self._blind |= step != previous + 1 and self._may_follow_unknown_step(step)
            self._commit(step, self._evidence.keys[step])
            previous = step
        self._roll_back_through(previous)
        self._note_values(set(self._reference.names) - set(READABLE))
        audit = self._evidence.audit
        if audit and (listed := [step for step, _ in audit.history]) != self._standing:
            odd = sorted(set(listed) ^ set(self._standing))[:10]
            self._violate("losses", f"steps {odd} are neither in the history nor reported lost, or are both")

    def _last_undone(self, loss: sw.Loss) -> int:
        """A report that is not exact leaves it to the clients to know what they saw before it."""
        seen = () if loss.exact else self._evidence.results.items()
        before = (step for step, calls in seen if min(call.generation for call in calls) < loss.generation)
        return max((*loss.steps, *before), default=0)

    def _may_follow_unknown_step(self, step: int) -> bool:
        return any(not loss.exact and loss.restored_step < step <= last for loss, last in self._losses)

    def _commit(self, step: int, key: str) -> None:
        parent = self.commits[self._standing[-1]] if self._standing else None
        self.commits[step] = Commit(step, key, parent, stands=True)
        if key not in self._evidence.attempts:
            return
        client, index = split_key(key)
        if self._indices[client] and self._indices[client][-1] > index:
            self._violate(
                "order", f"{key} committed as step {step}, after {client}/{self._indices[client][-1]}"
            )
        self._standing.append(step)
        self._indices[client].append(index)
        try:
            expected = self._reference.run(key)
        except sw.StepFailed as error:
            expected = None
            self._violate("atomic", f"step {step} ({key}) committed, but run serially it fails: {error}")
        self.unreplayable += self._blind
        for call in () if self._blind else self._evidence.results.get(step, ()):
            self.fetches.append((call, call.digest in (None, expected)))
        self._note(step)

    def _roll_back_through(self, step: int) -> None:
        while self._losses and self._losses[0][1] <= step:
            self._roll_back(self._losses.popleft()[0])

    def _roll_back(self, loss: sw.Loss) -> None:
        if loss.exact and not loss.steps:
            return
        undone = []
        while self._standing and self._standing[-1] > loss.restored_step:
            undone.append(step := self._standing.pop())
            self.commits[step].stands = False
            self._indices[split_key(self._evidence.keys[step])[0]].pop()
            self.undone_by[step] = loss
        if undone[::-1] != loss.steps if loss.exact else not set(loss.steps) <= set(undone):
            odd = sorted(set(undone) ^ set(loss.steps))[:10]
            self._violate("losses", f"{loss} is wrong about steps {odd}")
        if loss.restored_step != (self._standing[-1] if self._standing else 0):
            return self._violate("losses", f"{loss} went back to a step that did not stand")
        self._reference.load(self._states[loss.restored_step])
        self._now, self._blind = self._now._replace(generation=loss.generation), False
        self._note(loss.restored_step)

    def _note(self, step: int) -> None:
        self._now = self._now._replace(position=self._now.position + 1)
        self.after_step[step].append(self._now)
        self._note_values(READABLE)
        if step in self._wanted:
            self._states[step] = self._reference.read(self._reference.names)

    def _note_values(self, names: set[str] | tuple[str, ...]) -> None:
        for name, values in self._reference.read(tuple(names)).items():
            self.holding[name, digest(values)].append(self._now)

    def _violate(self, rule: str, message: str) -> None:
        self.violations.append(Violation(rule, message))
