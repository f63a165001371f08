"""Making tensors, moving their elements, and asking for their lengths."""

from __future__ import annotations

import itertools
from typing import Any

import numpy as np

import stepwise as sw
from stepwise.torch._program import OPERATORS
from stepwise.torch._translate.rules.table import (
    Call,
    Length,
    Tensor,
    along,
    as_tensor,
    axis_of,
    fixed,
    is_number,
    rule,
)

_UNBOUNDED = 2**62
"""PyTorch writes a slice with no end as one that ends at the greatest integer."""


@rule("alias", "clone", "_to_copy", "lift_fresh_copy", "prims::convert_element_type")
def unchanged(x: Tensor) -> Tensor:
    return x


@rule("stepwise::stop_gradient", "detach")
def stop_gradient(x: Tensor) -> Tensor:
    return sw.stop_gradient(x) if x.dtype.kind == "f" else x


@rule("_assert_tensor_metadata", "sym_constrain_range_for_size", "sym_constrain_range")
def compiler_hint() -> None:
    return None


@rule("_assert_scalar", "_assert_async.msg")
def assertion(condition: Any, message: str, *, call: Call) -> None:
    if isinstance(condition, Tensor):
        condition = condition.astype(bool).all() if condition.ndim else condition.astype(bool)
    # The exporter's own messages name only its symbols, and one check for all of them is cheaper.
    is_generated = message.startswith("Runtime assertion failed")
    call.context.require(
        condition, "the module was given lengths that it cannot take" if is_generated else message
    )


@rule("sym_size.int")
def size(x: Tensor, dim: int) -> Length:
    return sw.size(x, dim)


@rule("sym_numel")
def count(x: Tensor) -> Length:
    return sw.size(x)


@rule("_local_scalar_dense", "item")
def item(x: Tensor) -> Tensor:
    scalar = sw.stop_gradient(x.reshape(())) if x.dtype.kind == "f" else x.reshape(())
    return scalar.astype({"b": "bool", "i": "int64", "f": "float64"}[x.dtype.kind])


@rule("full")
def full(shape: list[Length], value: Any, *, call: Call) -> Tensor:
    return sw.broadcast_to(as_tensor(value, call.dtype), shape)


@rule("empty.memory_format", "empty_strided", "empty_permuted")
def empty(shape: list[Length], *, call: Call) -> Tensor:
    return full(shape, 0, call=call)


@rule("full_like", "fill.Scalar", "copy")
def full_like(x: Tensor, value: Any, *, call: Call) -> Tensor:
    if isinstance(value, Tensor) and value.ndim > x.ndim:
        value = sw.squeeze(value, range(value.ndim - x.ndim))
    return full(list(sw.shape(x)), value, call=call)


@rule("scalar_tensor")
def scalar_tensor(value: Any, *, call: Call) -> Tensor:
    return as_tensor(value, call.dtype)


@rule("arange.start_step")
def arange(start: Any, end: Any, step: Any) -> Tensor:
    if is_number(start, 0) and is_number(step, 1) and not isinstance(end, float):
        return sw.arange(end)
    return sw.arange(start, end, step)


@rule("prims::iota")
def iota(length: Length, start: Any, step: Any) -> Tensor:
    return sw.arange(length) * step + start


@rule("view", "_unsafe_view", "view_copy")
def view(x: Tensor, shape: list[Length]) -> Tensor:
    is_same = len(shape) == x.ndim and all(map(is_number, shape, x.shape))
    return x if is_same else x.reshape(shape)


@rule("expand")
def expand(x: Tensor, shape: list[Length]) -> Tensor:
    added = len(shape) - x.ndim
    # Only an axis of length 1 can be stretched, and PyTorch has seen to it that the others agree.
    if not added and all(
        have != 1 or is_number(want, 1) or is_number(want, -1)
        for have, want in zip(x.shape, shape, strict=True)
    ):
        return x
    return sw.broadcast_to(
        x, [sw.size(x, at - added) if is_number(n, -1) else n for at, n in enumerate(shape)]
    )


