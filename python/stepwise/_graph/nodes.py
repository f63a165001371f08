"""Adding nodes, and deciding which graph they go into.

There is no default graph. An operation goes into the graph of its inputs. One that has no such input, like
`sw.zeros(3)` or `sw.replica_index()`, is a *draft*: it waits in a scratch graph of its own, and is copied
once into each real graph that it later meets. The copy is as if it had been made there, outside every block.
"""

from __future__ import annotations

import itertools
import json
import threading
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np

from stepwise import _core
from stepwise._graph.lock import building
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
watchers: ContextVar[tuple[Watcher, ...]] = ContextVar("watchers", default=())
"""One for each `cond` whose branches are being traced."""

_serials = itertools.count()


@dataclass(eq=False)
class Watcher:
    """Where the branches of one `cond` began. They cannot know yet which graph they are in."""

    first_nodes: dict[Nodes, int] = field(default_factory=dict)
    serial: int = field(default_factory=lambda: next(_serials))
    """The nodes of drafts with lower serial numbers were made before the branches."""


@dataclass(eq=False, repr=False)
class _DraftNode:
    """A node of a draft. It stays the same object when drafts merge, so graphs know their copies by it."""

    op: Operation
    inputs: list[tuple[_DraftNode, int]]
    origin: str
    serial: int = field(default_factory=lambda: next(_serials))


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


class Outlined(NamedTuple):
    """A branch or a loop, whose bodies hold copies of the nodes that were traced for them."""

    node: int
    branch: tuple[int, int, list[int]] | None
    parameters: list[int]
    results: list[int]


class Nodes:
    """The nodes of one graph, or of one draft if `graph` is None."""

    def __init__(self, graph: Graph | None) -> None:
        self.graph = graph
        self.native = _core.Graph()
        self._thread = threading.local()
        # The nodes here that began in a draft, both ways round. In a draft, that is all of them.
        self._draft: dict[int, _DraftNode] = {}
        self._copies: dict[_DraftNode, int] = {}
        self.outlined: list[Outlined] = []
        # The ids of the sparse gradients that `sw.grad` has given, which need no merging.
        self.distinct_ids: set[Value] = set()
        self._outside: set[int] = set()
        # Drafts that meet become one.
        self.moved: tuple[Nodes, int] | None = None

    @property
    def scope(self) -> Scope | None:
        """That of the blocks which this thread is in."""
        return getattr(self._thread, "scope", None)

    def add(self, op: Operation, inputs: list[Value], origin: str | None = None) -> Described:
        """Appends a node in the current scope."""
        origin = origin or user_line()
        if self.graph is not None:
            return self._append(op, inputs, self.scope, origin)
        sources = [(self._draft[node], output) for node, output in inputs]
        return self._copy(_DraftNode(op.copy() if isinstance(op, np.ndarray) else op, sources, origin))

    def add_outside(self, op: Operation, inputs: list[Value]) -> Described:
        """Appends a node to a graph as if no block or branch were open."""
        described = self._append(op, inputs, None, user_line())
        self._outside.add(described[0])
        return described

    def _append(self, op: Operation, inputs: list[Value], scope: Scope | None, origin: str) -> Described:
        with building:
            described = self.native.add(op, inputs, scope, origin)
        for watcher in watchers.get():
            watcher.first_nodes.setdefault(self, described[0])
        return described

    def _copy(self, drafted: _DraftNode) -> Described:
        """Every later use shares the copy, so the blocks around the first use do not apply to it."""
        inputs = [(self._copies[source], output) for source, output in drafted.inputs]
        described = self._append(drafted.op, inputs, None, drafted.origin)
        self._draft[described[0]], self._copies[drafted] = drafted, described[0]
        return described

    def traced_since(self, watcher: Watcher, results: Iterable[Tensor]) -> tuple[int, int, list[int]]:
        """The ends of the range of some branches' nodes, and the older drafts that only came in meanwhile."""
        first = 0 if self.graph is None else watcher.first_nodes.get(self, len(self.native))
        for result in results:
            self.value(
                result
            )  # A draft that was made in a branch is part of it, though it comes in only now.
        end = len(self.native)
        drafts = (node for node in range(first, end) if node in self._draft)
        older = [node for node in drafts if self._draft[node].serial < watcher.serial]
        return first, end, older + [node for node in range(first, end) if node in self._outside]

    def refuse_if_outlined(self, tensor: Tensor, roots: list[int], operation: str) -> None:
        """Refuses a tensor that `roots` use by a body's copy of it, which no gradient or feed reaches."""

        def need(nodes: list[int], sources: list[int]) -> bool:
            return any(self.native.uses([], nodes, [(source, source + 1) for source in sources]))

        if self.graph is None or not self.outlined:
            return
        if any(tensor is it for named in (self.graph.inputs, self.graph.variables) for it in named.values()):
            return
        node = self.value(tensor)[0]
        for it in self.outlined:
            if it.branch is None:
                is_inside = need([node], it.parameters)
            else:
                is_inside = it.branch[0] <= node < it.branch[1] and node not in it.branch[2]
            if is_inside and need(it.results, [node]) and need(roots, [it.node]):
                raise graph_error(operation, f"{tensor!r} is inside a branch or a loop: make it outside")

    @contextmanager
    def scoped(self, **changes: Any) -> Iterator[None]:
        """Changes some fields of the scope for the length of a block."""
        outer = self.scope
        self._thread.scope = (outer or Scope())._replace(**changes)
        try:
            yield
        finally:
            self._thread.scope = outer

    def value(self, tensor: Tensor) -> Value:
        """The tensor's place among these nodes. A draft is brought in first."""
        source = tensor._settle()
        if source is self:
            return tensor._node, tensor._output
        if source.graph is not None:
            raise graph_error("graph", f"{tensor!r} belongs to another graph")
        wanted = source._draft[tensor._node]
        if self.graph is None:
            source.moved = (self, len(self.native))
        for drafted in source._draft.values() if self.graph is None else self._lacking(wanted):
            self._copy(drafted)
        return self._copies[wanted], tensor._output

    def _lacking(self, wanted: _DraftNode) -> list[_DraftNode]:
        """The nodes that `wanted` needs and that have no copy here yet, in the order that they were made."""
        lacking, pending = set(), [wanted]
        while pending:
            if (drafted := pending.pop()) not in self._copies and drafted not in lacking:
                lacking.add(drafted)
                pending += (source for source, _ in drafted.inputs)
        return sorted(lacking, key=lambda drafted: drafted.serial)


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
