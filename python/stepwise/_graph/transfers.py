"""Rounds what replicas exchange with variables to 16 bits, as part of the graph."""

from __future__ import annotations

from contextvars import ContextVar
from dataclasses import dataclass, field

from stepwise._graph.nodes import Described, Nodes, Value, encode

_ROUND, _WIDEN = encode({"Pure": {"cast": {"dtype": "bfloat16"}}}), encode({"Pure": {"widen": {}}})


@dataclass
class HalfTransfers:
    """One call of a function that is replicated with a `transfer_dtype` of bfloat16."""

    replicas: int
    _weights: dict[tuple[Nodes, Value], Described] = field(default_factory=dict)

    def weight(self, nodes: Nodes, read: Value) -> Described:
        """A variable as each replica receives it. Its uses share this, so its gradient is rounded once."""
        if (nodes, read) not in self._weights:
            index, _, _ = nodes.add_outside(encode({"ReplicaIndex": {"replicas": self.replicas}}), [])
            rounded, _, _ = nodes.add_outside(_ROUND, [read])
            self._weights[nodes, read] = nodes.add_outside(_WIDEN, [(rounded, 0), (index, 0)])
        return self._weights[nodes, read]


def rounded_both_ways(nodes: Nodes, value: Value) -> Described:
    """A float32 value with the digits of bfloat16, whose gradient is rounded likewise."""
    rounded, _, _ = nodes.add(_ROUND, [value])
    return nodes.add(_WIDEN, [(rounded, 0)])


current: ContextVar[HalfTransfers | None] = ContextVar("transfers", default=None)
