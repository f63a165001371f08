"""Keeping two optimizers in one step from overwriting each other's state."""

from __future__ import annotations

import contextvars
from collections import defaultdict
from collections.abc import Hashable, Iterable
from typing import Any, NamedTuple

import stepwise as sw
from stepwise._graph import conditions
from stepwise._graph.nodes import Nodes, Scope, Value
from stepwise._graph.origin import graph_error, user_line
from stepwise._graph.tensor import Tensor
from stepwise._graph.update import Update


class _Assignment(NamedTuple):
    writer: Hashable
    node: int
    condition: Tensor | None
    origin: str


class StateWriters:
    """What a graph's optimizers assign. Each starts from the state before the step, so the last would win."""

    def __init__(self, nodes: Nodes) -> None:
        self._nodes = nodes
        self._assignments: dict[str, list[_Assignment]] = defaultdict(list)

    def note(self, writer: Hashable, updates: Iterable[Any]) -> None:
        """Records the assignments among updates that `writer` has just made."""
        for update in updates:
            for node, name in update._assigned.items() if isinstance(update, Update) else ():
                self._assignments[name].append(
                    _Assignment(writer, node, conditions.current.get(), user_line())
                )

    def checks(self, fed: list[Value], roots: list[int]) -> list[int]:
        """Refuses a step with two writers of one state. If that depends on conditions, it gives checks."""
        shared = [(name, it) for name, made in self._assignments.items() if len(made) > 1 for it in made]
        if not shared:
            return []
        uses = self._nodes.native.uses(fed, roots, [(it.node, it.node + 1) for _, it in shared])
        writers: dict[str, dict[Hashable, _Assignment]] = defaultdict(dict)
        for (name, assignment), is_used in zip(shared, uses, strict=True):
            if is_used:
                writers[name][assignment.writer] = assignment
        # One check serves all the state that the same writers share.
        rivals = {tuple(made): (name, list(made.values())) for name, made in writers.items() if len(made) > 1}
        with self._nodes.scoped(**Scope()._asdict()):
            checks = [contextvars.Context().run(_at_most_one, *rival) for rival in rivals.values()]
            return [self._nodes.value(check)[0] for check in checks]


def _at_most_one(name: str, assignments: list[_Assignment]) -> Tensor:
    message = (
        f"the optimizers at {assignments[0].origin} and {assignments[1].origin} both assign {name!r:.200} "
        "in one step, so one would overwrite the other. Add the losses and minimize once, or take turns"
    )
    held = [it.condition for it in assignments if it.condition is not None]
    always = len(assignments) - len(held)
    if always > 1:
        raise graph_error("compile", message)
    return sw.check(sw.stack(held).sum() + always <= 1, message)