@rule("permute")
def permute(x: Tensor, dims: list[int], *, call: Call) -> Tensor:
    order = [dim % x.ndim for dim in dims]
    if order == [*range(x.ndim - 2), x.ndim - 1, x.ndim - 2]:
        result = sw.transpose(x, order)
        call.context.transposes[result] = x
        return result
    return sw.transpose(x, order)


@rule("unsqueeze")
def unsqueeze(x: Tensor, dim: int) -> Tensor:
    return sw.expand_dims(x, dim)


@rule("squeeze.dim", "squeeze.dims")
def squeeze(x: Tensor, dims: int | list[int]) -> Tensor:
    dims = [dims] if isinstance(dims, int) else dims
    ones = [dim for dim in dims if x.ndim and x.shape[dim] == 1]
    return sw.squeeze(x, ones) if ones else x


@rule("cat")
def concatenate(parts: list[Tensor], dim: int, *, call: Call) -> Tensor:
    # PyTorch lets an empty vector stand beside tensors of any rank.
    parts = call.cast(*([x for x in parts if x.shape != (0,)] or parts[:1]))
    return parts[0] if len(parts) == 1 else sw.concatenate(parts, dim)


def _slice(start: Length | None, end: Length | None, step: int) -> slice:
    is_open = isinstance(end, int) and end >= _UNBOUNDED
    return slice(None if is_number(start, 0) else start, None if is_open else end, fixed(step, "its step"))


@rule("slice.Tensor")
def slice_(x: Tensor, dim: int, start: Length | None, end: Length | None, step: int) -> Tensor:
    return along(x, axis_of(x, dim), _slice(start, end, step))


@rule("select.int")
def select(x: Tensor, dim: int, index: Length) -> Tensor:
    axis = axis_of(x, dim)
    if isinstance(index, Tensor):
        return sw.gather(sw.identity(x), index, axis)
    # A slice copies whole runs, and has a cheaper gradient than a gather.
    return sw.squeeze(along(x, axis, slice(index, index + 1 or None)), axis)


@rule("split_with_sizes", "unsafe_split_with_sizes", "split_with_sizes_copy")
def split(x: Tensor, sizes: list[Length], dim: int) -> list[Tensor]:
    bounds = itertools.pairwise(itertools.accumulate(sizes, initial=0))
    return [slice_(x, dim, start, end, 1) for start, end in bounds]


@rule("slice_scatter")
def slice_scatter(
    x: Tensor, part: Tensor, dim: int, start: Length | None, end: Length | None, step: int
) -> Tensor:
    axis, part, where = axis_of(x, dim), part.astype(x.dtype), _slice(start, end, step)
    length = x.shape[axis]
    if step == 1 and length is not None and not any(isinstance(n, Tensor) for n in (start, end)):
        first, last, _ = where.indices(length)
        pieces = [along(x, axis, slice(first)), part, along(x, axis, slice(max(first, last), None))]
        return sw.concatenate([piece for piece in pieces if piece is part or piece.shape[axis]], axis)
    return sw.scatter(x, sw.arange(sw.size(x, axis))[where], part, axis)


@rule("select_scatter")
def select_scatter(x: Tensor, part: Tensor, dim: int, index: Length) -> Tensor:
    return sw.scatter(x, index, part.astype(x.dtype), axis_of(x, dim))


@rule("flip")
def flip(x: Tensor, dims: list[int]) -> Tensor:
    return sw.flip(x, dims) if x.ndim and dims else x


@rule("repeat")
def repeat(x: Tensor, counts: list[Length]) -> Tensor:
    return sw.tile(x, counts)


@rule("repeat_interleave.Tensor")
def repeat_interleave(counts: Tensor) -> Tensor:
    return sw.repeat(sw.arange(sw.size(counts, 0)), counts)


