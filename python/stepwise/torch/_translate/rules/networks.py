"""Matrix products, softmax, normalization and attention."""

from __future__ import annotations

import math
from typing import Any

import stepwise as sw
from stepwise._ops.base import pure
from stepwise.layers import _inverse_deviation, _nan_if_infinite
from stepwise.torch._translate.rules.elementwise import scaled
from stepwise.torch._translate.rules.random import dropped
from stepwise.torch._translate.rules.reductions import squared
from stepwise.torch._translate.rules.table import Call, Length, Tensor, as_tensor, is_number, product, rule


def multiply(a: Tensor, b: Tensor, transpose_a: bool = False, transpose_b: bool = False) -> Tensor:
    """`a @ b`, either of which may be read transposed at no cost."""
    if a.ndim > 2 and b.ndim <= 2 and not transpose_a:
        # As one tall matrix, so that the gradient of `b` is one product and not a sum of many.
        *stack, depth = sw.shape(a)
        flat = multiply(a.reshape(product(stack), depth), b, transpose_b=transpose_b)
        return flat.reshape([*stack, *sw.shape(flat)[1:]])
    return pure("matmul", a, b, transpose_a=transpose_a, transpose_b=transpose_b)


@rule("matmul", "mm", "bmm", "mv", "dot")
def matmul(a: Tensor, b: Tensor, *, call: Call) -> Tensor:
    transposes = call.context.transposes
    if a.ndim == 2 and b.ndim > 2:
        # Turned round, the stack is on the left, where it becomes one tall matrix.
        return multiply(transposes.get(b, b.mT), transposes.get(a, a), False, a not in transposes).mT
    transpose_a = a in transposes and a.ndim <= b.ndim
    return multiply(transposes[a] if transpose_a else a, transposes.get(b, b), transpose_a, b in transposes)


@rule("linear")
def linear(x: Tensor, weight: Tensor, bias: Tensor | None = None) -> Tensor:
    y = multiply(x, weight, transpose_b=True)
    return y if bias is None else y + bias


@rule("addmm", "addmv", "baddbmm")
def addmm(x: Tensor, a: Tensor, b: Tensor, beta: Any, alpha: Any, *, call: Call) -> Tensor:
    y = scaled(matmul(a, b, call=call), alpha)
    return y if is_number(beta, 0) else y + scaled(x, beta)


@rule("addbmm")
def addbmm(x: Tensor, a: Tensor, b: Tensor, beta: Any, alpha: Any) -> Tensor:
    y = scaled((a @ b).sum(0), alpha)
    return y if is_number(beta, 0) else y + scaled(x, beta)


@rule("bilinear")
def bilinear(a: Tensor, b: Tensor, weight: Tensor, bias: Tensor | None) -> Tensor:
    outputs, left, right = sw.shape(weight)
    halves = linear(b, weight.reshape(outputs * left, right)).reshape([*sw.shape(b)[:-1], outputs, left])
    y = (halves * a[..., None, :]).sum(-1)
    return y if bias is None else y + bias


@rule("_softmax")
def softmax(x: Tensor, dim: int) -> Tensor:
    return sw.nn.softmax(x, dim) if x.ndim else sw.nn.softmax(x.reshape(1)).reshape(())


@rule("_log_softmax")
def log_softmax(x: Tensor, dim: int) -> Tensor:
    return sw.nn.log_softmax(x, dim) if x.ndim else sw.nn.log_softmax(x.reshape(1)).reshape(())


@rule("_safe_softmax")
def safe_softmax(x: Tensor, dim: int, *, call: Call) -> Tensor:
    is_masked = (x == -math.inf).all(dim if x.ndim else None, keepdims=True)
    return sw.where(is_masked, 0, softmax(sw.where(is_masked, 0, x.astype(call.dtype)), dim))


