"""Has two paths through a module make the same choices, wherever only rounding would part them.

Two ways to compute a score differ in their last bits, so sooner or later they choose different experts or
codes. Neither is wrong, and yet their results are far apart.
"""

from __future__ import annotations

import collections
import itertools
import re
from collections.abc import Iterator, Mapping
from typing import Any

import stepwise as sw
from stepwise.torch._program import Node, Program, Ref, Type, evaluate

# How near two values must be, as a share of their size.
_NEAR = 1e-4
_JUMPS = re.compile(r"aten\.(eq|ne|[lg][te]|round|floor|ceil|trunc|sign|signbit|bucketize|searchsorted)\..*")
# For each operation that chooses positions, where the axis is among its arguments.
_AXES = {
    **dict.fromkeys(("aten.argmax.default", "aten.argmin.default", "aten.max.dim", "aten.min.dim"), 1),
    **{"aten.sort.default": 1, "aten.sort.stable": 2, "aten.topk.default": 2},
}


class UsualChoices:
    """Those of the usual program, for the nodes of another path."""

    def __init__(self, path: Program, usual: Program, values: Mapping[str, Any]) -> None:
        """`values` are those of the usual program's nodes."""
        self._values, self._twins = values, dict[str, Node]()
        self._tensors = {*usual.inputs, *(it.name for it in usual.nodes if isinstance(it.result, Type))}
        """Its values whose shapes a twin is known to share."""
        if list(path.inputs.values()) == list(usual.inputs.values()):
            theirs = dict(_choices(usual))
            for key, node in _choices(path):
                if key in theirs:
                    self._twins.setdefault(node.name, theirs[key])

    def arguments(self, node: Node, own: list[Any]) -> list[Any]:
        """For a function that jumps, an argument that is near the usual one becomes that."""
        if node.name not in self._twins or node.op in _AXES:
            return own
        args = list(own)
        for at, (x, twin) in enumerate(zip(own, self._twins[node.name].args, strict=True)):
            if isinstance(twin, Ref) and twin.name in self._tensors and x.dtype.kind == "f":
                usual = sw.asarray(self._values[twin.name]).astype(x.dtype)
                args[at] = sw.where(_is_near(usual, x), usual, x)
        return args

    def result(self, node: Node, args: list[Any], own: Any) -> Any:
        """For a choice of positions, the usual ones if each path finds the other's as good as its own."""
        if node.name not in self._twins or node.op not in _AXES or not args[0].ndim:
            return own
        twin, axis = self._twins[node.name], args[_AXES[node.op]]
        ours, theirs = (it[1] if isinstance(it, list) else it for it in (own, self._values[twin.name]))
        here, there = (
            _is_near(_chosen(scores, theirs, axis), _chosen(scores, ours, axis))
            for scores in (args[0], self._values[twin.args[0].name])
        )
        places = sw.where(here & there, theirs, ours)
        return [own[0], places] if isinstance(own, list) else places


def _choices(program: Program) -> Iterator[tuple[Any, Node]]:
    """Each with two keys that find its twin: first by its line, and then by its shapes alone."""
    types: dict[str, Any] = program.inputs | {node.name: node.result for node in program.nodes}
    lengths = {n: 2 for ty in program.inputs.values() for n in ty.shape if isinstance(n, str)}
    counts = collections.defaultdict[Any, Any](itertools.count)
    for node in program.nodes:
        result = node.result[-1] if node.op in _AXES and isinstance(node.result, list) else node.result
        is_cast = (
            node.op == "aten._to_copy.default" and isinstance(result, Type) and "float" not in result.dtype
        )
        if node.op in _AXES:
            kind, given = node.args[_AXES[node.op]], node.args[:1]
        elif is_cast or _JUMPS.fullmatch(node.op):
            kind, given = node.op, node.args
        else:
            continue
        operands = [types.get(it.name) if isinstance(it, Ref) else None for it in given]
        tensors = [it for it in (*operands, result) if isinstance(it, Type)]
        has_floats = any(it.dtype.startswith("float") for it in tensors[:-1])
        if has_floats and all(evaluate(n, lengths) is not None for it in tensors for n in it.shape):
            if isinstance(kind, int):
                kind %= max(1, len(tensors[0].shape))
            for key in ((kind, *operands, result, node.origin), (kind, *operands, result)):
                yield (key, next(counts[key])), node


def _chosen(scores: sw.Tensor, places: sw.Tensor, axis: int | None) -> sw.Tensor:
    if axis is None or scores.ndim == 1:
        return sw.ravel(scores)[sw.ravel(places)]
    axis %= scores.ndim
    return sw.take_along_axis(
        scores, places if places.ndim == scores.ndim else sw.expand_dims(places, axis), axis
    )


def _is_near(a: sw.Tensor, b: sw.Tensor) -> sw.Tensor:
    """Whether every element is. One near zero may be what is left of larger terms."""
    sizes = sw.concatenate([sw.ravel(sw.where(abs(b) < 1, abs(b), 1)), sw.zeros(1, b.dtype)])
    return ((a == b) | (sw.isfinite(b) & (abs(a - b) <= _NEAR * (abs(b) + sizes.max())))).all()
