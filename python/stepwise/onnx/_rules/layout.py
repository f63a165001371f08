"""Constants, shapes, and moving elements about."""

from __future__ import annotations

import itertools
import math
from typing import Any, Literal

import numpy as np

import stepwise as sw
from stepwise.onnx._rules.table import Bounds, Ints, Lengths, Scalar, Tensor, along, fixed_length, rule
from stepwise.onnx._values import Lacking, Value, assemble, dtype_of

_PAD_MODES: dict[str, Literal["edge", "reflect", "wrap"]] = {
    "edge": "edge",
    "reflect": "reflect",
    "wrap": "wrap",
}


@rule("Constant")
def constant(
    *,
    value: Any = None,
    value_float: Any = None,
    value_floats: Any = None,
    value_int: Any = None,
    value_ints: Any = None,
) -> np.ndarray:
    if value is not None:
        return value
    if value_float is not None or value_floats is not None:
        return np.array(value_floats if value_float is None else value_float, np.float32)
    return np.array(value_ints if value_int is None else value_int, np.int64)


@rule("ConstantOfShape")
def constant_of_shape(shape: Lengths, *, value: Any = None) -> Tensor:
    return sw.full(shape, np.float32(0) if value is None else value.reshape(()))


@rule("EyeLike")
def eye_like(x: Tensor, *, dtype: int | None = None, k: int = 0) -> Tensor:
    rows, columns = map(sw.arange, sw.shape(x))
    return (rows[:, None] + k == columns).astype(x.dtype if dtype is None else dtype_of(dtype))


