"""Updates: changes to variables, which happen only in a step that asks for them."""

from __future__ import annotations

from collections.abc import Iterable, Mapping
from typing import Any

from stepwise._graph import conditions
from stepwise._graph.nodes import Nodes, host
from stepwise._graph.origin import graph_error
from stepwise._graph.tensor import Tensor


class Update:
    """One or more changes to variables. Pass it to `session.compile(updates=...)`.

    Every read in a step sees the value from before the step. Updates to one variable apply in the order that
    they were made, whatever the order that they are listed in, and one that is listed twice applies once.
    """

    def __init__(self, nodes: Nodes, members: Iterable[int], description: str) -> None:
        self._nodes, self._members, self._description = nodes, tuple(members), description
        # The conditions that every one of its changes was made under.
        self._conditions = conditions.enclosing.get()
        # By node, the name of the variable that each change is to, and whether it is an assignment.
        self._changes: dict[int, tuple[str, bool]] = {}

    def _settle(self) -> Nodes:
        return self._nodes

    def __repr__(self) -> str:
        return f"Update({self._description})"


def group(*updates: Any) -> Update:
    """One update that stands for all of these, which may be nested in lists."""
    effects = flatten_effects(updates, "group")
    nodes = host(effects)
    if nodes.graph is None:
        raise graph_error("group", "it needs at least one update")
    members = [node for effect in effects for node in effect_nodes(nodes, effect)]
    require_conditions(effects, "group")
    grouped = Update(nodes, members, f"group of {len(members)}")
    if parts := [effect for effect in effects if isinstance(effect, Update)]:
        grouped._conditions = frozenset.intersection(*(part._conditions for part in parts))
        grouped._changes = {node: change for part in parts for node, change in part._changes.items()}
    return grouped


def require_conditions(effects: Iterable[Any], operation: str) -> None:
    """Refuses the updates among these that would apply although the enclosing conditions are false."""
    for effect in effects:
        if isinstance(effect, Update) and not conditions.enclosing.get() <= effect._conditions:
            raise graph_error(
                operation,
                f"{effect!r} was made outside this branch or sw.when block, so it would apply whatever the "
                "condition is. Make it inside, as in `sw.cond(c, lambda: v.add(1), lambda: None)`",
            )


def flatten_effects(effects: Any, operation: str) -> list[Update | Tensor]:
    """The updates and tensors in any nesting of containers."""
    if isinstance(effects, Update | Tensor):
        return [effects]
    if effects is None:
        return []
    if isinstance(effects, str | bytes) or not isinstance(effects, Iterable):
        raise graph_error(operation, f"{effects!r:.80} is neither an update nor a tensor")
    members = effects.values() if isinstance(effects, Mapping) else effects
    return [effect for member in members for effect in flatten_effects(member, operation)]


def effect_nodes(nodes: Nodes, effect: Update | Tensor) -> tuple[int, ...]:
    """The nodes that have to run for an update or a tensor."""
    if isinstance(effect, Tensor):
        return (nodes.value(effect)[0],)
    if effect._nodes is not nodes:
        raise graph_error("graph", f"{effect!r} belongs to another graph")
    return effect._members
