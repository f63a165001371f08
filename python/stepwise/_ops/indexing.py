"""Reading and writing at positions that another tensor gives, and bags of different sizes."""

from __future__ import annotations

import functools
import operator
from typing import Any

from stepwise._graph import dtypes
from stepwise._graph.arguments import as_axis, as_int
from stepwise._graph.origin import graph_error
from stepwise._graph.tensor import Tensor, emit_all
from stepwise._graph.variable import Variable
from stepwise._ops import base
from stepwise._ops.base import Like, gaps, promoted, pure, spec, tensor
from stepwise._ops.creation import arange, ones_like
from stepwise._ops.elementwise import astype, check, maximum, where
from stepwise._ops.layout import broadcast_to, expand_dims, moveaxis, ravel, reshape, shape, size, slice_axis

__all__ = [
    "flatnonzero", "gather", "one_hot", "repeat", "scatter", "scatter_add", "segment_max", "segment_mean",
    "segment_sum", "take", "take_along_axis", "unique",
]  # fmt: skip


def gather(x: Like, ids: Like, axis: int = 0) -> Tensor:
    """The slices of `x` at `ids`, whose axes replace `axis`. An id out of range fails the step.

    Negative ids count from the end, except among the rows of a variable, where they are out of range.
    """
    x, ids = x if isinstance(x, Variable) else tensor(x, "gather"), base.indices(ids, "gather")
    axis = as_axis(axis, x.ndim, "gather")
    return x.gather(ids) if isinstance(x, Variable) and axis == 0 else pure("gather", x, ids, axis=axis)


def take(x: Like, indices: Like, axis: int | None = None) -> Tensor:
    """`gather`, but as in NumPy the default is to index the flattened tensor."""
    return gather(ravel(x), indices) if axis is None else gather(x, indices, axis)


def take_along_axis(x: Like, indices: Like, axis: int = -1) -> Tensor:
    """Picks along one axis, separately at each position of the others."""
    x, ids = tensor(x, "take_along_axis"), base.indices(indices, "take_along_axis")
    axis = as_axis(axis, x.ndim, "take_along_axis")
    if ids.ndim == x.ndim:
        x, ids = _stretched(x, ids, axis), _stretched(ids, x, axis)
    return pure("take_along_axis", x, ids, axis=axis)


def _stretched(x: Tensor, other: Tensor, but: int) -> Tensor:
    """Broadcasts `x` against a tensor of the same rank, on every axis but one."""
    short = [axis != but and x.shape[axis] == 1 != other.shape[axis] for axis in range(x.ndim)]
    return (
        broadcast_to(x, [size(other if s else x, axis) for axis, s in enumerate(short)]) if any(short) else x
    )


def scatter(x: Like, ids: Like, values: Like, axis: int = 0) -> Tensor:
    """A copy of `x` with `values` where `gather` would read. Of duplicate ids, the last wins."""
    return _scatter("scatter", x, ids, values, axis, add=False)


def scatter_add(x: Like, ids: Like, values: Like, axis: int = 0) -> Tensor:
    """A copy of `x` with `values` added where `gather` would read. Duplicate ids all count."""
    return _scatter("scatter_add", x, ids, values, axis, add=True)


def _scatter(name: str, x: Like, ids: Like, values: Like, axis: int, add: bool) -> Tensor:
    (x, values), ids = promoted(name, x, values), base.indices(ids, name)
    axis, lengths = as_axis(axis, x.ndim, name), shape(x)
    values = broadcast_to(values, lengths[:axis] + shape(ids) + lengths[axis + 1 :])
    return pure("scatter", x, ids, values, axis=axis, add=add)


def one_hot(ids: Like, num_classes: int, dtype: Any = "float32") -> Tensor:
    """A new last axis that is 1 at each id and 0 elsewhere. An id out of range fails the step."""
    depth = as_int(num_classes, "one_hot", "the number of classes", range(2**63))
    return pure("one_hot", tensor(ids, "one_hot"), depth=depth, dtype=dtypes.as_dtype(dtype, "one_hot").name)


def unique(x: Like, return_inverse: bool = False, return_counts: bool = False) -> Tensor | tuple[Tensor, ...]:
    """The distinct elements, ascending; if asked, each element's place among them, and their counts."""
    values, inverse = emit_all(spec("unique"), [tensor(x, "unique")])
    extras = [inverse] if return_inverse else []
    if return_counts:
        extras.append(segment_sum(ones_like(inverse), inverse, size(values, 0)))
    return (values, *extras) if extras else values


