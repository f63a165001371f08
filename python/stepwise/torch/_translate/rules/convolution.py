"""Convolutions and pooling.

Each puts the channels last and flattens the positions, so that every window is a gather of whole rows. A
convolution is then one matrix product.
"""

from __future__ import annotations

import math
from typing import Any, NamedTuple

import numpy as np

import stepwise as sw
from stepwise.torch._program import OPERATORS
from stepwise.torch._translate.rules.layout import pad
from stepwise.torch._translate.rules.networks import multiply
from stepwise.torch._translate.rules.table import Length, Tensor, as_tensor, fixed, is_number, product, rule


class _Axis(NamedTuple):
    """How windows lie along one axis."""

    length: Length
    kernel: int
    stride: int
    padding: int
    dilation: int

    def count(self, ceil: bool = False) -> Length:
        """How many windows there are. With `ceil` the last may overhang, if it starts before the end."""
        slack = self.length + 2 * self.padding - self.dilation * (self.kernel - 1) - 1
        if not ceil:
            return slack // self.stride + 1
        return (
            OPERATORS["sym_min"](-(-slack // self.stride), (self.length + self.padding - 1) // self.stride)
            + 1
        )


def _axes(lengths: Any, *settings: list[int]) -> list[_Axis]:
    """A setting may be given once for all axes."""
    spread = [list(it) * len(lengths) if len(it) == 1 else fixed(list(it), "its window") for it in settings]
    return [_Axis(*values) for values in zip(lengths, *spread, strict=True)]


def _windows(axes: list[_Axis], counts: list[Length]) -> Any:
    """For each window and each of its taps, the flat position that it reads, or -1 for padding."""
    is_fixed = all(isinstance(n, int) for n in [*counts, *(axis.length for axis in axes)])
    module, rank = np if is_fixed else sw, len(axes)
    flat, is_inside = 0, True
    for number, (axis, count) in enumerate(zip(axes, counts, strict=True)):
        places = module.arange(count)[:, None] * axis.stride + (
            np.arange(axis.kernel) * axis.dilation - axis.padding
        )
        places = module.expand_dims(places, [at for at in range(2 * rank) if at % rank != number])
        flat, is_inside = flat * axis.length + places, (places >= 0) & (places < axis.length) & is_inside
    windows = module.where(is_inside, flat, -1).reshape(
        product(counts), math.prod(axis.kernel for axis in axes)
    )
    return windows.astype("int32")


def _to_rows(x: Tensor) -> Tensor:
    """From (batch, channels, ...) to (batch, positions, channels)."""
    batch, channels, *lengths = sw.shape(x)
    return x.reshape(batch, channels, product(lengths)).swapaxes(1, 2)


def _from_rows(rows: Tensor, lengths: list[Length]) -> Tensor:
    return rows.swapaxes(1, 2).reshape([sw.size(rows, 0), sw.size(rows, 2), *lengths])


def _patches(x: Tensor, windows: Any, fill: float = 0) -> Tensor:
    """The windows' values, as (batch, windows, taps, channels)."""
    rows = _to_rows(x)
    positions: Length = rows.shape[1]
    if isinstance(windows, np.ndarray) and np.array_equal(windows.ravel(), np.arange(positions)):
        return rows.reshape([sw.size(rows, 0), *windows.shape, sw.size(rows, 2)])
    if not isinstance(windows, np.ndarray) or (windows < 0).any():
        rows = pad(rows, [0, 0, 0, 1], fill)
    return sw.gather(rows, windows, 1)


@rule("convolution")
def convolution(
    x: Tensor, weight: Tensor, bias: Tensor | None, stride: list[int], padding: list[int],
    dilation: list[int], is_transposed: bool, output_padding: list[int], groups: int,
) -> Tensor:  # fmt: skip
    axes = _axes(sw.shape(x)[2:], fixed(list(weight.shape), "its kernel")[2:], stride, padding, dilation)
    if is_transposed:
        rows, lengths = _transposed_convolution(x, weight, axes, output_padding, groups)
    else:
        lengths = [axis.count() for axis in axes]
        rows = _filtered(_patches(x, _windows(axes, lengths)), weight, groups)
    return _from_rows(rows if bias is None else rows + bias, lengths)


def _channels(weight: Tensor) -> tuple[Length, ...]:
    """The lengths of a filter's two axes of channels."""
    return weight.shape[:2]


def _filtered(patches: Tensor, weight: Tensor, groups: int) -> Tensor:
    (batch, count, taps, _), (outputs, inputs) = sw.shape(patches), _channels(weight)
    if inputs == 1 and outputs == groups:
        return (patches * weight.reshape(outputs, taps).T).sum(2)
    filters = weight.reshape(outputs, inputs, taps).swapaxes(1, 2)
    if groups == 1:
        columns = patches.reshape(batch, count, taps * inputs)
        return multiply(columns, filters.reshape(outputs, taps * inputs), transpose_b=True)
    columns = patches.reshape(batch * count, taps, groups, inputs).transpose(2, 0, 1, 3)
    filters = filters.reshape(groups, outputs // groups, taps * inputs)
    products = multiply(columns.reshape(groups, batch * count, taps * inputs), filters, transpose_b=True)
    return products.swapaxes(0, 1).reshape(batch, count, outputs)


def _transposed_convolution(
    x: Tensor, weight: Tensor, axes: list[_Axis], extra: list[int], groups: int
) -> tuple[Tensor, list[Length]]:
    """Each position adds a patch to the window of the output that an ordinary convolution would read."""
    counts, extra = [axis.length for axis in axes], extra * len(axes) if len(extra) == 1 else extra
    lengths = [
        (axis.length - 1) * axis.stride - 2 * axis.padding + axis.dilation * (axis.kernel - 1) + 1 + more
        for axis, more in zip(axes, extra, strict=True)
    ]
    windows = _windows([axis._replace(length=n) for axis, n in zip(axes, lengths, strict=True)], counts)
    (batch, count, _), (inputs, outputs), taps = (
        sw.shape(rows := _to_rows(x)),
        _channels(weight),
        windows.shape[1],
    )
    by_group = rows.reshape(batch * count, groups, inputs // groups).swapaxes(0, 1)
    patches = (by_group @ weight.reshape(groups, inputs // groups, outputs * taps)).reshape(
        groups, batch, count, outputs, taps
    )
    patches = patches.transpose(1, 2, 4, 0, 3).reshape(batch, count, taps, groups * outputs)
    # The last row takes what falls in the padding.
    zeroes = sw.zeros([batch, product(lengths) + 1, groups * outputs], x.dtype)
    return sw.scatter_add(zeroes, windows, patches, 1)[:, :-1], lengths


def _with_batch(x: Tensor, rank: int, pool: Any) -> list[Tensor]:
    """Pooling takes a single example too."""
    return pool(x) if x.ndim == rank + 2 else [sw.squeeze(y, 0) for y in pool(x[None])]


def _register_pools(rank: int) -> None:
    @rule(f"max_pool{rank}d_with_indices")
    def max_pool(
        x: Tensor, kernel: list[int], stride: list[int], padding: list[int], dilation: list[int], ceil: bool
    ) -> list[Tensor]:
        axes = _axes(sw.shape(x)[-rank:], kernel, stride or kernel, padding, dilation)
        counts = [axis.count(ceil) for axis in axes]
        windows = _windows(axes, counts)

        def pool(x: Tensor) -> list[Tensor]:
            patches = _patches(x, windows, -math.inf if x.dtype.kind == "f" else np.iinfo(x.dtype).min)
            taps = sw.argmax(patches, 2, keepdims=True)
            # The gradient goes to the first greatest alone.
            greatest = sw.where(taps == np.arange(windows.shape[1])[:, None], patches, 0).sum(2)
            places = sw.take_along_axis(sw.asarray(windows)[None, :, :, None], taps, 2).squeeze(2)
            return [_from_rows(greatest, counts), _from_rows(places, counts)]

        return _with_batch(x, rank, pool)

    @rule(f"avg_pool{rank}d")
    def average_pool(
        x: Tensor, kernel: list[int], stride: list[int], padding: list[int], ceil: bool, counts_padding: bool,
        divisor: int | None,
    ) -> Tensor:  # fmt: skip
        axes = _axes(sw.shape(x)[-rank:], kernel, stride or kernel, padding, [1])
        counts = [axis.count(ceil) for axis in axes]
        windows = _windows(axes, counts)
        if divisor is None:
            padded = [axis._replace(length=axis.length + 2 * axis.padding, padding=0) for axis in axes]
            divisor = ((_windows(padded, counts) if counts_padding else windows) >= 0).sum(1)[:, None]

        def pool(x: Tensor) -> list[Tensor]:
            return [_from_rows(_patches(x, windows).sum(2) / as_tensor(divisor, x.dtype), counts)]

        return _with_batch(x, rank, pool)[0]

    @rule(f"_adaptive_avg_pool{rank}d")
    def adaptive_average_pool(x: Tensor, counts: list[int]) -> Tensor:
        for axis, count in zip(range(x.ndim - rank, x.ndim), counts, strict=True):
            if x.shape[axis] is None or not is_number(count, x.shape[axis]):
                is_inside = _adaptive_windows(sw.size(x, axis), count).astype(x.dtype)
                shares = is_inside / is_inside.sum(1, keepdims=True)
                x = sw.moveaxis(multiply(sw.moveaxis(x, axis, -1), shares, transpose_b=True), -1, axis)
        return x

    @rule(f"adaptive_max_pool{rank}d")
    def adaptive_max_pool(x: Tensor, counts: list[int]) -> list[Tensor]:
        lengths = sw.shape(x)[-rank:]
        is_inside: Any = True  # It is a tensor after the first axis.
        for number, (length, count) in enumerate(zip(lengths, counts, strict=True)):
            others = [at for at in range(2 * rank) if at % rank != number]
            is_inside = sw.expand_dims(_adaptive_windows(length, count), others) & is_inside
        flat = x.reshape([*sw.shape(x)[:-rank], product(lengths)])
        is_inside = is_inside.reshape(product(counts), product(lengths))
        places = sw.argmax(sw.where(is_inside, flat[..., None, :], -math.inf), -1)
        shape = [*sw.shape(x)[:-rank], *counts]
        return [sw.take_along_axis(flat, places, -1).reshape(shape), places.reshape(shape)]


def _adaptive_windows(length: Length, count: Length) -> Tensor:
    """For each of so many windows that cover an axis, whether each position is in it."""
    windows, places = sw.arange(count)[:, None], sw.arange(length)
    return (places >= windows * length // count) & (places * count < (windows + 1) * length)


# PyTorch writes the pools of one axis in terms of those of two.
_register_pools(2)
_register_pools(3)
