"""Makes a program show all that made-up values could hide from a comparison with another.

Sums, products of matrices and changes of layout pass a difference on. Any other operation is a gate: every
made-up value may fall on one side of it, as behind a mask or a `relu`, and its zeroes then hide whatever
differs before it or after. So what follows a gate is computed a second time, from noise in the place of its
result. Each gate shows its name, its numbers, how it broadcasts, and its operands and its result in both
computations. A value whose length depends on the data may be empty, so sums and slices of one are gates too.
"""

from __future__ import annotations

import math
import re
import zlib
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import numpy as np
import torch
from torch.utils._pytree import tree_leaves

from stepwise.torch._program import OPERATORS, Node, Program, Ref, Type, evaluate, refs_in

_LAYOUTS = r"alias|cat|clone|expand|permute|select|slice|squeeze|unsqueeze|view|sym_\w+|_assert\w+"
LAYOUT = re.compile(rf"aten\.({_LAYOUTS})\..*")
# Programs that agree use these differently, so they cannot be paired off as gates are.
_TRANSPARENT = re.compile(rf"aten\.({_LAYOUTS}|add|addmm|bmm|index|index_select|item|mm|sum)\..*")
_INDEXING = re.compile(r"aten\.(index|index_select|select)\..*")
# These only move axes or copy, which hides nothing even if there are no elements.
_RESHAPING = re.compile(r"aten\.(alias|clone|permute|squeeze|unsqueeze|view|sym_\w+|_assert\w+)\..*")
# Arithmetic on Python's numbers that may give 0 for all made-up values, and what is then added to it.
_ROUNDING, _SHIFT = re.compile(r"floordiv|mod|sym_(min|max|int)|trunc|floor|ceil|round"), 101
# These arguments change with axes of length 1. What they do shows in the result.
_ABOUT_AXES = re.compile(r"dim.*|size|repeats")
# If a gate that depends on weights alone has more elements than this, all its rows get the same noise.
_MOST_FROM_WEIGHTS = 1 << 16
_ALWAYS = "always true"


def showing_gates(program: Program, lengths: Mapping[str, int], selects_one: bool) -> Program:
    """The program for these lengths, with more outputs, and with more inputs, which take `noise`.

    Programs that agree have them in the same order. With `selects_one`, each mask is known to select one row.
    """
    return _Showing(program, lengths, selects_one).program()


def noise(types: Sequence[Type], seed: int) -> list[np.ndarray]:
    """Its order does not depend on axes of length 1. No number is 0, so any can divide."""
    random, arrays = np.random.default_rng(seed), []
    for dtype, shape in types:
        if dtype == "bool":
            arrays.append(np.asarray(random.random(shape) < 0.6))
        elif "float" in dtype:
            arrays.append(np.asarray(random.uniform(0.1, 0.9, shape), dtype))
        else:
            arrays.append(np.asarray(random.integers(1, 10, shape), dtype))
    return arrays


def arguments_of(node: Node) -> dict[str, Any]:
    """An ATen node's arguments, by name."""
    return dict(zip((it.name for it in _operation(node)._schema.arguments), node.args, strict=False))


def _operation(node: Node) -> Any:
    _, name, overload = node.op.split(".")
    return getattr(getattr(torch.ops.aten, name), overload)