@rule("Range")
def arange(start: Scalar, limit: Scalar, delta: Scalar, *, stash_type: int = 1) -> Tensor:
    if start.dtype.kind == "i" and not isinstance(delta, sw.Tensor):
        starts_at_zero = not isinstance(start, sw.Tensor) and start == 0
        count = limit if starts_at_zero and delta == 1 else -((start - limit) // delta)
    elif any(isinstance(bound, sw.Tensor) for bound in (start, limit, delta)):
        count = sw.ceil((limit - start) / delta).astype("int64")
    else:
        count = math.ceil((limit - start) / delta)
    positions = sw.arange(sw.maximum(count, 0) if isinstance(count, sw.Tensor) else int(count))
    return positions.astype(start.dtype) * delta + start


def _lengths(x: Value) -> Lengths:
    return list(sw.shape(x) if isinstance(x, sw.Tensor) else x.shape)


@rule("Shape")
def shape_of(x: Value, *, start: int = 0, end: int | None = None) -> Value:
    lengths = _lengths(x)[start:end]
    return assemble(lengths, (len(lengths),))


@rule("Size")
def size_of(x: Value) -> Value:
    return assemble([math.prod(_lengths(x))], ())


@rule("Reshape")
def reshape(x: Tensor, shape: Lengths, *, allowzero: int = 0) -> Tensor:
    copied = [not allowzero and isinstance(n, int) and n == 0 for n in shape]
    return sw.reshape(x, [sw.size(x, axis) if copied[axis] else n for axis, n in enumerate(shape)])


@rule("Flatten")
def flatten(x: Tensor, *, axis: int = 1) -> Tensor:
    lengths = sw.shape(x)
    return sw.reshape(
        x, [part[0] if len(part) == 1 else math.prod(part) for part in (lengths[:axis], lengths[axis:])]
    )


@rule("Squeeze")
def squeeze(x: Tensor, axes: Ints | None = None, *, rank: int | None) -> Tensor:
    if axes is None and None in x.shape and rank != x.ndim - x.shape.count(1):
        # Unless the file declares that those axes stay, the standard would give a rank that varies.
        message = "a Squeeze with no axes has met a length that varies, and is 1 here: name its axes"
        for axis in (axis for axis, length in enumerate(x.shape) if length is None):
            x = sw.check(sw.size(x, axis) != 1, message, x)
    return sw.squeeze(x, axes)


@rule("Unsqueeze")
def unsqueeze(x: Tensor, axes: Ints) -> Tensor:
    return sw.expand_dims(x, axes)


@rule("Transpose")
def transpose(x: Tensor, *, perm: Ints | None = None) -> Tensor:
    return sw.transpose(x, perm)


@rule("Concat")
def concat(*parts: Tensor, axis: int) -> Tensor:
    return sw.concatenate(parts, axis)


@rule("Expand")
def expand(x: Tensor, shape: Lengths) -> Tensor:
    def longer(own: int | Tensor, asked: int | Tensor) -> int | Tensor:
        if isinstance(own, int):
            return asked if own == 1 else own
        if isinstance(asked, int):
            return own if asked == 1 else asked
        return sw.where(asked == 1, own, asked)

    pairs = list(itertools.zip_longest(sw.shape(x)[::-1], shape[::-1], fillvalue=1))
    return sw.broadcast_to(x, [longer(*pair) for pair in reversed(pairs)])


@rule("Tile")
def tile(x: Tensor, repeats: Lengths) -> Tensor:
    return sw.tile(x, repeats)


@rule("Slice")
def slice_(
    x: Tensor, starts: Bounds, ends: Bounds, axes: Ints | None = None, steps: Ints | None = None
) -> Tensor:
    axes, steps = axes or range(len(starts)), steps or [1] * len(starts)
    for axis, start, end, step in zip(axes, starts, ends, steps, strict=True):
        # Going backwards, ONNX moves a start before the first element onto it. Python gives nothing.
        length = x.shape[axis]
        if isinstance(start, int) and isinstance(end, int) and (length is not None or step > 0 or start > -2):
            x = along(x, axis, slice(start if length is None else max(start, -length), end, step))
        else:
            size, back = sw.size(x, axis), int(step < 0)
            start = sw.clip(sw.where(start < 0, size + start, start), 0, size - back)
            end = sw.clip(sw.where(end < 0, size + end, end), -back, size - back)
            x = sw.gather(x, sw.arange(start, end, step), axis)
    return x


@rule("Split")
def split(
    x: Tensor, split: Lengths | None = None, *, axis: int = 0, num_outputs: int | None = None, outputs: int
) -> list[Tensor]:
    cuts = [0, *itertools.accumulate(split or [-(-sw.size(x, axis) // outputs)] * outputs)]
    return [slice_(x, [start], [end], [axis]) for start, end in itertools.pairwise(cuts)]


@rule("Pad")
def pad(
    x: Tensor, pads: Ints, value: Scalar = 0, axes: Ints | None = None, *, mode: str = "constant"
) -> Tensor:
    axes = axes or range(x.ndim)
    for axis, before, after in zip(axes, pads[: len(axes)], pads[len(axes) :], strict=True):
        if mode == "constant":
            x = _pad_with(x, axis % x.ndim, max(before, 0), max(after, 0), value)
        x = along(x, axis, slice(-before if before < 0 else None, after if after < 0 else None))
        if mode != "constant" and max(before, after) > 0:
            if mode not in _PAD_MODES:
                raise Lacking(f"the mode {mode!r}")
            positions = np.pad(
                np.arange(fixed_length(x, axis)), (max(before, 0), max(after, 0)), _PAD_MODES[mode]
            )
            x = sw.gather(x, positions, axis)
    return x


def _pad_with(x: Tensor, axis: int, before: int, after: int, value: Scalar) -> Tensor:
    def block(width: int) -> Tensor:
        return sw.full([width if at == axis else n for at, n in enumerate(sw.shape(x))], value, x.dtype)

    return sw.concatenate([block(before), x, block(after)], axis) if before or after else x


@rule("Trilu")
def triangle(x: Tensor, k: Scalar = 0, *, upper: int = 1) -> Tensor:
    offsets = sw.arange(sw.size(x, -1)) - sw.arange(sw.size(x, -2))[:, None]
    return sw.where(offsets >= k if upper else offsets <= k, x, np.zeros((), x.dtype))
