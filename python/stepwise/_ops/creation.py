"""Making tensors. One that comes from no tensor of a graph belongs to none, and can be used in any."""

from __future__ import annotations

from typing import Any

import numpy as np

from stepwise._graph import dtypes
from stepwise._graph.nodes import host
from stepwise._graph.tensor import Tensor, emit
from stepwise._ops import base
from stepwise._ops.base import Like, ShapeLike, gaps, pure
from stepwise._ops.layout import broadcast_to, shape

__all__ = [
    "arange", "array", "asarray", "constant", "eye", "full", "full_like", "linspace", "ones", "ones_like",
    "zeros", "zeros_like",
]  # fmt: skip


def asarray(value: Like, dtype: Any = None) -> Tensor:
    """`value` as a tensor: an array or a number becomes a constant, and a list of tensors is stacked."""
    if dtype is None:
        return base.tensor(value, "asarray")
    dtype = dtypes.as_dtype(dtype, "asarray", stored=True)
    if isinstance(value, np.ndarray) and value.dtype.kind in "biuf":
        value = value.astype(dtype)
    x = base.tensor(value, "asarray")
    if x.dtype != dtype and x.dtype.kind == dtype.kind == "i" and not base.holds_tensors([value]):
        # Unlike a cast, this refuses a number that does not fit.
        return base.constant(value, dtype, "asarray")
    return base.cast(x, dtype)


array = constant = asarray


def full(shape: ShapeLike, fill_value: Like, dtype: Any = None) -> Tensor:
    """`fill_value` everywhere. A Python float gives float32, as `zeros` does."""
    default = dtypes.float32 if type(fill_value) is float else None
    return broadcast_to(asarray(fill_value, default if dtype is None else dtype), shape)


def zeros(shape: ShapeLike, dtype: Any = "float32") -> Tensor:
    """Zero everywhere."""
    return full(shape, np.zeros((), dtypes.as_dtype(dtype, "zeros")))


def ones(shape: ShapeLike, dtype: Any = "float32") -> Tensor:
    """One everywhere."""
    return full(shape, np.ones((), dtypes.as_dtype(dtype, "ones")))


def full_like(x: Like, fill_value: Like, dtype: Any = None) -> Tensor:
    """`fill_value` in the shape and type of `x`."""
    x = base.tensor(x, "full_like")
    fill, nodes = asarray(fill_value, x.dtype if dtype is None else dtype), host([x])
    # In the graph of `x` even if the shape is fixed, since a step may fetch it alone and still be fed `x`.
    return broadcast_to(emit(base.spec("identity"), [fill], nodes), shape(x))


def zeros_like(x: Like, dtype: Any = None) -> Tensor:
    """Zeroes in the shape and type of `x`."""
    return full_like(x, 0, dtype)


def ones_like(x: Like, dtype: Any = None) -> Tensor:
    """Ones in the shape and type of `x`."""
    return full_like(x, 1, dtype)


def arange(start: Like, stop: Like | None = None, step: Like = 1, dtype: Any = None) -> Tensor:
    """As `numpy.arange`. Integer bounds may be scalar tensors."""
    if stop is None and not isinstance(start, float) and isinstance(step, int) and step == 1:
        (length,), lengths = gaps([start if isinstance(start, Tensor) else max(start, 0)], "arange")
        return asarray(pure("arange", *lengths, length=length), dtype)
    start, stop = (0, start) if stop is None else (start, stop)
    if any(isinstance(bound, Tensor) for bound in (start, stop, step)):
        return asarray(arange(asarray(-((start - stop) // step)).clip(0)) * step + start, dtype)
    return asarray(np.arange(start, stop, step), dtype)


def linspace(start: float, stop: float, num: int = 50, dtype: Any = "float32") -> Tensor:
    """`num` evenly spaced numbers, with both ends included."""
    return asarray(np.linspace(start, stop, num), dtype)


def eye(n: int, m: int | None = None, dtype: Any = "float32") -> Tensor:
    """Ones on the diagonal, and zeroes elsewhere."""
    return asarray(arange(n)[:, None] == arange(n if m is None else m), dtype)
