"""Adding nodes, and deciding which graph they go into.

There is no default graph. An operation goes into the graph of its inputs. One that has no such input, like
`sw.zeros(3)` or `sw.replica_index()`, is a *draft*: it waits in a scratch graph of its own, and is copied
into each real graph that it later meets.
"""

from __future__ import annotations

import json
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np

from stepwise import _core
from stepwise._graph.origin import graph_error, user_line

if TYPE_CHECKING:
    from stepwise._graph.graph import Graph
    from stepwise._graph.tensor import Tensor

Value = tuple[int, int]
"""A node and one of its outputs."""
Operation = Any
"""The JSON of a native operation, an array for a constant, or a native branch or loop."""
Described = tuple[int, int | None, list[tuple[str, tuple[int | None, ...]]]]
"""A node, its replicas, and the dtype and shape of each output."""

encode = json.JSONEncoder(separators=(",", ":")).encode

PARAMETER = "\0parameter"
"""How the name begins of an input that stands for a loop's argument while the loop is traced."""
watchers: ContextVar[tuple[dict[Nodes, int], ...]] = ContextVar("watchers", default=())
"""For each branch that is being traced, its first node in each graph. It cannot know which it is in."""


def native_type(dtype: np.dtype, shape: Sequence[int | None]) -> dict[str, Any]:
    """A tensor's type, ready for `encode`."""
    return {"dtype": dtype.name, "dims": ["Unknown" if n is None else {"Known": n} for n in shape]}


@contextmanager
def setting(variable: ContextVar, value: Any) -> Iterator[None]:
    """Gives a context variable a value for the length of a block."""
    token = variable.set(value)
    try:
        yield
    finally:
        variable.reset(token)


class Scope(NamedTuple):
    """What the enclosing `after` and `place` blocks ask of a new node."""

    after: tuple[int, ...] = ()
    tasks: tuple[str, ...] = ()
    kind: str | None = None
    near: int | None = None


class Nodes:
    """The nodes of one graph, or of one draft if `graph` is None."""

    def __init__(self, graph: Graph | None) -> None:
        self.graph = graph
        self.native = _core.Graph()
        self.scope: Scope | None = None
        self._draft: list[tuple[Operation, list[Value], str]] = []
        # What the nodes of each draft became here.
        self._absorbed: dict[Nodes, list[int]] = {}
        # Drafts that meet become one, so that a real graph never gets two copies of a node.
        self.moved: tuple[Nodes, int] | None = None

    def add(self, op: Operation, inputs: list[Value], origin: str | None = None) -> Described:
        """Appends a node in the current scope."""
        origin = origin or user_line()
        described = self.native.add(op, inputs, self.scope, origin)
        for starts in watchers.get():
            starts.setdefault(self, described[0])
        if self.graph is None:
            self._draft.append((op.copy() if isinstance(op, np.ndarray) else op, inputs, origin))
        return described

    @contextmanager
    def scoped(self, **changes: Any) -> Iterator[None]:
        """Changes some fields of the scope for the length of a block."""
        outer = self.scope
        self.scope = (outer or Scope())._replace(**changes)
        try:
            yield
        finally:
            self.scope = outer

    def value(self, tensor: Tensor) -> Value:
        """The tensor's place among these nodes. A draft is brought in first."""
        source = tensor._settle()
        if source is self:
            return tensor._node, tensor._output
        if source.graph is not None:
            raise graph_error("graph", f"{tensor!r} belongs to another graph")
        copies = self._absorbed.setdefault(source, [])
        end = tensor._node + 1 if self.graph is not None else len(source._draft)
        for op, inputs, origin in source._draft[len(copies) : end]:
            copies.append(self.add(op, [(copies[node], output) for node, output in inputs], origin)[0])
        if self.graph is None:
            source.moved = (self, self._absorbed.pop(source)[0])
        return copies[tensor._node], tensor._output


ambient: ContextVar[Nodes | None] = ContextVar("ambient", default=None)
"""The graph of the innermost `place` or `after` block, which must apply to would-be drafts too."""


def host(operands: Sequence[Any]) -> Nodes:
    """Where an operation on these belongs. Those that are not tensors have no say."""
    largest = None
    for operand in operands:
        if hasattr(operand, "_settle"):
            nodes = operand._settle()
            if nodes.graph is not None:
                return nodes
            if largest is None or len(nodes._draft) > len(largest._draft):
                largest = nodes
    return ambient.get() or largest or Nodes(None)
