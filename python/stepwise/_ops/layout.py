"""Shapes, and functions that move elements by rules that do not depend on their values."""

from __future__ import annotations

import itertools
import math
from collections.abc import Sequence
from typing import Any

import numpy as np

from stepwise._graph.arguments import as_axes, as_axis, as_int, as_lengths, as_tuple
from stepwise._graph.origin import graph_error
from stepwise._graph.tensor import Axes, Tensor
from stepwise._ops.base import Like, ShapeLike, gaps, promoted, pure, tensor

__all__ = [
    "broadcast_to", "concat", "concatenate", "expand_dims", "flip", "moveaxis", "pad", "ravel", "reshape",
    "shape", "size", "split", "squeeze", "stack", "swapaxes", "tile", "transpose",
]  # fmt: skip


def size(x: Like, axis: int | None = None) -> int | Tensor:
    """The number of elements, or the length of one axis: an int if it is fixed, or else an int64 scalar."""
    x = tensor(x, "size")
    if axis is None:
        return math.prod(shape(x))
    axis = as_axis(axis, x.ndim, "size")
    return pure("dim", x, axis=axis) if x.shape[axis] is None else x.shape[axis]


def shape(x: Like) -> tuple[int | Tensor, ...]:
    """`x.shape`, with a scalar tensor for each length that varies. It can be used wherever a shape is."""
    x = tensor(x, "shape")
    return tuple(size(x, axis) for axis in range(x.ndim))


def reshape(x: Like, shape: ShapeLike) -> Tensor:
    """The same elements under another shape. One length may be -1, for whatever is left."""
    fixed, lengths = gaps(shape, "reshape", least=-1)
    return pure("reshape", tensor(x, "reshape"), *lengths, shape=fixed)


def ravel(x: Like) -> Tensor:
    """The elements as a vector."""
    x = tensor(x, "ravel")
    return x if x.ndim == 1 else reshape(x, -1)


def expand_dims(x: Like, axis: int | Sequence[int]) -> Tensor:
    """Inserts axes of length 1."""
    x, axes = tensor(x, "expand_dims"), as_tuple(axis)
    return pure("expand_dims", x, axes=as_axes(axes, x.ndim + len(axes), "expand_dims")) if axes else x


def squeeze(x: Like, axis: Axes = None) -> Tensor:
    """Removes axes of length 1: by default, all that are known to have it."""
    x = tensor(x, "squeeze")
    axes = [number for number, length in enumerate(x.shape) if length == 1] if axis is None else axis
    return pure("squeeze", x, axes=as_axes(axes, x.ndim, "squeeze"))


def transpose(x: Like, axes: Sequence[int] | None = None) -> Tensor:
    """Reorders the axes: by default, reverses them."""
    x = tensor(x, "transpose")
    order = as_axes(range(x.ndim)[::-1] if axes is None else axes, x.ndim, "transpose")
    return x if order == list(range(x.ndim)) else pure("transpose", x, axes=order)


def swapaxes(x: Like, axis1: int, axis2: int) -> Tensor:
    """Exchanges two axes."""
    x = tensor(x, "swapaxes")
    one, other = as_axis(axis1, x.ndim, "swapaxes"), as_axis(axis2, x.ndim, "swapaxes")
    return transpose(x, [{one: other, other: one}.get(axis, axis) for axis in range(x.ndim)])


def moveaxis(x: Like, source: int | Sequence[int], destination: int | Sequence[int]) -> Tensor:
    """Moves axes to new positions, keeping the order of the others."""
    x = tensor(x, "moveaxis")
    sources, destinations = as_axes(source, x.ndim, "moveaxis"), as_axes(destination, x.ndim, "moveaxis")
    if len(sources) != len(destinations):
        raise graph_error("moveaxis", "each axis needs one destination")
    order = [axis for axis in range(x.ndim) if axis not in sources]
    for position, axis in sorted(zip(destinations, sources, strict=True)):
        order.insert(position, axis)
    return transpose(x, order)


