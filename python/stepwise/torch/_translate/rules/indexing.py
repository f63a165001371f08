"""Reading and writing at positions that another tensor gives."""

from __future__ import annotations

from typing import Any

import stepwise as sw
from stepwise._ops.winners import first_greatest
from stepwise.torch._translate.rules.table import (
    Tensor,
    Unsupported,
    along,
    as_tensor,
    axis_of,
    checked,
    is_number,
    lookups,
    not_negative,
    rows_of,
    rule,
    with_gradient_of,
)


def _key(indices: list[Tensor | None]) -> tuple[Any, ...]:
    return tuple(slice(None) if index is None else index for index in indices)


def _positions(x: Tensor) -> Tensor:
    """The place of each element of `x` in `x.ravel()`."""
    return sw.arange(sw.size(x)).reshape(sw.shape(x))


def _overwrite(x: Tensor, ids: Tensor, values: Tensor, axis: int = 0) -> Tensor:
    """`sw.scatter`, but as in PyTorch a value gets its place's gradient even if a later one replaced it."""
    if x.dtype.kind != "f":
        return sw.scatter(x, ids, values, axis)
    zeroes = with_gradient_of(sw.zeros_like(values), sw.where(sw.isfinite(values), values, 0))
    return sw.scatter_add(sw.scatter(x, ids, sw.stop_gradient(values), axis), ids, zeroes, axis)


@rule("index.Tensor", "_unsafe_index.Tensor")
def index(x: Tensor, indices: list[Tensor | None]) -> Tensor:
    first = indices[0]
    if x in lookups.get() and len(indices) == 1 and first is not None and first.dtype.kind == "i":
        return rows_of(x, first)
    if isinstance(x, sw.Variable) and first is not None and first.dtype.kind == "i":
        # A lookup in a variable does not count negative ids from the end.
        indices = [sw.where(first < 0, first + len(x), first), *indices[1:]]
    return x[_key(indices)]


@rule("index_select")
def index_select(x: Tensor, dim: int, ids: Tensor) -> Tensor:
    if not x.ndim:
        return x
    return sw.gather(x, not_negative(ids.ravel()), dim) if axis_of(x, dim) else rows_of(x, ids.ravel())


@rule("index_put", "_unsafe_index_put")
def index_put(x: Tensor, indices: list[Tensor | None], values: Tensor, accumulate: bool) -> Tensor:
    values, write = values.astype(x.dtype), sw.scatter_add if accumulate else _overwrite
    given = [axis for axis, index in enumerate(indices) if index is not None]
    if len(given) == 1:
        axis, ids = given[0], indices[given[0]]
        assert ids is not None
        if ids.dtype.kind == "b" and all(length == 1 for length in values.shape):
            mask = sw.expand_dims(ids, range(ids.ndim, x.ndim - axis))
            return sw.where(mask, x + values.reshape(()) if accumulate else values.reshape(()), x)
        if ids.dtype.kind == "i":
            return write(x, ids, _without_leading_ones(values, x.ndim - 1 + ids.ndim), axis)
    places = _positions(x)[_key(indices)]
    return write(x.ravel(), places, _without_leading_ones(values, places.ndim)).reshape(sw.shape(x))


def _without_leading_ones(x: Tensor, rank: int) -> Tensor:
    return sw.squeeze(x, range(x.ndim - rank)) if x.ndim > rank else x


def _cut_to(x: Tensor, ids: Tensor, but: int | None = None) -> Tensor:
    """PyTorch lets the ids be shorter than `x` on any axis."""
    for axis in range(x.ndim):
        if axis != but and (x.shape[axis] is None or x.shape[axis] != ids.shape[axis]):
            x = along(x, axis, slice(sw.size(ids, axis)))
    return x


def _with_an_axis(x: Tensor) -> Tensor:
    return x if x.ndim else x.reshape(1)


@rule("gather")
def gather(x: Tensor, dim: int, ids: Tensor) -> Tensor:
    if 0 in ids.shape:
        return sw.zeros_like(ids, x.dtype)
    axis, places = axis_of(x, dim), not_negative(_with_an_axis(ids))
    taken = sw.take_along_axis(_cut_to(_with_an_axis(x), places, axis), places, axis)
    return taken if ids.ndim else taken.reshape(())


def _scattered(x: Tensor, dim: int, ids: Tensor, source: Any) -> tuple[Tensor, Tensor]:
    """The places in `x.ravel()` that a scatter writes, and what it writes there."""
    places = gather(_positions(x), dim, ids).ravel()
    if not isinstance(source, Tensor) or not source.ndim or 0 in ids.shape:
        value = 0 if 0 in ids.shape else source
        return places, sw.broadcast_to(as_tensor(value, x.dtype), [sw.size(places, 0)])
    return places, _cut_to(source, _with_an_axis(ids)).ravel()


@rule("scatter.src", "scatter.value")
def scatter(x: Tensor, dim: int, ids: Tensor, source: Any) -> Tensor:
    write = _overwrite if isinstance(source, Tensor) else sw.scatter
    return write(x.ravel(), *_scattered(x, dim, ids, source)).reshape(sw.shape(x))


@rule("scatter_add")
def scatter_add(x: Tensor, dim: int, ids: Tensor, source: Tensor) -> Tensor:
    return sw.scatter_add(x.ravel(), *_scattered(x, dim, ids, source)).reshape(sw.shape(x))


