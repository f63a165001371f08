"""Random operations. They have PyTorch's distributions, but other bits, which a retried step repeats."""

from __future__ import annotations

from typing import Any

import stepwise as sw
from stepwise.torch._translate.rules.table import Call, Length, Tensor, as_tensor, fixed, is_number, rule

STEADY_DRAW = 0.625
"""What a uniform or a standard normal draw gives in a steady context, where dropout keeps everything."""


def dropped(x: Tensor, rate: float, call: Call, draw: int = 0) -> list[Tensor]:
    """`x` after dropout, and which elements were kept."""
    if is_number(rate, 0):
        return [x, sw.ones_like(x, "bool")]
    if call.context.is_steady:
        kept = sw.ones_like(x, "bool")
    else:
        kept = sw.random.uniform(sw.shape(x), **call.random(draw)) >= rate
    scale = 0 if is_number(rate, 1) else 1 / (1 - rate)
    return [x * (kept.astype(x.dtype) * as_tensor(scale, x.dtype)), kept]


@rule("native_dropout")
def dropout(x: Tensor, rate: float, is_training: bool | None, *, call: Call) -> list[Tensor]:
    return dropped(x, 0 if is_training is False else rate, call)


@rule("rand")
def rand(shape: list[Length], *, call: Call) -> Tensor:
    if call.context.is_steady:
        return sw.full(shape, STEADY_DRAW, call.dtype)
    return sw.random.uniform(shape, dtype=call.dtype, **call.random())


@rule("randn")
def randn(shape: list[Length], *, call: Call) -> Tensor:
    if call.context.is_steady:
        return sw.full(shape, STEADY_DRAW, call.dtype)
    return sw.random.normal(shape, dtype=call.dtype, **call.random())


@rule("rand_like")
def rand_like(x: Tensor, *, call: Call) -> Tensor:
    return rand(list(sw.shape(x)), call=call)


@rule("randn_like")
def randn_like(x: Tensor, *, call: Call) -> Tensor:
    return randn(list(sw.shape(x)), call=call)


@rule("uniform")
def uniform(x: Tensor, low: float, high: float, *, call: Call) -> Tensor:
    return rand_like(x, call=call) * (high - low) + low


@rule("normal_functional")
def normal(x: Tensor, mean: float, deviation: float, *, call: Call) -> Tensor:
    return randn_like(x, call=call) * deviation + mean


@rule("normal.Tensor_float", "normal.float_Tensor", "normal.Tensor_Tensor")
def normal_around(mean: Any, deviation: Any, *, call: Call) -> Tensor:
    mean, deviation = call.cast(mean, deviation)
    # In PyTorch no gradient passes through such a sample.
    return sw.stop_gradient(mean + deviation * randn_like(mean + deviation, call=call))


@rule("exponential")
def exponential(x: Tensor, rate: float, *, call: Call) -> Tensor:
    # A uniform number may be exactly 0, and callers take the logarithm of this.
    return sw.log1p(-rand_like(x, call=call).clip(2.0**-25)) / -rate


@rule("bernoulli.p", "bernoulli.Tensor")
def bernoulli(x: Tensor, probability: Any, *, call: Call) -> Tensor:
    if call.context.is_steady:
        return sw.ones_like(x)
    return sw.random.bernoulli(sw.shape(x), probability, **call.random())


@rule("bernoulli")
def bernoulli_of(probability: Tensor, *, call: Call) -> Tensor:
    return bernoulli(probability, probability, call=call)


@rule("randint.low")
def randint(low: Length, high: Length, shape: list[Length], *, call: Call) -> Tensor:
    if call.context.is_steady:
        return sw.zeros(shape, "int64") + (low + (high - low) // 2)
    if isinstance(low, int) and isinstance(high, int):
        return sw.random.integers(shape, low, high, **call.random())
    return sw.random.integers(shape, 0, 2**62, **call.random()) % (high - low) + low


@rule("randint")
def randint_from_zero(high: Length, shape: list[Length], *, call: Call) -> Tensor:
    return randint(0, high, shape, call=call)


@rule("randint_like.low_dtype")
def randint_like(x: Tensor, low: Length, high: Length, *, call: Call) -> Tensor:
    return randint(low, high, list(sw.shape(x)), call=call)


@rule("randint_like")
def randint_like_from_zero(x: Tensor, high: Length, *, call: Call) -> Tensor:
    return randint_like(x, 0, high, call=call)


@rule("randperm")
def randperm(length: Length, *, call: Call) -> Tensor:
    if call.context.is_steady:
        return sw.flip(sw.arange(length))
    return sw.random.permutation(length, **call.random())


@rule("multinomial")
def multinomial(weights: Tensor, count: int, replacement: bool, *, call: Call) -> Tensor:
    # The winners of a race with exponential times are a sample in proportion to the weights.
    shape = sw.shape(weights)
    shape = (*shape[:-1], count, shape[-1]) if replacement else shape
    if call.context.is_steady:
        times = sw.ones(shape, "float64")
    else:
        times = -sw.log1p(-sw.random.uniform(shape, dtype="float64", **call.random()).clip(2.0**-54))
    if replacement:
        return sw.argmax(weights[..., None, :] / times, -1)
    return sw.top_k(weights / times, fixed(count, "the number of samples"))[1]
