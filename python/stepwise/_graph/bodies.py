"""Lifting what a branch or a loop traced into one operation, and fetching the rows that it looks up.

A body cannot reach a shard. So where it can, a lookup's ids are worked out first, by a branch or a scan that
computes nothing else. The distinct rows are looked up outside, and the body picks from those.

Nor can a body cross between replicas. A branch's crossings are made outside too, on operands that a branch of
their own works out, and that are blank when it is not taken. In a loop that takes `rehearsals` to know.
"""

from __future__ import annotations

import functools
import itertools
import json
import operator
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

import stepwise as sw
from stepwise._graph import conditions, rehearsals, replicas
from stepwise._graph.nodes import (
    PARAMETER,
    Nodes,
    Outlined,
    Scope,
    Value,
    Watcher,
    encode,
    host,
    native_type,
    setting,
)
from stepwise._graph.origin import user_line
from stepwise._graph.tensor import Shape, Tensor, emit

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


def emit_cond(pred: Tensor, results: list[list[Tensor]], watcher: Watcher) -> list[Tensor]:
    """`results` are those of each branch."""
    nodes = host([pred, *itertools.chain(*results)])
    region = _Region(nodes, nodes.traced_since(watcher, itertools.chain(*results)))
    # Replicas that go their own ways must all cross.
    sides = [region.outside_work(body, with_crossings=pred.replicas is None) for body in results]
    all_work = sides[0] | sides[1]
    crossings = {node: work for node, work in all_work.items() if isinstance(work, _Crossing)}
    before_loop: set[int] = set()
    cues: dict[int, Tensor] = {}
    if crossings and _varies_in_loop(nodes, pred):
        operands = [operand for work in crossings.values() for operand in (*work.operands, *work.awaited)]
        before_loop = {*crossings, *region.outside_work(operands, with_crossings=True)}
        for at in (at for at in (0, 1) if not before_loop.isdisjoint(sides[at])):
            cues[at], pred = rehearsals.cue(nodes, pred, when=at == 0)

    for node, work in sorted(all_work.items()):
        guard, is_needed = pred, [node in side for side in sides]
        if node in before_loop:
            guard = functools.reduce(operator.or_, (cues[at] for at in cues if is_needed[at]))
            is_needed = [True, False]
        region.do_outside(work, guard, is_needed)
    return region.emit("Cond", [pred], [], results)


def _varies_in_loop(nodes: Nodes, x: Tensor) -> bool:
    return conditions.in_loop.get() and _has_parameters(nodes, x)


def _has_parameters(nodes: Nodes, x: Tensor) -> bool:
    inputs = nodes.native.prune([], [], [nodes.value(x)[0]]).inputs()
    return any(name.startswith(PARAMETER) for name, _ in inputs)


def _blank(like: Tensor, shape: Sequence[int | Tensor | None] | None = None) -> Tensor:
    """Zeroes, with a length of 0 wherever it may vary."""
    return sw.zeros([0 if n is None else n for n in (like.shape if shape is None else shape)], like.dtype)


def _even_share(rows: int | None, replicated: Tensor) -> Tensor:
    """How many of so many rows each replica of a tensor would get. A number that may vary counts as 0."""
    with setting(replicas.current, replicated.replicas):
        count = sw.replica_count()
        return ((rows or 0) + count - 1 - sw.replica_index()) // count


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


class _Crossing(NamedTuple):
    """An operation that divides tensors among replicas, or puts theirs together."""

    node: int
    op: str
    operands: list[Tensor]
    awaited: list[Tensor]
    """The tensors of the branch that it has control edges from."""
    after: list[int]
    """The nodes that its other control edges are from."""
    origin: str