@rule("constant_pad_nd")
def pad(x: Tensor, widths: list[Length], value: Any) -> Tensor:
    for back, (before, after) in enumerate(zip(widths[::2], widths[1::2], strict=True)):
        axis, sides = x.ndim - 1 - back, []
        for width in (before, after):
            shape = [OPERATORS["sym_max"](width, 0) if at == axis else n for at, n in enumerate(sw.shape(x))]
            is_empty = is_number(shape[axis], 0)
            sides.append([] if is_empty else [sw.broadcast_to(as_tensor(value, x.dtype), shape)])
        length = sw.size(x, axis)
        x = sw.concatenate([*sides[0], x, *sides[1]], axis) if any(sides) else x
        # A negative width cuts instead.
        if not all(isinstance(width, int) and width >= 0 for width in (before, after)):
            start = OPERATORS["sym_max"](-before, 0)
            x = along(x, axis, slice(start, start + before + length + after))
    return x


def _pad_from_within(reflect: bool) -> Any:
    def pad_from_within(x: Tensor, widths: list[Length]) -> Tensor:
        for back, (before, after) in enumerate(zip(widths[::2], widths[1::2], strict=True)):
            axis = x.ndim - 1 - back
            last = sw.size(x, axis) - 1
            places = sw.arange(before + last + 1 + after) - before
            x = sw.gather(x, last - abs(last - abs(places)) if reflect else places.clip(0, last), axis)
        return x

    return pad_from_within


rule(*(f"reflection_pad{rank}d" for rank in (1, 2, 3)))(_pad_from_within(reflect=True))
rule(*(f"replication_pad{rank}d" for rank in (1, 2, 3)))(_pad_from_within(reflect=False))


@rule("unfold", "unfold_copy")
def unfold(x: Tensor, dim: int, size: int, step: int) -> Tensor:
    if not x.ndim:
        return x.reshape(1)[:size]
    axis = axis_of(x, dim)
    starts = sw.arange((sw.size(x, axis) - size) // step + 1) * step
    return sw.moveaxis(sw.gather(x, starts[:, None] + sw.arange(size), axis), axis + 1, -1)


def _diagonal_places(x: Tensor, offset: int, dim1: int, dim2: int) -> tuple[Tensor, Tensor]:
    """`x` with the two axes flattened into its last, and the diagonal's places on that."""
    x = sw.moveaxis(x, [dim1, dim2], [-2, -1])
    *rest, rows, columns = sw.shape(x)
    row, column = max(-offset, 0), max(offset, 0)
    count = OPERATORS["sym_max"](OPERATORS["sym_min"](rows - row, columns - column), 0)
    return x.reshape([*rest, rows * columns]), sw.arange(count) * (columns + 1) + (row * columns + column)


@rule("diagonal", "diagonal_copy")
def diagonal(x: Tensor, offset: int, dim1: int, dim2: int) -> Tensor:
    return sw.gather(*_diagonal_places(x, offset, dim1, dim2), axis=-1)


@rule("diagonal_scatter")
def diagonal_scatter(x: Tensor, part: Tensor, offset: int, dim1: int, dim2: int) -> Tensor:
    flat, places = _diagonal_places(x, offset, dim1, dim2)
    shape = sw.shape(sw.moveaxis(x, [dim1, dim2], [-2, -1]))
    return sw.moveaxis(sw.scatter(flat, places, part, -1).reshape(shape), [-2, -1], [dim1, dim2])


@rule("triu_indices")
def triu_indices(rows: int, columns: int, offset: int) -> Tensor:
    return sw.asarray(np.array(np.triu_indices(fixed(rows, "its size"), offset, fixed(columns, "its size"))))


@rule("tril_indices")
def tril_indices(rows: int, columns: int, offset: int) -> Tensor:
    return sw.asarray(np.array(np.tril_indices(fixed(rows, "its size"), offset, fixed(columns, "its size"))))
