"""Einstein's summation, as transposes and matrix products."""

from __future__ import annotations

import functools
import math
import re
from typing import NamedTuple

from stepwise._graph import dtypes
from stepwise._graph.origin import graph_error
from stepwise._graph.tensor import Tensor
from stepwise._ops.base import Like, promoted
from stepwise._ops.creation import arange
from stepwise._ops.elementwise import check
from stepwise._ops.indexing import gather
from stepwise._ops.layout import moveaxis, reshape, shape, size, transpose

__all__ = ["einsum"]

_TERM = re.compile(r"[A-Za-z]*(\.\.\.)?[A-Za-z]*")


class _Operand(NamedTuple):
    """A tensor, and a letter for each axis. Those under an ellipsis have digits, counted from its end."""

    x: Tensor
    axes: str

    def arranged(self, axes: str) -> Tensor:
        return transpose(self.x, [self.axes.index(axis) for axis in axes])


def einsum(subscripts: str, *operands: Like) -> Tensor:
    """As `numpy.einsum`. Operands are contracted in pairs from left to right, so order them for cheapness.

    A summed axis stretches only if its length is fixed at 1. Lengths that vary must agree, or the step fails.
    """
    left, arrow, right = subscripts.replace(" ", "").partition("->")
    given = promoted("einsum", *operands)
    terms, tensors = left.split(","), promoted("einsum", *given, numeric=True)
    if len(terms) != len(tensors) or not all(_TERM.fullmatch(term) for term in (*terms, right)):
        raise graph_error("einsum", f"{subscripts!r} is not an equation for {len(tensors)} operands")
    pending = [_Operand(x, _labels(term, x)) for x, term in zip(tensors, terms, strict=True)]
    seen = "".join(axes for _, axes in pending)
    broadcast = "".join(sorted({axis for axis in seen if axis.isdigit()}, reverse=True))
    once = "".join(sorted(axis for axis in seen if axis.isalpha() and seen.count(axis) == 1))
    output = right.replace("...", broadcast) if arrow else broadcast + once
    if len(set(output)) != len(output) or not set(broadcast) <= set(output) <= set(seen):
        raise graph_error("einsum", f"the output of {subscripts!r} repeats, invents or drops an axis")
    result = _diagonal(pending.pop(0))
    while pending:
        other = _diagonal(pending.pop(0))
        result = _contract(result, other, output + "".join(axes for _, axes in pending))
    total = _keeping(result, output).arranged(output)
    return total != 0 if given[0].dtype == dtypes.bool_ else total


def _labels(term: str, x: Tensor) -> str:
    hidden = x.ndim - len(term.replace("...", ""))
    if hidden < 0 or (hidden and "..." not in term):
        raise graph_error("einsum", f"{term!r} does not name the axes of {x!r}")
    return term.replace("...", "".join(map(str, reversed(range(hidden)))))


def _diagonal(operand: _Operand) -> _Operand:
    """Leaves one axis for each letter."""
    x, axes = operand
    while (letter := next((axis for axis in axes if axes.count(axis) > 1), None)) is not None:
        x = moveaxis(x, [axes.index(letter), axes.rindex(letter)], [0, 1])
        rows, columns, *rest = shape(x)
        x = _behind_equal(x, letter, rows, columns)
        x = gather(reshape(x, (rows * columns, *rest)), arange(rows) * (rows + 1))
        axes = letter + "".join(axes.replace(letter, "", 1).rsplit(letter, 1))
    return _Operand(x, axes)


def _behind_equal(x: Tensor, letter: str, length: int | Tensor, other: int | Tensor) -> Tensor:
    """`x`, once two lengths of a letter are found equal: now if both are fixed, or else in each step."""
    message = f"the two axes {letter!r} differ in length"
    if isinstance(are_equal := length == other, Tensor):
        return check(are_equal, message, x)
    if not are_equal:
        raise graph_error("einsum", message)
    return x


def _keeping(operand: _Operand, wanted: str) -> _Operand:
    """Sums over the other axes."""
    x, axes = operand
    summed = [position for position, axis in enumerate(axes) if axis not in wanted]
    return _Operand(x.sum(summed, x.dtype) if summed else x, "".join(a for a in axes if a in wanted))


def _contract(a: _Operand, b: _Operand, wanted: str) -> _Operand:
    # An axis that is 1 on one side stretches, so it is summed within each.
    stretched = {axis for x, axes in (a, b) for axis, n in zip(axes, x.shape, strict=True) if n == 1}
    shared = "".join(axis for axis in a.axes if axis in b.axes and (axis in wanted or axis not in stretched))
    a, b = _keeping(a, wanted + shared), _keeping(b, wanted + shared)
    batch = "".join(axis for axis in shared if axis in wanted)
    inner = "".join(axis for axis in shared if axis not in wanted)
    rows, columns = ("".join(axis for axis in side.axes if axis not in shared) for side in (a, b))
    if len(inner) > 1:
        # These become one axis, so the product compares only the products of their lengths.
        for letter, length, other in zip(inner, _lengths(a, inner), _lengths(b, inner), strict=True):
            a = _Operand(_behind_equal(a.x, letter, length, other), a.axes)
    product = _matrices(a, batch, rows, inner) @ _matrices(b, batch, inner, columns)
    if len(rows) != 1 or len(columns) != 1:
        product = reshape(product, [*shape(product)[:-2], *_lengths(a, rows), *_lengths(b, columns)])
    return _Operand(product, batch + rows + columns)


def _lengths(operand: _Operand, axes: str) -> list[int | Tensor]:
    return [size(operand.x, operand.axes.index(axis)) for axis in axes]


def _matrices(operand: _Operand, batch: str, rows: str, columns: str) -> Tensor:
    x, lengths = operand.arranged(batch + rows + columns), functools.partial(_lengths, operand)
    if len(rows) == len(columns) == 1:
        return x
    return reshape(x, [*lengths(batch), math.prod(lengths(rows)), math.prod(lengths(columns))])
