"""Lifting what a branch or a loop traced into one operation, and fetching the rows that it looks up.

A body cannot reach a shard. So where it can, a lookup's ids are worked out first, by a branch or a scan that
computes nothing else. The distinct rows are looked up outside, and the body picks from those.
"""

from __future__ import annotations

import itertools
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

import stepwise as sw
from stepwise._graph.nodes import PARAMETER, Nodes, Scope, Value, encode, host, native_type
from stepwise._graph.origin import user_line
from stepwise._graph.tensor import Shape, Tensor, emit, emit_all

Type = tuple[np.dtype, Shape]
_names = itertools.count()


class Parameter:
    """An input that a loop's function is traced on."""

    def __init__(self, ty: Type, beside: Sequence[Any]) -> None:
        name, native = self.declared = (f"{PARAMETER} {next(_names)}", native_type(*ty))
        self.tensor = emit(encode({"Input": {"name": name, "ty": native}}), nodes=host(beside))


class Carried(NamedTuple):
    """One tensor of a loop's carry."""

    first: Tensor
    parameter: Parameter
    next: Tensor


class Scanned:
    """One sequence of a scan, and what stands for a row of it."""

    def __init__(self, whole: Tensor, beside: Sequence[Any], row: Shape | None = None) -> None:
        self.whole = whole
        self.parameter = Parameter((whole.dtype, whole.shape[1:] if row is None else row), beside)


def emit_cond(pred: Tensor, results: list[list[Tensor]], starts: dict[Nodes, int]) -> list[Tensor]:
    """`results` are those of each branch, and `starts` is where the first began."""
    nodes = host([pred, *itertools.chain(*results)])
    first = 0 if nodes.graph is None else starts.get(nodes, len(nodes.native))
    for result in itertools.chain(*results):
        nodes.value(result)  # A draft that comes in only now is still part of its branch.
    region = _Region(nodes, (first, len(nodes.native)))
    sides = [region.needs([], body)[1] for body in results]
    for node, lookup in sorted((sides[0] | sides[1]).items()):
        blank = sw.zeros([length or 0 for length in lookup.ids.shape], lookup.ids.dtype)
        (ids,) = region.emit("Cond", [pred], [], [[lookup.ids if node in side else blank] for side in sides])
        distinct, positions = sw.unique(ids, return_inverse=True)
        is_used = sw.where(pred, *(int(node in side) for side in sides))
        region.fetch(lookup, sw.repeat(distinct, is_used, 0), positions)
    return region.emit("Cond", [pred], [], results)


def emit_while(carry: list[Carried], holds: Tensor) -> list[Tensor]:
    """Nobody knows what it will look up until it has run."""
    first, after = [x.first for x in carry], [x.next for x in carry]
    return _Region(host([*first, holds, *after])).emit("While", first, carry, [[holds], after])


def emit_scan(
    carry: list[Carried], sequences: list[Scanned], ys: list[Tensor], reverse: bool
) -> list[Tensor]:
    """Gives the last carry, and then the stack of each `y`."""
    results, sequences = [*(x.next for x in carry), *ys], list(sequences)
    region = _Region(host([*(x.first for x in carry), *(x.whole for x in sequences), *results]))
    before = 0
    # Through the carry, one lookup's ids may need the rows of another that comes after it.
    while before < len(sequences):
        before = len(sequences)
        for lookup in region.needs([*carry, *sequences], results)[1].values():
            if (ids := _stack_of_ids(region, lookup, carry, sequences, reverse)) is not None:
                distinct, positions = sw.unique(ids, return_inverse=True)
                sequences.append(Scanned(positions, [lookup.ids], lookup.ids.shape))
                region.fetch(lookup, distinct, sequences[-1].parameter.tensor)
    return region.scan(carry, sequences, ys, reverse)


def _stack_of_ids(
    region: _Region, lookup: _Lookup, carry: list[Carried], sequences: list[Scanned], reverse: bool
) -> Tensor | None:
    """A lookup's ids in every round. None if their shape may change, or they need rows not yet fetched."""
    for sequence in sequences:
        if region.nodes.value(sequence.parameter.tensor) == region.nodes.value(lookup.ids):
            return sequence.whole
    carried: list[Carried] = []
    while True:
        used, lookups = region.needs([*carry, *sequences], [lookup.ids, *(x.next for x in carried)])
        if lookups or not lookup.keeps_shape:
            return None
        before, carried = carried, [x for x in carry if x.parameter in used]
        if len(before) == len(carried):
            scanned = [x for x in sequences if x.parameter in used] or sequences[:1]
            return region.scan(carried, scanned, [lookup.ids], reverse)[-1]


class _Lookup(NamedTuple):
    node: int
    op: str
    ids: Tensor
    origin: str
    keeps_shape: bool


class _Region:
    """The nodes that were traced in a `branch`; or without one, all that depend on a loop's parameters."""

    def __init__(self, nodes: Nodes, branch: tuple[int, int] | None = None) -> None:
        self.nodes, self._branch = nodes, branch
        self._fetched: list[tuple[int, Value, Value]] = []

    def needs(
        self, arguments: Sequence[Carried | Scanned], results: list[Tensor]
    ) -> tuple[set[Parameter], dict[int, _Lookup]]:
        """The parameters that the results depend on, and the lookups that have not been fetched."""
        values = [self.nodes.value(x) for x in results]
        used, lookups = self.nodes.native.needs(self._native(arguments), values, user_line())
        return {arguments[at].parameter for at in used}, {
            node: _Lookup(node, op, self._tensor(ids), origin, keeps_shape)
            for node, op, ids, origin, keeps_shape in lookups
        }

    def fetch(self, lookup: _Lookup, ids: Tensor, positions: Tensor) -> None:
        """Looks `ids` up out here. In place of the lookup, bodies will pick `positions` of those rows."""
        rows, _, _ = self.nodes.add(lookup.op, [self.nodes.value(ids)], lookup.origin)
        self._fetched.append((lookup.node, (rows, 0), self.nodes.value(positions)))

    def scan(
        self, carry: list[Carried], sequences: list[Scanned], ys: list[Tensor], reverse: bool
    ) -> list[Tensor]:
        kind = {"Scan": {"carries": len(carry), "sequences": len(sequences), "reverse": reverse}}
        leading = [*(x.first for x in carry), *(x.whole for x in sequences)]
        return self.emit(kind, leading, [*carry, *sequences], [[*(x.next for x in carry), *ys]])

    def emit(
        self,
        kind: Any,
        leading: list[Tensor],
        arguments: Sequence[Carried | Scanned],
        results: list[list[Tensor]],
    ) -> list[Tensor]:
        """Makes a body for each list of results, and adds the operation that holds them."""
        nodes = self.nodes
        values = [[nodes.value(x) for x in body] for body in results]
        op, captures, after = nodes.native.outline(encode(kind), self._native(arguments), values, user_line())
        with nodes.scoped(after=tuple({*after, *(nodes.scope or Scope()).after})):
            return emit_all(op, [*leading, *map(self._tensor, captures)], nodes)

    def _native(self, arguments: Sequence[Carried | Scanned]) -> Any:
        return encode([x.parameter.declared for x in arguments]), self._branch, self._fetched

    def _tensor(self, value: Value) -> Tensor:
        return Tensor(self.nodes, self.nodes.native.describe(value[0]), value[1])
