"""Makes a program show all that made-up values could hide from a comparison with another.

Sums, products of matrices and changes of layout pass a difference on. Any other operation is a gate: every
made-up value may fall on one side of it, as behind a mask or a `relu`, and its zeroes then hide whatever
differs before it or after. So what follows a gate is computed a second time, from noise in the place of its
result. Each gate shows its numbers, and its operands and its result in both computations.
"""

from __future__ import annotations

import re
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np
import torch
from torch.utils._pytree import tree_leaves

from stepwise.torch._program import Node, Program, Ref, Type, evaluate, refs_in

_LAYOUTS = r"alias|cat|clone|expand|permute|select|slice|squeeze|unsqueeze|view|sym_\w+|_assert\w+"
LAYOUT = re.compile(rf"aten\.({_LAYOUTS})\..*")
# Programs that agree use these differently, so they cannot be paired off as gates are.
_TRANSPARENT = re.compile(rf"aten\.({_LAYOUTS}|add|addmm|bmm|index|index_select|item|mm|sum)\..*")
_INDEXING = re.compile(r"aten\.(index|index_select)\..*")
# These arguments change with axes of length 1. What they do shows in the result.
_ABOUT_AXES = re.compile(r"dim.*|size")
_ALWAYS = "always true"


def showing_gates(program: Program, lengths: Mapping[str, int]) -> Program:
    """The program for these lengths, with more outputs. Programs that agree have them in the same order."""
    return _Showing(program, lengths).program()


def arguments_of(node: Node) -> dict[str, Any]:
    """An ATen node's arguments, by name."""
    return dict(zip((it.name for it in _operation(node)._schema.arguments), node.args, strict=False))


def _operation(node: Node) -> Any:
    _, name, overload = node.op.split(".")
    return getattr(getattr(torch.ops.aten, name), overload)


class _Showing:
    def __init__(self, program: Program, lengths: Mapping[str, int]) -> None:
        self._program, self._lengths = program, lengths
        self._types: dict[str, Any] = program.inputs | {node.name: node.result for node in program.nodes}
        self._nodes, self._shown = list(program.nodes), list(program.outputs)
        self._constants = {_ALWAYS: np.asarray(True)}
        self._stand_ins: dict[str, str] = {}
        """What takes each value's place in the second computation, if anything does."""

    def program(self) -> Program:
        from_inputs = set(self._program.inputs)
        for node in self._program.nodes:
            operands = refs_in(node.args)
            is_gate = self._is_gate(node)
            if is_gate:
                self._shown += [Ref(name) for name in operands if isinstance(self._types.get(name), Type)]
            if from_inputs.isdisjoint(operands) or node.op.startswith("aten.sym_"):
                continue
            from_inputs.add(node.name)
            if node.result is not None:
                self._repeat(node)
                if is_gate:
                    self._show(node)
        self._shown += self._standing_in(self._program.outputs)
        self._shown += self._standing_in([ref for _, ref in sorted(self._program.mutations.items())])
        constants = self._program.constants | self._constants
        return self._program._replace(constants=constants, nodes=self._nodes, outputs=self._shown)

    def _is_gate(self, node: Node) -> bool:
        if node.op == "aten.index.Tensor":
            return any(self._dtype(name) == "bool" for name in refs_in(node.args[1]))
        return not _TRANSPARENT.fullmatch(node.op)

    def _repeat(self, node: Node) -> None:
        """Adds the node to the second computation. Integers that may be indices keep their real values."""
        if _INDEXING.fullmatch(node.op):
            args = [self._standing_in(node.args[0]), *node.args[1:]]
        else:
            takes_any = not node.op.startswith("aten.") or not self._is_gate(node)
            args = self._standing_in(node.args, takes_any or torch.Tag.pointwise in _operation(node).tags)
        if refs_in(args) != refs_in(node.args):
            self._stand_ins[node.name] = f"{node.name} again"
            self._nodes.append(node._replace(name=self._stand_ins[node.name], args=args))

    def _show(self, gate: Node) -> None:
        tensors = [Ref(it) for it in refs_in(gate.args) if isinstance(self._types.get(it), Type)]
        self._shown += [*self._standing_in(tensors), *self._numbers(gate)]
        if not isinstance(gate.result, Type):
            return
        self._shown.append(self._standing_in(Ref(gate.name)))
        shape = [evaluate(length, self._lengths) for length in gate.result.shape]
        if None in shape:
            # Its length depends on the data, and later nodes take the real one.
            self._stand_ins.pop(gate.name, None)
            return
        noise, self._stand_ins[gate.name] = f"noise for {gate.name}", f"{gate.name} as noise"
        self._constants[noise] = _noise(len(self._constants), [max(n, 0) for n in shape], gate.result.dtype)
        # Choosing it over the real result keeps that one's lengths varying, as later nodes expect.
        choice = [Ref(_ALWAYS), Ref(noise), Ref(gate.name)]
        self._nodes.append(gate._replace(name=self._stand_ins[gate.name], op="aten.where.self", args=choice))

    def _numbers(self, gate: Node) -> Iterator[Any]:
        """Those that a gate takes, any of which may be a length."""
        named = arguments_of(gate) if gate.op.startswith("aten.") else {}
        for key, value in named.items():
            for item in tree_leaves(value, lambda it: isinstance(it, Ref)):
                is_scalar = isinstance(item, Ref) and self._types.get(item.name, ()) is None
                if (is_scalar or type(item) in (int, float)) and not _ABOUT_AXES.fullmatch(key):
                    yield item

    def _standing_in(self, value: Any, takes_any: bool = True) -> Any:
        if isinstance(value, list):
            return [self._standing_in(item, takes_any) for item in value]
        if isinstance(value, Ref) and (takes_any or "float" in self._dtype(value.name)):
            return Ref(self._stand_ins.get(value.name, value.name))
        return value

    def _dtype(self, name: str) -> str:
        return getattr(self._types.get(name), "dtype", "")


def _noise(seed: int, shape: list[int], dtype: str) -> np.ndarray:
    """Its order does not depend on axes of length 1. No number is 0, so any can divide."""
    random = np.random.default_rng(seed)
    if dtype == "bool":
        return np.asarray(random.random(shape) < 0.75)
    if "float" in dtype:
        return np.asarray(random.uniform(0.1, 0.9, shape), "float64" if dtype == "float64" else "float32")
    return np.asarray(random.integers(1, 10, shape), dtype)
