"""Reading and writing at positions that another tensor gives."""

from __future__ import annotations

import math
from collections.abc import Sequence

import stepwise as sw
from stepwise.onnx._rules.table import Bounds, Number, Tensor, fixed_length, rule
from stepwise.onnx._values import Lacking


@rule("Gather")
def gather(x: Tensor, ids: Tensor, *, axis: int = 0) -> Tensor:
    if isinstance(x, sw.Variable) and axis % x.ndim == 0:
        # ONNX counts negative ids from the end, which a lookup does not.
        return x[sw.where(ids < 0, ids + len(x), ids)]
    return sw.gather(x, ids, axis)


@rule("GatherElements")
def gather_elements(x: Tensor, ids: Tensor, *, axis: int = 0) -> Tensor:
    return sw.ravel(x)[_element_positions(x, ids, axis)]


@rule("GatherND")
def gather_nd(x: Tensor, ids: Tensor, *, batch_dims: int = 0) -> Tensor:
    coordinates = [_counting(x, axis, ids.ndim - 1) for axis in range(batch_dims)] + _columns(ids)
    return _merged(x, len(coordinates))[_flat(x, coordinates)]


@rule("ScatterElements")
def scatter_elements(
    x: Tensor, ids: Tensor, updates: Tensor, *, axis: int = 0, reduction: str = "none"
) -> Tensor:
    positions = _element_positions(x, ids, axis)
    return _scatter(x.ravel(), positions.ravel(), updates.ravel(), reduction).reshape(sw.shape(x))


@rule("ScatterND")
def scatter_nd(x: Tensor, ids: Tensor, updates: Tensor, *, reduction: str = "none") -> Tensor:
    coordinates = _columns(ids)
    rows, positions = _merged(x, len(coordinates)), _flat(x, coordinates).ravel()
    return _scatter(rows, positions, _merged(updates, ids.ndim - 1), reduction).reshape(sw.shape(x))


def _scatter(rows: Tensor, ids: Tensor, updates: Tensor, reduction: str) -> Tensor:
    if reduction in ("none", "add"):
        return (sw.scatter if reduction == "none" else sw.scatter_add)(rows, ids, updates)
    if reduction == "mean":
        sums, counts = sw.scatter_add(rows, ids, updates), sw.scatter_add(sw.ones_like(rows), ids, 1)
        return sums / counts if rows.dtype.kind == "f" else sums // counts
    combine = {"mul": sw.multiply, "max": sw.maximum, "min": sw.minimum}.get(reduction)
    if combine is None:
        raise Lacking(f"the reduction {reduction!r}")

    def apply(rows: Tensor, update: tuple[Tensor, Tensor]) -> tuple[Tensor, None]:
        return sw.scatter(rows, update[0], combine(rows[update[0]], update[1])), None

    return sw.scan(apply, rows, (ids, updates))[0]


def _columns(ids: Tensor) -> list[Tensor]:
    return [ids[..., column] for column in range(fixed_length(ids, -1))]


def _counting(x: Tensor, axis: int, rank: int) -> Tensor:
    """The positions along an axis of `x`, on that axis of a tensor of some rank."""
    return sw.expand_dims(sw.arange(sw.size(x, axis)), [other for other in range(rank) if other != axis])


def _element_positions(x: Tensor, ids: Tensor, axis: int) -> Tensor:
    return _flat(x, [ids if at == axis % x.ndim else _counting(ids, at, x.ndim) for at in range(x.ndim)])


def _merged(x: Tensor, axes: int) -> Tensor:
    """With its first so many axes as one."""
    lengths = sw.shape(x)
    return sw.reshape(x, (math.prod(lengths[:axes]), *lengths[axes:]))


def _flat(x: Tensor, coordinates: Sequence[Tensor]) -> Tensor:
    """Positions in `_merged(x)`."""
    flat = sw.asarray(0)
    for axis, ids in enumerate(coordinates):
        length = sw.size(x, axis)
        ids = sw.check((ids >= -length) & (ids < length), f"an index is out of range for axis {axis}", ids)
        flat = flat * length + sw.where(ids < 0, ids + length, ids)
    return flat


@rule("OneHot")
def one_hot(ids: Tensor, depth: Number, values: Tensor, *, axis: int = -1) -> Tensor:
    ids, depth = ids.astype("int64"), int(depth)
    hot = sw.where(ids < 0, ids + depth, ids)[..., None] == sw.arange(depth)
    return sw.moveaxis(sw.where(hot, values[1], values[0]), -1, axis)


@rule("TopK")
def top_k(x: Tensor, k: Bounds, *, axis: int = -1, largest: int = 1, sorted: int = 1) -> list[Tensor]:
    if isinstance(k[0], int):
        return list(sw.top_k(x, k[0], axis, largest=bool(largest)))
    order = sw.argsort(sw.flip(x, axis) if largest else x, axis)
    if largest:
        # Flipped twice, so that of equal elements the first still comes first.
        order = sw.size(x, axis) - 1 - sw.flip(order, axis)
    order = sw.gather(order, sw.arange(k[0]), axis)
    return [sw.take_along_axis(x, order, axis), order]


@rule("NonZero")
def non_zero(x: Tensor) -> Tensor:
    flat, lengths = sw.flatnonzero(x), sw.shape(x)
    if not lengths:
        return sw.zeros((0, sw.size(flat)), "int64")
    return sw.stack([flat // math.prod(lengths[axis + 1 :]) % lengths[axis] for axis in range(x.ndim)])


@rule("Compress")
def compress(x: Tensor, condition: Tensor, *, axis: int | None = None) -> Tensor:
    return sw.take(x, sw.flatnonzero(condition), axis)