class _Showing:
    def __init__(self, program: Program, lengths: Mapping[str, int], selects_one: bool) -> None:
        self._program, self._lengths, self._selects_one = program, lengths, selects_one
        self._types: dict[str, Any] = program.inputs | {node.name: node.result for node in program.nodes}
        self._types |= {name: Type(x.dtype.name, x.shape) for name, x in program.constants.items()}
        self._nodes, self._shown = list(program.nodes), list(program.outputs)
        self._noises: dict[str, Type] = {}
        self._stand_ins: dict[str, str] = {}
        """What takes each value's place in the second computation, if anything does."""

    def program(self) -> Program:
        # Other values are real ones, and a trace for fixed lengths has them as constants.
        made_up = {*self._program.inputs, *self._program.weights}
        from_inputs = set(self._program.inputs)
        for node in self._program.nodes:
            operands = refs_in(node.args)
            if node.op == "aten.sym_size.int" and self._shape(operands[0])[node.args[1]] is None:
                made_up.add(node.name)
                from_inputs.add(node.name)
                self._shift(node)
            is_real = made_up.isdisjoint(operands) and not node.draws
            if is_real or node.op.startswith(("aten.sym_", "aten._assert")):
                continue
            made_up.add(node.name)
            if is_gate := node.result is not None and self._is_gate(node):
                self._shown += self._tensors(node)
            if node.draws or not from_inputs.isdisjoint(operands):
                from_inputs.add(node.name)
            self._repeat(node)
            if is_gate:
                self._show(node, node.name in from_inputs)
            elif _ROUNDING.fullmatch(node.op):
                self._shift(node)
        self._shown += self._standing_in(self._program.outputs)
        self._shown += self._standing_in([ref for _, ref in sorted(self._program.mutations.items())])
        return self._program._replace(
            inputs=self._program.inputs | self._noises,
            constants=self._program.constants | {_ALWAYS: np.asarray(True)},
            nodes=self._nodes,
            outputs=self._shown,
        )

    def _is_gate(self, node: Node) -> bool:
        if self._may_be_empty(node) and not _RESHAPING.fullmatch(node.op):
            return True
        return not _TRANSPARENT.fullmatch(node.op) or self._selects(node)

    def _may_be_empty(self, node: Node) -> bool:
        return not self._selects_one and any(
            None in self._shape(it) for it in [node.name, *refs_in(node.args)]
        )

    def _tensors(self, node: Node) -> list[Ref]:
        return [Ref(it) for it in refs_in(node.args) if isinstance(self._types.get(it), Type)]

    def _selects(self, node: Node) -> bool:
        return node.op == "aten.index.Tensor" and any(
            self._dtype(name) == "bool" for name in refs_in(node.args[1])
        )

    def _repeat(self, node: Node) -> None:
        """Adds the node to the second computation. Integers that may be ids or offsets stay real."""
        if _INDEXING.fullmatch(node.op):
            args = [self._standing_in(node.args[0]), *self._indices(node)]
        elif LAYOUT.fullmatch(node.op):
            args = [self._standing_in(node.args[0]), *node.args[1:]]
        else:
            is_plain = node.op in (*OPERATORS, "getitem") or bool(_TRANSPARENT.fullmatch(node.op))
            takes_any = is_plain or _is_pointwise(node)
            args = self._standing_in(node.args, takes_any)
        if refs_in(args) != refs_in(node.args):
            self._stand_ins[node.name] = f"{node.name} again"
            self._nodes.append(node._replace(name=self._stand_ins[node.name], args=args))

    def _indices(self, node: Node) -> list[Any]:
        """The arguments that follow what is indexed. Noise is wrapped around, to be in range."""
        if node.op != "aten.index.Tensor":
            return [node.args[1], self._wrapped(node, node.args[1], node.args[2])]
        if self._selects(node):
            return node.args[1:]
        return [[self._wrapped(node, axis, index) for axis, index in enumerate(node.args[1])]]

    def _wrapped(self, node: Node, axis: int, index: Any) -> Any:
        if not isinstance(index, Ref) or index.name not in self._stand_ins:
            return index
        length, wrapped = f"axis {axis} for {node.name}", f"index {axis} for {node.name}"
        ty = self._types[index.name]
        op, args = "aten.remainder.Scalar" if ty else "mod", [self._standing_in(index), Ref(length)]
        self._nodes.append(Node(length, "aten.sym_size.int", [node.args[0], axis], None, node.origin))
        self._nodes.append(Node(wrapped, op, args, ty, node.origin))
        return Ref(wrapped)

    def _shift(self, node: Node) -> None:
        """Keeps a number of the second computation from being 0."""
        args = [self._standing_in(Ref(node.name)), _SHIFT]
        self._stand_ins[node.name] = f"{node.name} shifted"
        self._nodes.append(node._replace(name=self._stand_ins[node.name], op="add", args=args))

    def _show(self, gate: Node, is_from_inputs: bool) -> None:
        tensors, numbers = self._tensors(gate), list(self._numbers(gate))
        name = zlib.crc32(gate.op.removeprefix("aten.").partition(".")[0].encode())
        self._shown += [name, *numbers, *self._standing_in([*tensors, *numbers])]
        if not isinstance(gate.result, Type):
            return
        self._shown.append(self._standing_in(Ref(gate.name)))
        shape = self._shape(gate.name)
        if _is_pointwise(gate):
            self._shown += [_spanned(self._shape(it.name), shape) for it in tensors]
        if None in shape:
            # Its length depends on the data, and later nodes take the real one.
            self._stand_ins.pop(gate.name, None)
            return
        if not is_from_inputs and math.prod(shape) > _MOST_FROM_WEIGHTS and max(shape) < math.prod(shape):
            shape[shape.index(max(shape))] = 1
        source, self._stand_ins[gate.name] = f"noise for {gate.name}", f"{gate.name} as noise"
        self._noises[source] = Type(gate.result.dtype, tuple(max(n, 0) for n in shape))
        # Choosing it over the real result keeps that one's lengths varying, as later nodes expect.
        choice = [Ref(_ALWAYS), Ref(source), Ref(gate.name)]
        self._nodes.append(gate._replace(name=self._stand_ins[gate.name], op="aten.where.self", args=choice))

    def _shape(self, name: str) -> list[Any]:
        """With None for a length that depends on the data."""
        return [evaluate(length, self._lengths) for length in getattr(self._types.get(name), "shape", ())]

    def _numbers(self, gate: Node) -> Iterator[Any]:
        """Those that a gate takes, any of which may be a length."""
        named = arguments_of(gate) if gate.op.startswith("aten.") else {}
        for key, value in named.items():
            for item in tree_leaves(value, lambda it: isinstance(it, Ref)):
                is_scalar = isinstance(item, Ref) and self._types.get(item.name, ()) is None
                is_hidden = not _ABOUT_AXES.fullmatch(key) or (key == "repeats" and self._may_be_empty(gate))
                if (is_scalar or type(item) in (int, float)) and is_hidden:
                    yield item

    def _standing_in(self, value: Any, takes_any: bool = True) -> Any:
        if isinstance(value, list):
            return [self._standing_in(item, takes_any) for item in value]
        if isinstance(value, Ref) and (takes_any or "float" in self._dtype(value.name)):
            return Ref(self._stand_ins.get(value.name, value.name))
        return value

    def _dtype(self, name: str) -> str:
        return getattr(self._types.get(name), "dtype", "")


def _is_pointwise(node: Node) -> bool:
    return node.op.startswith("aten.") and torch.Tag.pointwise in _operation(node).tags


def _spanned(operand: Sequence[int | None], result: Sequence[int | None]) -> int:
    """A bit for each long axis of the result, which is set unless the operand is broadcast along it."""
    pairs = zip(reversed(operand), reversed(result), strict=False)
    return sum(1 << at for at, n in enumerate(n for n, whole in pairs if whole not in (1, None)) if n != 1)
