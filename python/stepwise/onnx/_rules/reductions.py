"""Sums, extremes and products of matrices."""

from __future__ import annotations

from collections.abc import Callable

import numpy as np

import stepwise as sw
from stepwise.onnx._rules.table import Ints, Number, Tensor, along, rule


def _extreme(x: Tensor, axes: list[int], greatest: bool) -> Tensor:
    if x.dtype.kind == "b":
        return (sw.any if greatest else sw.all)(x, axes, keepdims=True)
    ends = (-np.inf, np.inf) if x.dtype.kind == "f" else (np.iinfo(x.dtype).min, np.iinfo(x.dtype).max)
    return (sw.max if greatest else sw.min)(_not_empty(x, axes, ends[not greatest]), axes, keepdims=True)


def _not_empty(x: Tensor, axes: list[int], neutral: float) -> Tensor:
    """`x`, with a neutral element on each of those axes that has no other."""
    for axis in (axis % x.ndim for axis in axes if not x.shape[axis]):
        lengths = list(sw.shape(x))
        lengths[axis] = 1 if x.shape[axis] == 0 else sw.astype(lengths[axis] == 0, "int64")
        x = sw.concatenate([x, sw.full(lengths, neutral, x.dtype)], axis)
    return x


def _sum(x: Tensor, axes: list[int]) -> Tensor:
    return x.sum(axes, keepdims=True)


def _length(x: Tensor, axes: list[int]) -> Tensor:
    """As in PyTorch, its gradient at 0 is 0 and not NaN."""
    squares = _sum(sw.square(x), axes)
    return sw.where(squares == 0, 0, sw.sqrt(sw.where(squares == 0, 1, squares)))


def _log_sum_exp(x: Tensor, axes: list[int]) -> Tensor:
    floats = x if x.dtype.kind == "f" else x.astype("float64")
    return sw.logsumexp(_not_empty(floats, axes, -np.inf), axes, keepdims=True)


def _register(op_type: str, reduce: Callable[[Tensor, list[int]], Tensor]) -> None:
    @rule(op_type)
    def reduction(
        x: Tensor, axes: Ints | None = None, *, keepdims: int = 1, noop_with_empty_axes: int = 0
    ) -> Tensor:
        axes = list(axes or ([] if noop_with_empty_axes else range(x.ndim)))
        reduced = reduce(x, axes).astype(x.dtype)
        return reduced if keepdims else sw.squeeze(reduced, axes)


_register("ReduceSum", _sum)
_register("ReduceMean", lambda x, axes: x.mean(axes, keepdims=True))
_register("ReduceProd", lambda x, axes: x.prod(axes, keepdims=True))
_register("ReduceMax", lambda x, axes: _extreme(x, axes, greatest=True))
_register("ReduceMin", lambda x, axes: _extreme(x, axes, greatest=False))
_register("ReduceL1", lambda x, axes: _sum(abs(x), axes))
_register("ReduceL2", _length)
_register("ReduceSumSquare", lambda x, axes: _sum(sw.square(x), axes))
_register("ReduceLogSum", lambda x, axes: sw.log(_sum(x, axes)))
_register("ReduceLogSumExp", _log_sum_exp)


def _register_search(op_type: str, find: Callable[..., Tensor]) -> None:
    @rule(op_type)
    def search(x: Tensor, *, axis: int = 0, keepdims: int = 1, select_last_index: int = 0) -> Tensor:
        found = find(sw.flip(x, axis) if select_last_index else x, axis, bool(keepdims))
        return sw.size(x, axis) - 1 - found if select_last_index else found


_register_search("ArgMax", sw.argmax)
_register_search("ArgMin", sw.argmin)


@rule("CumSum")
def running_sum(x: Tensor, axis: Number, *, exclusive: int = 0, reverse: int = 0) -> Tensor:
    x = sw.flip(x, axis) if reverse else x
    if exclusive:
        x = along(sw.pad(x, [(int(at == axis % x.ndim), 0) for at in range(x.ndim)]), axis, slice(-1))
    sums = sw.cumsum(x, axis, x.dtype)
    return sw.flip(sums, axis) if reverse else sums


@rule("LpNormalization")
def normalize(x: Tensor, *, axis: int = -1, p: int = 2) -> Tensor:
    length = _length(x, [axis]) if p == 2 else _sum(abs(x), [axis])
    return x / sw.where(length == 0, 1, length)


@rule("MatMul")
def matmul(a: Tensor, b: Tensor) -> Tensor:
    return a @ b


@rule("Gemm")
def gemm(
    a: Tensor,
    b: Tensor,
    c: Tensor | None = None,
    *,
    alpha: float = 1,
    beta: float = 1,
    transA: int = 0,
    transB: int = 0,
) -> Tensor:
    y = (a.mT if transA and a.ndim > 1 else a) @ (b.T if transB else b)
    y = y if alpha == 1 else alpha * y
    return (y if c is None or beta == 0 else y + (c if beta == 1 else beta * c)).astype(a.dtype)


@rule("Einsum")
def einsum(*operands: Tensor, equation: str) -> Tensor:
    return sw.einsum(equation, *operands)
