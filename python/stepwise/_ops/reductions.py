"""Reductions, products and orderings along axes."""

from __future__ import annotations

import math
from typing import Any

from stepwise._graph import dtypes
from stepwise._graph.arguments import as_axes, as_axis, as_int
from stepwise._graph.tensor import Axes, Tensor
from stepwise._ops.base import Like, cast, promoted, pure, tensor
from stepwise._ops.elementwise import astype, exp, isfinite, log, maximum, sqrt, square, stop_gradient, where
from stepwise._ops.indexing import take_along_axis
from stepwise._ops.layout import expand_dims, moveaxis, ravel, reshape, shape, size, squeeze

__all__ = [
    "all", "any", "argmax", "argmin", "argsort", "cumsum", "dot", "logsumexp", "matmul", "max", "mean", "min",
    "norm", "outer", "prod", "sort", "std", "sum", "top_k", "var",
]  # fmt: skip


def _reduce(op: str, x: Tensor, axis: Axes, keepdims: bool) -> Tensor:
    return pure("reduce", x, op=op, axes=sorted(as_axes(axis, x.ndim, op)), keep_dims=bool(keepdims))


def _accumulable(x: Like, dtype: Any, operation: str) -> Tensor:
    """NumPy counts in int64 whatever the width of the integers."""
    x = tensor(x, operation)
    return astype(x, dtype) if dtype is not None else x if x.dtype.kind == "f" else cast(x, dtypes.int64)


def sum(x: Like, axis: Axes = None, dtype: Any = None, keepdims: bool = False) -> Tensor:
    """The sum along some axes, or along all."""
    return _reduce("sum", _accumulable(x, dtype, "sum"), axis, keepdims)


def prod(x: Like, axis: Axes = None, dtype: Any = None, keepdims: bool = False) -> Tensor:
    """The product along some axes, or along all."""
    return _reduce("prod", _accumulable(x, dtype, "prod"), axis, keepdims)


def mean(x: Like, axis: Axes = None, dtype: Any = None, keepdims: bool = False) -> Tensor:
    """The mean along some axes, or along all."""
    (x,) = promoted("mean", x if dtype is None else astype(x, dtype), floating=True)
    return _reduce("mean", x, axis, keepdims)


def max(x: Like, axis: Axes = None, keepdims: bool = False) -> Tensor:
    """The greatest element along some axes, or along all."""
    return _reduce("max", tensor(x, "max"), axis, keepdims)


def min(x: Like, axis: Axes = None, keepdims: bool = False) -> Tensor:
    """The least element along some axes, or along all."""
    return _reduce("min", tensor(x, "min"), axis, keepdims)


def any(x: Like, axis: Axes = None, keepdims: bool = False) -> Tensor:
    """Whether some element is true."""
    return _reduce("any", astype(x, bool), axis, keepdims)


def all(x: Like, axis: Axes = None, keepdims: bool = False) -> Tensor:
    """Whether every element is true."""
    return _reduce("all", astype(x, bool), axis, keepdims)


def var(x: Like, axis: Axes = None, ddof: int = 0, keepdims: bool = False) -> Tensor:
    """The variance, with `ddof` taken from the divisor."""
    (x,) = promoted("var", x, floating=True)
    squares = square(x - mean(x, axis, keepdims=True))
    if ddof == 0:
        return mean(squares, axis, keepdims=keepdims)
    count = math.prod(size(x, number) for number in as_axes(axis, x.ndim, "var"))
    return sum(squares, axis, keepdims=keepdims) / maximum(astype(count - ddof, x.dtype), 0)


def std(x: Like, axis: Axes = None, ddof: int = 0, keepdims: bool = False) -> Tensor:
    """The standard deviation. Where it is 0, so is its gradient."""
    return _root(var(x, axis, ddof, keepdims))