class _Region:
    """The nodes that were traced in a `branch`; or without one, all that depend on a loop's parameters."""

    def __init__(self, nodes: Nodes, branch: tuple[int, int, list[int]] | None = None) -> None:
        self.nodes, self._branch = nodes, branch
        self._fetched: list[tuple[int, Value, Value]] = []
        # The nodes that bodies capture in place of crossings.
        self._crossed: dict[int, int] = {}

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

    def outside_work(self, results: list[Tensor], with_crossings: bool) -> dict[int, _Lookup | _Crossing]:
        """What a branch with these results needs, and a body cannot do."""
        work: dict[int, _Lookup | _Crossing] = {}
        while results:
            work |= self.needs([], results)[1]
            values = [self.nodes.value(x) for x in results]
            found = (
                self.nodes.native.crossings(self._native([]), values, user_line()) if with_crossings else []
            )
            results = []
            for node, op, inputs, after, origin in found:
                if node not in work:
                    operands = [self._tensor(value) for value in inputs]
                    awaited = [self._tensor((source, 0)) for source in after if self._is_computed(source)]
                    others = [source for source in after if not self._is_computed(source)]
                    work[node] = _Crossing(node, op, operands, awaited, others, origin)
                    results += operands + awaited
        return work

    def _is_computed(self, node: int) -> bool:
        """Whether the branch made this node, and it is not an update."""
        assert self._branch is not None, "only a branch has crossings"
        first, end, older = self._branch
        return first <= node < end and node not in older and bool(self.nodes.native.describe(node)[2])

    def do_outside(self, work: _Lookup | _Crossing, guard: Tensor, is_needed: list[bool]) -> None:
        """Does it for the bodies. `is_needed` is for a guard that holds, and for one that does not."""

        def guarded(operand: Tensor, blank: Tensor) -> Tensor:
            return self.emit("Cond", [guard], [], [[operand if it else blank] for it in is_needed])[0]

        if isinstance(work, _Crossing):
            pairs = zip(work.operands, self.blanks(work), strict=True)
            operands = [guarded(operand, blank) for operand, blank in pairs]
            self.cross_again(work, operands, [guarded(x, _blank(x)) for x in work.awaited])
        else:
            distinct, positions = sw.unique(guarded(work.ids, _blank(work.ids)), return_inverse=True)
            self.fetch(work, sw.repeat(distinct, sw.where(guard, *map(int, is_needed)), 0), positions)

    def blanks(self, crossing: _Crossing) -> list[Tensor]:
        """Operands that fit each other, and that give the crossing's outputs their fixed lengths."""
        first, last = crossing.operands[0], crossing.operands[-1]
        match json.loads(crossing.op):
            case "Join" if first.shape[0] is None:
                rows = _even_share(self._tensor((crossing.node, 0)).shape[0], first)
                return [_blank(first, (rows, *first.shape[1:]))]
            case "SplitBy":
                return [_blank(first), _even_share(first.shape[0], last)]
            case {"SumRows": _}:
                ids = [a or b for a, b in zip(first.shape, last.shape, strict=False)]
                return [_blank(first, ids), _blank(last, (*ids, *self._tensor((crossing.node, 1)).shape[1:]))]
        return [_blank(first)]

    def cross_again(self, crossing: _Crossing, operands: list[Tensor], awaited: list[Tensor]) -> None:
        """Repeats a crossing on these tensors. Bodies will use that in its place."""
        inputs = [self.nodes.value(x) for x in operands]
        with self.nodes.scoped(after=(*crossing.after, *(self.nodes.value(x)[0] for x in awaited))):
            self._crossed[crossing.node] = self.nodes.add(crossing.op, inputs, crossing.origin)[0]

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
        captures = [(self._crossed.get(node, node), output) for node, output in captures]
        with nodes.scoped(after=tuple({*after, *(nodes.scope or Scope()).after})):
            added = nodes.add(op, [*map(nodes.value, leading), *captures])
        outputs = [Tensor(nodes, added, output) for output in range(len(added[2]))]
        if outputs:
            parameters = [nodes.value(x.parameter.tensor)[0] for x in arguments]
            traced = [node for body in values for node, _ in body]
            nodes.outlined.append(Outlined(nodes.value(outputs[0])[0], self._branch, parameters, traced))
        is_loop = self._branch is None
        if is_loop and outputs and rehearsals.is_awaited() and not _has_parameters(nodes, outputs[0]):
            loop = rehearsals.rehearsed(nodes, nodes.value(outputs[0])[0])
            return [self._tensor((loop, output)) for output in range(len(outputs))]
        return outputs

    def _native(self, arguments: Sequence[Carried | Scanned]) -> Any:
        return encode([x.parameter.declared for x in arguments]), self._branch, self._fetched

    def _tensor(self, value: Value) -> Tensor:
        return Tensor(self.nodes, self.nodes.native.describe(value[0]), value[1])