def segment_sum(data: Like, segment_ids: Like, num_segments: int | Tensor | None = None) -> Tensor:
    """Row `i` is the sum of the rows of `data` whose id is `i`. The ids need not be sorted.

    Without `num_segments`, there are just enough for the greatest id.
    """
    return _by_segment("segment_sum", data, segment_ids, num_segments)


def segment_max(data: Like, segment_ids: Like, num_segments: int | Tensor | None = None) -> Tensor:
    """Row `i` is the elementwise maximum of the rows of `data` whose id is `i`. See `segment_sum`.

    An empty segment gives the type's least value, which for floats is minus infinity, and a NaN gives NaN.
    Elements that tie share the gradient equally.
    """
    return _by_segment("segment_max", data, segment_ids, num_segments)


def _by_segment(name: str, data: Like, segment_ids: Like, num_segments: int | Tensor | None) -> Tensor:
    data, ids = tensor(data, name), base.indices(segment_ids, name)
    if num_segments is None:
        num_segments = pure("pad", ravel(ids + 1), widths=[(0, 1)]).max()
    (segments,), lengths = gaps([num_segments], name)
    return pure(name, data, ids, *lengths, segments=segments)


def segment_mean(data: Like, segment_ids: Like, num_segments: int | Tensor | None = None) -> Tensor:
    """`segment_sum`, divided by the size of each segment. An empty one gives 0."""
    (data,) = promoted("segment_mean", data, floating=True)
    sums = segment_sum(data, segment_ids, num_segments)
    counts = segment_sum(ones_like(segment_ids, data.dtype), segment_ids, size(sums, 0))
    return sums / expand_dims(maximum(counts, 1), range(1, sums.ndim))


def repeat(x: Like, repeats: Like, axis: int | None = None) -> Tensor:
    """Repeats each slice of an axis. `repeat(arange(n), lengths)` gives the segment ids of `n` bags."""
    x, axis = (ravel(x), 0) if axis is None else (tensor(x, "repeat"), axis)
    length = size(x, axis)
    if isinstance(repeats, int) and isinstance(length, int):
        return gather(
            x, arange(length * as_int(repeats, "repeat", "a count", range(2**63))) // max(repeats, 1), axis
        )
    counts = base.indices(repeats, "repeat")
    counts = broadcast_to(counts, [length]) if counts.shape in ((), (1,)) else counts
    return moveaxis(pure("repeat", moveaxis(x, axis, 0), counts), 0, axis)


def flatnonzero(x: Like) -> Tensor:
    """The positions of the true elements of the flattened tensor."""
    mask = astype(ravel(x), bool)
    return pure("repeat", arange(size(mask, 0)), astype(mask, "int64"))


def index(x: Tensor, key: Any) -> Tensor:
    """`x[key]`, as in NumPy: integers, slices, None, Ellipsis, arrays of positions and boolean masks."""
    items = [_index_item(item) for item in (key if isinstance(key, tuple) else (key,))]
    # As in NumPy, integers count as arrays once there is one, and None and Ellipsis keep arrays apart.
    picks = [position for position, item in enumerate(items) if isinstance(item, int | Tensor)]
    apart = any(isinstance(item, Tensor) for item in items) and picks[-1] - picks[0] >= len(picks)
    x, items = _without_masks(x, _without_ellipsis(x, items))
    # Rows are picked before anything else is done, so that a variable is looked up and not read whole.
    if items and not any(isinstance(item, Tensor) for item in items[1:]):
        if isinstance(items[0], Tensor):
            return index(gather(x, items[0]), (*[slice(None)] * items[0].ndim, *items[1:]))
        if isinstance(items[0], int):
            return index(gather(x, _position(x, 0, items[0])), tuple(items[1:]))
    if isinstance(x, Variable) and items and isinstance(ids := items[0], Tensor):
        x, items[0] = x.gather(ravel(ids)), reshape(arange(size(ids)), shape(ids))
    x = expand_dims(x, [axis for axis, item in enumerate(items) if item is None])
    for axis, item in enumerate(items):
        x = _sliced(x, axis, item) if isinstance(item, slice) else x
    chosen = {axis: item for axis, item in enumerate(items) if isinstance(item, int | Tensor)}
    integers = {axis: item for axis, item in chosen.items() if isinstance(item, int)}
    if len(integers) < len(chosen):
        return _pick_together(x, chosen, 0 if apart else min(chosen))
    for axis, item in reversed(integers.items()):
        x = gather(x, _position(x, axis, item), axis)
    return x