@rule("scatter_reduce.two")
def scatter_reduce(x: Tensor, dim: int, ids: Tensor, source: Tensor, how: str, include_self: bool) -> Tensor:
    (places, values), flat, count = _scattered(x, dim, ids, source), x.ravel(), sw.size(x)
    if include_self:
        places, values = sw.concatenate([sw.arange(count), places]), sw.concatenate([flat, values])
    members = sw.segment_sum(sw.ones_like(values), places, count)
    if how in ("amax", "amin"):
        # The least integer has no negative, but it has a complement.
        order = values if how == "amax" else -values if x.dtype.kind == "f" else ~values
        best = sw.pad(values, [(0, 1)])[first_greatest(order, places, count)]
        if x.dtype.kind == "f":
            # Equal values share the gradient, which their mean does.
            ties = values == best[places]
            shares = sw.segment_sum(ties.astype(x.dtype), places, count).clip(1)
            mean = sw.segment_sum(sw.where(ties, values, 0), places, count) / shares
            best = sw.where(shares > 1, mean, best)
    elif how in ("sum", "mean"):
        best = sw.segment_sum(values, places, count)
        if how == "mean":
            best = best / members.clip(1) if x.dtype.kind == "f" else best // members.clip(1)
    else:
        raise Unsupported(f"has no translation with reduce={how!r}")
    return sw.where(members > 0, best, flat).reshape(sw.shape(x))


@rule("index_add")
def index_add(x: Tensor, dim: int, ids: Tensor, source: Tensor, alpha: Any) -> Tensor:
    source = source if is_number(alpha, 1) else source * as_tensor(alpha, x.dtype)
    return sw.scatter_add(x, not_negative(ids.ravel()), source, dim) if x.ndim else x + source.reshape(())


@rule("index_fill.int_Scalar", "index_fill.int_Tensor")
def index_fill(x: Tensor, dim: int, ids: Tensor, value: Any) -> Tensor:
    filled = sw.scatter(_with_an_axis(x), ids.ravel(), as_tensor(value, x.dtype), dim)
    return filled if x.ndim else filled.reshape(())


@rule("one_hot")
def one_hot(labels: Tensor, classes: Any) -> Tensor:
    classes = labels.max() + 1 if is_number(classes, -1) else classes
    labels = checked(labels < classes, "a label is not less than the number of classes", not_negative(labels))
    return labels[..., None] == sw.arange(classes)


@rule("nonzero")
def nonzero(x: Tensor) -> Tensor:
    flat = sw.flatnonzero(x)
    columns: list[Tensor] = []
    if not x.ndim:
        return sw.zeros([sw.size(flat, 0), 0], "int64")
    for length in reversed(sw.shape(x)[1:]):
        flat, columns = flat // length, [flat % length, *columns]
    return sw.stack([flat, *columns], 1)


def _stretched(x: Tensor, mask: Tensor) -> tuple[Tensor, Tensor]:
    x = sw.where(mask, x, x)
    return x, sw.broadcast_to(mask, sw.shape(x))


@rule("masked_select")
def masked_select(x: Tensor, mask: Tensor) -> Tensor:
    x, mask = _stretched(x, mask)
    return x.ravel()[sw.flatnonzero(mask)]


@rule("masked_scatter")
def masked_scatter(x: Tensor, mask: Tensor, source: Tensor) -> Tensor:
    x, mask = _stretched(x, mask)
    places = sw.flatnonzero(mask)
    return sw.scatter(x.ravel(), places, source.ravel()[sw.arange(sw.size(places, 0))]).reshape(sw.shape(x))


def _sorted_places(bounds: Tensor, x: Tensor, right: bool) -> Tensor:
    """How many bounds, which lie along the last axis, are before each `x`."""
    x = x[..., None]
    return (~(bounds > x) if right else ~(bounds >= x)).sum(-1)


@rule("bucketize.Tensor")
def bucketize(x: Tensor, bounds: Tensor, _out_int32: bool, right: bool) -> Tensor:
    return _sorted_places(bounds, x, right)


@rule("searchsorted.Tensor")
def searchsorted(
    bounds: Tensor, x: Tensor, _out_int32: bool, right: bool, side: str | None, sorter: Tensor | None
) -> Tensor:
    # Counting needs no order, so the sorter makes no difference.
    return _sorted_places(bounds if bounds.ndim == 1 else bounds[..., None, :], x, right or side == "right")


@rule("bincount")
def bincount(ids: Tensor, weights: Tensor | None, least: Any) -> Tensor:
    count = sw.maximum(sw.pad(ids + 1, [(0, 1)]).max(), least)
    return sw.segment_sum(sw.ones_like(ids, "int64") if weights is None else weights, ids, count)


@rule("histc")
def histogram(x: Tensor, bins: int, low: float | Tensor, high: float | Tensor) -> Tensor:
    x = sw.stop_gradient(x.ravel())
    if low == high:
        low, high = x.min(), x.max()
        low, high = low - (low == high), high + (low == high)
    places = ((x - low) * bins / (high - low)).astype("int64").clip(0, bins - 1)
    return sw.segment_sum(((x >= low) & (x <= high)).astype("int64"), places, bins)


@rule("_unique2")
def unique(x: Tensor, _sorted: bool, wants_inverse: bool, wants_counts: bool) -> list[Tensor | None]:
    values, inverse, counts = sw.unique(x.ravel(), return_inverse=True, return_counts=True)
    return [values, inverse.reshape(sw.shape(x)) if wants_inverse else None, counts if wants_counts else None]
