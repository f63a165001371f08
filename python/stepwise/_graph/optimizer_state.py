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


class _Change(NamedTuple):
    writer: Hashable
    node: int
    assigns: bool
    condition: Tensor | None
    origin: str


class StateWriters:
    """What a graph's optimizers change. Each starts from the state before the step, so the last would win."""

    def __init__(self, nodes: Nodes) -> None:
        self._nodes = nodes
        self._changes: dict[str, list[_Change]] = defaultdict(list)

    def note(self, writer: Hashable, updates: Iterable[Any]) -> None:
        """Records the updates that `writer` has just made."""
        for update in updates:
            for node, (name, assigns) in update._changes.items() if isinstance(update, Update) else ():
                self._changes[name].append(
                    _Change(writer, node, assigns, conditions.current.get(), user_line())
                )

    def __contains__(self, name: str) -> bool:
        return name in self._changes

    def checks(self, fed: list[Value], roots: list[int]) -> list[int]:
        """Refuses a step in which one writer would undo another. If conditions decide, it gives checks."""
        shared = [(name, it) for name, made in self._changes.items() if _may_clash(made) for it in made]
        if not shared:
            return []
        uses = self._nodes.native.uses(fed, roots, [(it.node, it.node + 1) for _, it in shared])
        used: dict[str, list[_Change]] = defaultdict(list)
        for (name, change), is_used in zip(shared, uses, strict=True):
            if is_used:
                used[name].append(change)
        # One check serves all the state that the same writers share.
        rivals = {
            (last.writer, *(it.writer for it in undone)): (name, last, undone)
            for name, made in used.items()
            for last in made
            if last.assigns and (undone := [it for it in made if _undoes(last, it)])
        }
        with self._nodes.scoped(**Scope()._asdict()):
            checks = [contextvars.Context().run(_undoes_none, *rival) for rival in rivals.values()]
            return [self._nodes.value(check)[0] for check in checks]


def _may_clash(changes: list[_Change]) -> bool:
    return len(changes) > 1 and any(it.assigns for it in changes)


def _undoes(assignment: _Change, other: _Change) -> bool:
    return other.node < assignment.node and other.writer != assignment.writer


def _undoes_none(name: str, last: _Change, undone: list[_Change]) -> Tensor:
    certain = [it for it in undone if it.condition is None]
    first = (certain or undone)[0]
    message = (
        f"the optimizers at {first.origin} and {last.origin} both {'assign' if first.assigns else 'change'} "
        f"{name!r:.200} in one step, so one would overwrite the other. Add the losses and minimize once, or "
        "take turns"
    )
    if certain and last.condition is None:
        raise graph_error("compile", message)
    clashes = True if certain else sw.stack([it.condition for it in undone]).any()
    return sw.check(~sw.logical_and(clashes, True if last.condition is None else last.condition), message)