def _sliced(x: Tensor, axis: int, part: slice) -> Tensor:
    """A slice, whose start and stop may be integer scalar tensors."""
    if not isinstance(part.start, Tensor) and not isinstance(part.stop, Tensor):
        return slice_axis(x, axis, part)
    length, step = size(x, axis), 1 if part.step is None else as_int(part.step, "slice", "the step")
    if not step:
        raise graph_error("slice", "the step cannot be 0")

    def clamped(bound: Any, default: int | Tensor) -> int | Tensor:
        if bound is None:
            return default
        if (bound := tensor(bound, "slice")).ndim or bound.dtype.kind != "i":
            raise graph_error("slice", f"a bound must be an integer scalar, not {bound!r}")
        bound = astype(bound, "int64")
        return where(bound < 0, bound + length, bound).clip(*limits)

    limits = (0, length) if step > 0 else (-1, length - 1)
    start, stop = limits if step > 0 else reversed(limits)
    return gather(x, arange(clamped(part.start, start), clamped(part.stop, stop), step), axis)


def _index_item(item: Any) -> Any:
    if item is None or item is Ellipsis or isinstance(item, slice | Tensor):
        return item
    if hasattr(item, "__index__") and not getattr(item, "ndim", 0) and not isinstance(item, bool):
        return as_int(item, "index", "a position")
    return base.indices(item, "index")


def _is_mask(item: Any) -> bool:
    return isinstance(item, Tensor) and item.dtype == dtypes.bool_


def _without_ellipsis(x: Tensor, items: list[Any]) -> list[Any]:
    used = sum(item.ndim if _is_mask(item) else item is not None and item is not Ellipsis for item in items)
    if used > x.ndim or sum(item is Ellipsis for item in items) > 1:
        raise graph_error("index", f"too many indices for {x!r}")
    rest = [slice(None)] * (x.ndim - used)
    return [part for item in items for part in (rest if item is Ellipsis else [item])]


def _without_masks(x: Tensor, items: list[Any]) -> tuple[Tensor, list[Any]]:
    """Flattens the axes under each mask, which becomes positions."""
    plain, axis = [], 0
    for item in items:
        if _is_mask(item):
            lengths, end = shape(x), axis + item.ndim
            for have, want in zip(shape(item), lengths[axis:end], strict=True):
                if isinstance(fits := have == want, Tensor):
                    item = check(fits, "the mask does not have the shape of what it indexes", item)
                elif not fits:
                    raise graph_error("index", f"a mask of shape {item.shape} does not fit {x!r}")
            if item.ndim != 1:
                x = reshape(x, (*lengths[:axis], size(item), *lengths[end:]))
            item = flatnonzero(item)
        plain.append(item)
        axis += item is not None
    return x, plain


def _position(x: Tensor, axis: int, position: int) -> int:
    length = x.shape[axis]
    if length is not None and not -length <= position < length:
        raise graph_error("index", f"{position} is out of range for axis {axis} of {x!r}")
    return position if length is None else position % length


def _pick_together(x: Tensor, chosen: dict[int, int | Tensor], destination: int) -> Tensor:
    """Indexes several axes at once, as one flattened axis that is first moved to `destination`."""
    if len(chosen) == 1:
        ((axis, ids),) = chosen.items()
        return gather(x, ids, axis)
    flat: int | Tensor = 0
    lengths = [size(x, axis) for axis in chosen]
    for (axis, ids), length in zip(chosen.items(), lengths, strict=True):
        ids = tensor(_position(x, axis, ids) if isinstance(ids, int) else ids, "index")
        if ids.dtype.kind != "i":
            raise graph_error("index", f"positions must be integers, not {ids!r}")
        ids = astype(ids, "int64")
        ids = check((ids >= -length) & (ids < length), f"an index is out of range for axis {axis}", ids)
        flat = flat * length + where(ids < 0, ids + length, ids)
    end = destination + len(chosen)
    x = moveaxis(x, list(chosen), range(destination, end))
    whole = shape(x)
    x = reshape(x, (*whole[:destination], functools.reduce(operator.mul, lengths), *whole[end:]))
    return gather(x, flat, destination)