def norm(x: Like, axis: Axes = None, keepdims: bool = False) -> Tensor:
    """The Euclidean length along some axes, or along all. Where it is 0, so is its gradient."""
    (x,) = promoted("norm", x, floating=True)
    return _root(sum(square(x), axis, keepdims=keepdims))


def _root(squares: Tensor) -> Tensor:
    """Keeps 0 away from `sqrt`, whose infinite slope there would make the gradient NaN."""
    is_zero = squares == 0
    return where(is_zero, 0, sqrt(where(is_zero, 1, squares)))


def logsumexp(x: Like, axis: Axes = None, keepdims: bool = False) -> Tensor:
    """`log(sum(exp(x)))`, without overflow."""
    (x,) = promoted("logsumexp", x, floating=True)
    peak = stop_gradient(max(x, axis, keepdims=True))
    peak = where(isfinite(peak), peak, 0)
    result = log(sum(exp(x - peak), axis, keepdims=True)) + peak
    return result if keepdims else squeeze(result, as_axes(axis, x.ndim, "logsumexp"))


def _along(name: str, x: Like, axis: int | None) -> Tensor:
    """An operation along one axis, or along the flattened tensor if that is None."""
    x = ravel(x) if axis is None else tensor(x, name)
    return pure(name, x, axis=as_axis(0 if axis is None else axis, x.ndim, name))


def _position(name: str, x: Like, axis: int | None, keepdims: bool) -> Tensor:
    x = tensor(x, name)
    return expand_dims(_along(name, x, axis), as_axes(axis, x.ndim, name) if keepdims else ())


def argmax(x: Like, axis: int | None = None, keepdims: bool = False) -> Tensor:
    """The position of the first greatest element."""
    return _position("argmax", x, axis, keepdims)


def argmin(x: Like, axis: int | None = None, keepdims: bool = False) -> Tensor:
    """The position of the first least element."""
    return _position("argmin", x, axis, keepdims)


def cumsum(x: Like, axis: int | None = None, dtype: Any = None) -> Tensor:
    """Running sums."""
    return _along("cumsum", _accumulable(x, dtype, "cumsum"), axis)


def argsort(x: Like, axis: int | None = -1) -> Tensor:
    """The positions that sort an axis, ascending and stably."""
    return _along("argsort", x, axis)


def sort(x: Like, axis: int | None = -1) -> Tensor:
    """An axis in ascending order."""
    x, axis = (ravel(x), 0) if axis is None else (tensor(x, "sort"), axis)
    return take_along_axis(x, argsort(x, axis), axis)


def top_k(x: Like, k: int, axis: int = -1, *, largest: bool = True) -> tuple[Tensor, Tensor]:
    """The `k` greatest or least elements along an axis, the most extreme first, and their positions.

    It is much quicker than sorting. Of equal elements the earlier comes first, and NaN is the greatest.
    """
    x, k = tensor(x, "top_k"), as_int(k, "top_k", "k", range(2**63))
    positions = pure("top_k", x, axis=as_axis(axis, x.ndim, "top_k"), k=k, largest=bool(largest))
    return take_along_axis(x, positions, axis), positions


def matmul(a: Like, b: Like) -> Tensor:
    """`a @ b`, for vectors, matrices and stacks of matrices."""
    return pure("matmul", *promoted("matmul", a, b))


def dot(a: Like, b: Like) -> Tensor:
    """As `numpy.dot`: sums over the last axis of `a` and the last but one of `b`."""
    a, b = promoted("dot", a, b)
    if a.ndim == 0 or b.ndim == 0:
        return a * b
    if b.ndim <= 2:
        return matmul(a, b)
    columns = moveaxis(b, -2, 0)
    return reshape(matmul(a, reshape(columns, (size(b, -2), -1))), shape(a)[:-1] + shape(columns)[1:])


def outer(a: Like, b: Like) -> Tensor:
    """The product of each element of `a` with each element of `b`."""
    return expand_dims(ravel(a), 1) * ravel(b)
