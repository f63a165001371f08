"""Softmax, normalization and dropout."""

from __future__ import annotations

import math
from collections.abc import Callable
from typing import Any

import stepwise as sw
from stepwise._ops.base import pure
from stepwise._ops.winners import greatest_rows
from stepwise.layers import _inverse_deviation, _nan_if_infinite
from stepwise.onnx._rules.layout import flatten
from stepwise.onnx._rules.table import Number, Scalar, Tensor, rule
from stepwise.onnx._values import Lacking, dtype_of


def _hardmax(x: Tensor, axis: int) -> Tensor:
    hot = sw.argmax(x, axis)[..., None] == sw.arange(sw.size(x, axis))
    return sw.moveaxis(hot, -1, axis).astype(x.dtype)


def _log_softmax(x: Tensor, axis: int) -> Tensor:
    """The standard wants a log-probability near 0 to be exact too, so the peak's own 1 is never added in."""
    if x.shape[axis] == 0:
        return x
    peak = sw.argmax(x, axis, keepdims=True)
    below = x - sw.take_along_axis(x, peak, axis)
    is_peak = sw.moveaxis(sw.moveaxis(peak, axis, -1) == sw.arange(sw.size(x, axis)), -1, axis)
    return below - sw.log1p(sw.where(is_peak, 0, sw.exp(below)).sum(axis, keepdims=True))


def _register_softmax(op_type: str, function: Callable[[Tensor, int], Tensor]) -> None:
    @rule(op_type)
    def softmax(x: Tensor, *, axis: int | None = None, opset: int, within: str) -> Tensor:
        if within == "Attention":
            # It goes on to replace the NaN of a query that may look nowhere, which must spoil no gradient.
            is_blind = (x == -math.inf).all(-1 if axis is None else axis, keepdims=True)
            return sw.where(
                is_blind, math.nan, function(sw.where(is_blind, 0, x), -1 if axis is None else axis)
            )
        if opset >= 13:
            return function(x, -1 if axis is None else axis)
        return function(flatten(x, axis=1 if axis is None else axis), 1).reshape(sw.shape(x))


_register_softmax("Softmax", sw.nn.softmax)
_register_softmax("LogSoftmax", _log_softmax)
_register_softmax("Hardmax", _hardmax)


def _stashed(x: Tensor, stash_type: int) -> Tensor:
    return x.astype(dtype_of(stash_type))


@rule("LayerNormalization")
def layer_norm(
    x: Tensor,
    scale: Tensor,
    bias: Tensor | None = None,
    *,
    axis: int = -1,
    epsilon: float = 1e-5,
    stash_type: int = 1,
) -> list[Tensor]:
    axes, stashed = range(axis % x.ndim, x.ndim), _stashed(x, stash_type)
    mean = stashed.mean(axes, keepdims=True)
    centred = stashed - mean
    inverse = _inverse_deviation(sw.square(centred).mean(axes, keepdims=True), epsilon)
    shift = sw.asarray(-0.0, x.dtype) if bias is None else bias
    if len(axes) == 1 and stashed.dtype == x.dtype and {scale.shape, shift.shape} <= {(), x.shape[-1:]}:
        inputs = [x, mean, scale, shift, sw.asarray(epsilon, x.dtype)]
        return [pure("layer_norm", *inputs, overflows_to_nan=False, squares_by_product=False), mean, inverse]
    y = (centred * inverse).astype(x.dtype) * scale
    return [y if bias is None else y + bias, mean, inverse]


@rule("RMSNormalization")
def rms_norm(
    x: Tensor, scale: Tensor, *, axis: int = -1, epsilon: float = 1e-5, stash_type: int = 1
) -> Tensor:
    axes, stashed = range(axis % x.ndim, x.ndim), _stashed(x, stash_type)
    return (stashed * sw.rsqrt(sw.square(stashed).mean(axes, keepdims=True) + epsilon)).astype(
        x.dtype
    ) * scale


def _by_channel(vector: Tensor, x: Tensor) -> Tensor:
    return sw.expand_dims(vector, range(1, x.ndim - 1))


@rule("BatchNormalization")
def batch_norm(
    x: Tensor, scale: Tensor, bias: Tensor, mean: Tensor, variance: Tensor, *,
    epsilon: float = 1e-5, momentum: float = 0.9, training_mode: int = 0,
) -> list[Tensor]:  # fmt: skip
    running = []
    if training_mode:
        axes = [0, *range(2, x.ndim)]
        before, (mean, variance) = (mean, variance), (x.mean(axes), x.var(axes))
        running = [
            momentum * old + (1 - momentum) * new for old, new in zip(before, (mean, variance), strict=True)
        ]
        inverse = _inverse_deviation(_nan_if_infinite(variance), epsilon)
    else:
        inverse = sw.rsqrt(variance + epsilon)
    gain = _by_channel(scale * inverse, x)
    return [(x - _by_channel(mean, x)) * gain + _by_channel(bias, x), *running]


@rule("InstanceNormalization")
def instance_norm(x: Tensor, scale: Tensor, bias: Tensor, *, epsilon: float = 1e-5) -> Tensor:
    axes = range(2, x.ndim)
    standard = (x - x.mean(axes, keepdims=True)) * _inverse_deviation(x.var(axes, keepdims=True), epsilon)
    return standard * _by_channel(scale, x) + _by_channel(bias, x)


@rule("GlobalAveragePool")
def global_average(x: Tensor) -> Tensor:
    return x.mean(range(2, x.ndim), keepdims=True)


@rule("GlobalMaxPool")
def global_max(x: Tensor) -> Tensor:
    return x.max(range(2, x.ndim), keepdims=True)


@rule("Dropout")
def dropout(
    x: Tensor, ratio: Scalar = 0.5, training_mode: Number = False, *, seed: int = 0, scope: Any
) -> list[Tensor]:
    if not training_mode:
        return [x, sw.ones_like(x, "bool")]
    if scope.tracer.counter is None:
        raise Lacking("training mode, unless it is loaded with a dropout_counter")
    # Exporters give every node the same seed, or none.
    keys = [scope.tracer.counter, next(scope.tracer.draws), *scope.rounds]
    kept = sw.random.uniform(sw.shape(x), seed=seed, counter=keys) >= ratio
    return [sw.where(kept, x / (1 - ratio), 0).astype(x.dtype), kept]


POOL_BAGS = "stepwise::PoolBags"
"""Not ONNX's own: it is what PyTorch's `EmbeddingBag` is rewritten as."""


@rule(POOL_BAGS)
def pool_bags(
    rows: Tensor, bounds: Tensor, ids: Tensor | None = None, *, mode: str, padding: int = -1
) -> Tensor:
    """Bag `i` is the rows from `bounds[i]` to `bounds[i + 1]`, but for padding. An empty one gives zeroes."""
    count = sw.size(bounds, 0) - 1
    bags = sw.repeat(sw.arange(count), bounds[1:] - bounds[:-1])
    members = bounds[0] + sw.arange(sw.size(bags, 0))
    if ids is not None:
        kept = sw.flatnonzero(ids[members] != padding)
        bags, members = bags[kept], members[kept]
    if mode != "max":
        return (sw.segment_sum if mode == "sum" else sw.segment_mean)(rows[members], bags, count)
    return greatest_rows(rows[members], bags, count)