def broadcast_to(x: Like, shape: ShapeLike) -> Tensor:
    """`x` stretched to a shape."""
    x, (fixed, lengths) = tensor(x, "broadcast_to"), gaps(shape, "broadcast_to")
    return x if not lengths and tuple(fixed) == x.shape else pure("broadcast_to", x, *lengths, shape=fixed)


def concatenate(parts: Sequence[Like], axis: int | None = 0) -> Tensor:
    """The parts end to end, along an axis that they have."""
    parts = _parts("concatenate", parts)
    if axis is None:
        return concatenate([ravel(part) for part in parts])
    return pure("concat", *parts, axis=as_axis(axis, parts[0].ndim, "concatenate"))


concat = concatenate


def stack(parts: Sequence[Like], axis: int = 0) -> Tensor:
    """The parts side by side, along a new axis."""
    return concatenate([expand_dims(part, axis) for part in _parts("stack", parts)], axis)


def _parts(operation: str, parts: Sequence[Like]) -> list[Tensor]:
    tensors = promoted(operation, *parts)
    if not tensors:
        raise graph_error(operation, "it needs at least one tensor")
    return tensors


def slice_axis(x: Tensor, axis: int, part: slice) -> Tensor:
    """A Python slice of one axis."""
    bounds = (part.start, part.stop, part.step)
    start, stop, step = (None if bound is None else as_int(bound, "slice", "a bound") for bound in bounds)
    if start is None and stop is None and step in (None, 1):
        return x
    return pure("slice", x, axis=axis, start=start, stop=stop, step=1 if step is None else step)


def split(x: Like, indices_or_sections: int | Sequence[int], axis: int = 0) -> list[Tensor]:
    """Cuts an axis at some positions, or into a number of equal parts."""
    x = tensor(x, "split")
    cuts: Any = indices_or_sections  # Either form may also come as a NumPy array.
    axis = as_axis(axis, x.ndim, "split")
    if np.ndim(cuts) == 0:
        count, length = as_int(cuts, "split", "the number of parts", range(1, 2**31)), x.shape[axis]
        if length is None or length % count:
            raise graph_error("split", f"axis {axis} of {x!r} does not divide into {count} equal parts")
        cuts = [length // count * part for part in range(1, count)]
    return [slice_axis(x, axis, slice(*bounds)) for bounds in itertools.pairwise([None, *cuts, None])]


def flip(x: Like, axis: Axes = None) -> Tensor:
    """Reverses the order along some axes."""
    x = tensor(x, "flip")
    for number in as_axes(axis, x.ndim, "flip"):
        x = slice_axis(x, number, slice(None, None, -1))
    return x


def tile(x: Like, reps: ShapeLike) -> Tensor:
    """Repeats the whole tensor along each axis."""
    x = tensor(x, "tile")
    counts = tuple(n if isinstance(n, Tensor) else as_lengths(n, "tile")[0] for n in as_tuple(reps))
    x = expand_dims(x, range(len(counts) - x.ndim))
    pairs = list(zip((1,) * (x.ndim - len(counts)) + counts, shape(x), strict=True))
    stretched = broadcast_to(expand_dims(x, range(0, 2 * x.ndim, 2)), [n for pair in pairs for n in pair])
    return reshape(
        stretched,
        [length if isinstance(count, int) and count == 1 else count * length for count, length in pairs],
    )


def pad(x: Like, pad_width: Any) -> Tensor:
    """Puts zeroes around it: one width, one (before, after) pair, or a pair for each axis."""
    x = tensor(x, "pad")
    try:
        widths = np.broadcast_to(pad_width, (x.ndim, 2))
    except ValueError:
        raise graph_error("pad", f"{pad_width!r} is not a pair of widths for each axis of {x!r}") from None
    return pure("pad", x, widths=[as_lengths(pair, "pad") for pair in widths])