@rule("scaled_dot_product_attention")
def attention(
    query: Tensor, key: Tensor, value: Tensor, mask: Tensor | None, dropout: float, is_causal: bool,
    scale: float | None, is_grouped: bool, *, call: Call,
) -> Tensor:  # fmt: skip
    if is_grouped:
        key, value = (sw.repeat(x, sw.size(query, -3) // sw.size(x, -3), -3) for x in (key, value))
    factor = sw.size(query, -1) ** -0.5 if scale is None else scale
    if is_causal:
        mask = sw.arange(sw.size(key, -2)) <= sw.arange(sw.size(query, -2))[:, None]
    is_blind = None
    if mask is not None:
        mask = sw.where(mask, 0, as_tensor(-math.inf, query.dtype)) if mask.dtype.kind == "b" else mask
        # A query that may look nowhere gives zeroes, where a softmax would give NaN.
        is_blind = (mask == -math.inf).all(-1, keepdims=True)
        mask = sw.where(is_blind, 0, mask).astype(query.dtype)
    if is_number(dropout, 0):
        inputs = [value, key, query, as_tensor(factor, query.dtype), *([] if mask is None else [mask])]
        attended = pure("attention", *inputs, is_interleaved=False)
    else:
        scores = multiply(scaled(query, factor), key, transpose_b=True)
        attended = dropped(sw.nn.softmax(scores if mask is None else scores + mask), dropout, call)[0] @ value
    return attended if is_blind is None or is_causal else sw.where(is_blind, 0, attended)


def _standardized(
    x: Tensor, axes: list[int], epsilon: float, *, overflows_to_nan: bool = False
) -> tuple[Tensor, Tensor, Tensor]:
    """`x` with a mean of 0 and a variance of 1 along some axes, and the mean and variance that it had."""
    mean = x.mean(axes, keepdims=True)
    centred = x - mean
    variance = squared(centred).mean(axes, keepdims=True)
    variance = _nan_if_infinite(variance) if overflows_to_nan else variance
    return centred * _inverse_deviation(variance, epsilon), mean, variance


def _affine(x: Tensor, weight: Tensor | None, bias: Tensor | None) -> Tensor:
    x = x if weight is None else x * weight
    return x if bias is None else x + bias


def _by_channel(x: Tensor, *vectors: Tensor | None) -> list[Any]:
    return [None if it is None else sw.expand_dims(it, range(1, x.ndim - 1)) for it in vectors]


@rule("native_layer_norm")
def layer_norm(
    x: Tensor, shape: list[Length], weight: Tensor | None, bias: Tensor | None, epsilon: float, *, call: Call
) -> list[Tensor]:
    axes = list(range(x.ndim - len(shape), x.ndim))
    # PyTorch gives zeroes for some rows that overflow, and an example that has one is no reason to refuse.
    to_nan = not call.context.is_steady
    y, mean, variance = _standardized(x, axes, epsilon, overflows_to_nan=to_nan)
    if len(axes) == 1:
        numbers = (1 if weight is None else weight, -0.0 if bias is None else bias, epsilon)
        inputs = [x, mean, *(as_tensor(it, x.dtype) for it in numbers)]
        y = pure("layer_norm", *inputs, overflows_to_nan=to_nan, squares_by_product=True)
    else:
        y = _affine(y, weight, bias)
    return [y, sw.stop_gradient(mean), sw.stop_gradient(sw.rsqrt(variance + epsilon))]


@rule("native_group_norm")
def group_norm(
    x: Tensor, weight: Tensor | None, bias: Tensor | None, batch: Length, channels: Length, area: Length,
    groups: int, epsilon: float, *, call: Call,
) -> list[Tensor]:  # fmt: skip
    grouped = x.reshape(batch, groups, channels // groups * area)
    y, mean, variance = _standardized(grouped, [2], epsilon, overflows_to_nan=not call.context.is_steady)
    moments = [it.squeeze(2) for it in (mean, sw.rsqrt(variance + epsilon))]
    return [_affine(y.reshape(sw.shape(x)), *_by_channel(x, weight, bias)), *moments]


@rule("_native_batch_norm_legit_no_training")
def batch_norm_for_evaluation(
    x: Tensor, weight: Tensor | None, bias: Tensor | None, mean: Tensor, variance: Tensor, _momentum: float,
    epsilon: float,
) -> list[Tensor]:  # fmt: skip
    mean, gain = sw.stop_gradient(mean), _affine(sw.rsqrt(sw.stop_gradient(variance) + epsilon), weight, None)
    mean, gain, bias = _by_channel(x, mean, gain, bias)
    return [_affine(x - mean, gain, bias)]


@rule("_native_batch_norm_legit.no_stats")
def batch_norm_without_state(
    x: Tensor,
    weight: Tensor | None,
    bias: Tensor | None,
    _is_training: bool,
    _momentum: float,
    epsilon: float,
) -> list[Tensor]:
    return [_affine(_standardized(x, [0, *range(2, x.ndim)], epsilon)[0], *_by_channel(x, weight, bias))]


@rule("_native_batch_norm_legit_functional")
def batch_norm(
    x: Tensor, weight: Tensor | None, bias: Tensor | None, old_mean: Tensor, old_variance: Tensor,
    is_training: bool, momentum: Any, epsilon: float, *, call: Call,
) -> list[Tensor | None]:  # fmt: skip
    if not is_training:
        (y,) = batch_norm_for_evaluation(x, weight, bias, old_mean, old_variance, momentum, epsilon)
        return [y, None, None, old_mean, old_variance]
    axes = [0, *range(2, x.ndim)]
    count = product([sw.size(x, axis) for axis in axes])
    call.context.require(count > 1, "BatchNorm needs more than 1 value for each channel, in each replica")
    y, mean, variance = _standardized(x, axes, epsilon)
    unbiased, momentum = variance * as_tensor(count / (count - 1), x.dtype), as_tensor(momentum, x.dtype)
    running = [
        sw.check_finite((1 - momentum) * old + momentum * sw.stop_gradient(new).ravel(), _NOT_FINITE)
        for old, new in ((old_mean, mean), (old_variance, unbiased))
    ]
    return [_affine(y, *_by_channel(x, weight, bias)), None, None, *running]


_NOT_FINITE = "the running statistics of a BatchNorm are not finite"
