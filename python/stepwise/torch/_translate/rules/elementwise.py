"""Functions of each element, with PyTorch's promotion of types and its gradients at ties and at zero."""

from __future__ import annotations

import math
from collections.abc import Callable
from typing import Any

import numpy as np

import stepwise as sw
from stepwise._ops.base import pure
from stepwise._ops.truncation import fmod, truncated_quotient
from stepwise.torch._translate.rules.table import Call, Tensor, as_tensor, is_number, rule, with_gradient_of


def _in_result_type(names: str, function: Callable[..., Tensor], arity: int = 1) -> None:
    @rule(*names.split())
    def apply(*args: Any, call: Call) -> Tensor:
        return function(*call.cast(*args[:arity]))


def _hypot(a: Tensor, b: Tensor) -> Tensor:
    """Where the squares would overflow or underflow, the longer side is the unit."""
    longer = sw.stop_gradient(sw.maximum(abs(a), abs(b)))
    edge = 2.0 ** (np.finfo(longer.dtype).maxexp // 2 - 2)
    is_extreme = ((longer > edge) & sw.isfinite(longer)) | ((longer < 1 / edge) & (longer > 0))
    unit = sw.where(is_extreme, longer, 1)
    length = sw.sqrt(sw.square(a / unit) + sw.square(b / unit)) * unit
    return sw.where(sw.isnan(length) & (sw.isinf(a) | sw.isinf(b)), math.inf, length)


def _trunc(x: Tensor) -> Tensor:
    return sw.where(x < 0, sw.ceil(x), sw.floor(x)) if x.dtype.kind == "f" else x


def _rounding(function: Callable[[Tensor], Tensor]) -> Callable[[Tensor], Tensor]:
    return lambda x: function(x) if x.dtype.kind == "f" else x


def _is_negative(x: Tensor) -> Tensor:
    """True of negative zero too."""
    return (x < 0) | (1 / x < 0)


def _sinh(x: Tensor) -> Tensor:
    return 0.5 * (sw.expm1(x) - sw.expm1(-x))


def _asinh(x: Tensor) -> Tensor:
    sign = sw.where(x < 0, -1, 1).astype(x.dtype)
    size = x * sign
    return sign * sw.log1p(size + size * (size / (1 + sw.sqrt(1 + sw.square(size)))))


def _atan2(y: Tensor, x: Tensor) -> Tensor:
    # The ratio is taken whichever way round keeps it at most 1, so that neither axis is a pole.
    is_steep = abs(y) > abs(x)
    over, under = sw.where(is_steep, x, y), sw.where(is_steep, y, x)
    angle = sw.arctan(over / sw.where(under == 0, 1, under))
    turn = sw.where(y < 0, -math.pi, math.pi).astype(x.dtype)
    return sw.where(is_steep, 0.5 * turn - angle, sw.where(x < 0, angle + turn, angle))


def _power(a: Tensor, b: Tensor) -> Tensor:
    """An integer to a negative power is rounded towards 0."""
    return (
        a**b if a.dtype.kind == "f" else sw.where((b < 0) & (abs(a) != 1), 0, a ** sw.where(b < 0, b % 2, b))
    )


def _extreme(function: Callable[[Tensor, Tensor], Tensor]) -> Callable[[Tensor, Tensor], Tensor]:
    """PyTorch shares the gradient equally at a tie."""
    return lambda a, b: (
        sw.where(a == b, 0.5 * a + 0.5 * b, function(a, b)) if a.dtype.kind == "f" else function(a, b)
    )


_SAME_NAME = "abs exp expm1 log log1p log2 log10 sqrt rsqrt reciprocal sin cos tan tanh erf sigmoid relu"
for _name in _SAME_NAME.split():
    _in_result_type(_name, getattr(sw, _name))
for _name in ("floor", "ceil", "round"):
    _in_result_type(_name, _rounding(getattr(sw, _name)))
for _name in ("and", "or", "xor"):
    _in_result_type(f"bitwise_{_name}.Tensor bitwise_{_name}.Scalar", getattr(sw, f"bitwise_{_name}"), 2)
    _in_result_type(f"logical_{_name}", getattr(sw, f"logical_{_name}"), 2)
_in_result_type("neg", sw.negative)
_in_result_type("sign", lambda x: x if x.dtype.kind == "b" else sw.where(sw.isnan(x), 0, sw.sign(x)))
_in_result_type("trunc", _trunc)
_in_result_type("bitwise_not logical_not", sw.invert)
_in_result_type("silu", sw.nn.silu)
_in_result_type("mish", lambda x: x * sw.tanh(sw.softplus(x)))
_in_result_type("erfc", lambda x: 1 - sw.erf(x))
_in_result_type("exp2", lambda x: 2.0**x)
_in_result_type("sinh", _sinh)
_in_result_type("cosh", lambda x: 0.5 * (sw.exp(x) + sw.exp(-x)))
_in_result_type("asinh", _asinh)
_in_result_type("acosh", lambda x: sw.log(x + sw.sqrt(x - 1) * sw.sqrt(x + 1)))
_in_result_type("atanh", lambda x: 0.5 * (sw.log1p(x) - sw.log1p(-x)))
_in_result_type("atan", lambda x: sw.arctan(x))
_in_result_type("asin", lambda x: _atan2(x, sw.sqrt((1 - x) * (1 + x))))
_in_result_type("acos", lambda x: _atan2(sw.sqrt((1 - x) * (1 + x)), x))
_in_result_type("atan2", _atan2, 2)
_in_result_type("mul.Tensor mul.Scalar", sw.multiply, 2)
_in_result_type("div.Tensor div.Scalar", sw.divide, 2)
_in_result_type("floor_divide floor_divide.Scalar", sw.floor_divide, 2)
_in_result_type("remainder.Tensor remainder.Scalar remainder.Scalar_Tensor", sw.remainder, 2)
_in_result_type("fmod.Tensor fmod.Scalar", fmod, 2)
_in_result_type("pow.Tensor_Tensor pow.Scalar", _power, 2)
_in_result_type("maximum", _extreme(sw.maximum), 2)
_in_result_type("minimum", _extreme(sw.minimum), 2)
for _name, _short in (("left_shift", "lshift"), ("right_shift", "rshift")):
    _overloads = (
        f"bitwise_{_name}.Tensor bitwise_{_name}.Tensor_Scalar __{_short}__.Tensor __{_short}__.Scalar"
    )
    _in_result_type(_overloads, getattr(sw, _name), 2)
_in_result_type("fmax", _extreme(lambda a, b: sw.where((a >= b) | sw.isnan(b), a, b)), 2)
_in_result_type("fmin", _extreme(lambda a, b: sw.where((a <= b) | sw.isnan(b), a, b)), 2)
_in_result_type("hypot", _hypot, 2)
_in_result_type("copysign.Tensor copysign.Scalar", lambda a, b: sw.where(_is_negative(b), -abs(a), abs(a)), 2)
rule("signbit")(_is_negative)
rule("isnan")(sw.isnan)
rule("isinf")(sw.isinf)


def _common_type(a: Any, b: Any) -> np.dtype:
    """As `torch.result_type`: the higher kind wins, then a tensor with axes, and then any tensor."""
    defaults = {bool: "bool", int: "int64", float: "float32"}

    def rank(x: Any) -> tuple[int, int, int, np.dtype]:
        dtype = x.dtype if isinstance(x, Tensor) else np.dtype(defaults[type(x)])
        standing = 1 + bool(x.ndim) if isinstance(x, Tensor) else 0
        return "bif".index(dtype.kind), standing, dtype.itemsize, dtype

    return max(rank(a), rank(b))[-1]


def _comparison(name: str, function: Callable[[Tensor, Tensor], Tensor]) -> None:
    @rule(f"{name}.Tensor", f"{name}.Scalar")
    def compare(a: Any, b: Any) -> Tensor:
        dtype = _common_type(a, b)
        return function(as_tensor(a, dtype), as_tensor(b, dtype))


_comparison("eq", sw.equal)
_comparison("ne", sw.not_equal)
_comparison("lt", sw.less)
_comparison("le", sw.less_equal)
_comparison("gt", sw.greater)
_comparison("ge", sw.greater_equal)


def scaled(x: Tensor, factor: Any) -> Tensor:
    """`x` times a number, in the type of `x`."""
    return x if is_number(factor, 1) else x * as_tensor(factor, x.dtype)


@rule("add.Tensor", "add.Scalar")
def add(a: Any, b: Any, alpha: Any, *, call: Call) -> Tensor:
    a, b = call.cast(a, b)
    return a + scaled(b, alpha)


@rule("sub.Tensor", "sub.Scalar")
def subtract(a: Any, b: Any, alpha: Any, *, call: Call) -> Tensor:
    a, b = call.cast(a, b)
    return a - scaled(b, alpha)


@rule("div.Tensor_mode", "div.Scalar_mode")
def divide(a: Any, b: Any, rounding: str | None, *, call: Call) -> Tensor:
    a, b = call.cast(a, b)
    if rounding == "trunc":
        return _trunc(a / b) if a.dtype.kind == "f" else truncated_quotient(a, b)
    return a / b if rounding is None else a // b


@rule("pow.Tensor_Scalar")
def power(x: Tensor, exponent: Any, *, call: Call) -> Tensor:
    (x,) = call.cast(x)
    quicker: dict[float, Callable[[Tensor], Tensor]] = {
        1: lambda x: x,
        2: sw.square,
        3: lambda x: sw.square(x) * x,
    }
    if x.dtype.kind == "f":
        quicker |= {0.5: sw.sqrt, -0.5: sw.rsqrt, -1: sw.reciprocal}
    if not isinstance(exponent, Tensor) and exponent in quicker:
        return quicker[exponent](x)
    return x ** as_tensor(exponent, x.dtype)


@rule("round.decimals")
def round_to(x: Tensor, decimals: int) -> Tensor:
    scale = 10.0 ** abs(decimals)
    return sw.round(x * scale) / scale if decimals >= 0 else sw.round(x / scale) * scale


@rule("where.self")
def where(condition: Tensor, a: Any, b: Any, *, call: Call) -> Tensor:
    return sw.where(condition, *call.cast(a, b))


@rule("clamp", "hardtanh")
def clamp(x: Tensor, low: Any, high: Any, *, call: Call) -> Tensor:
    # The bound comes first, so that it takes the gradient at a tie.
    (x,) = call.cast(x)
    x = x if low is None else sw.maximum(as_tensor(low, call.dtype), x)
    return x if high is None else sw.minimum(as_tensor(high, call.dtype), x)


@rule("clamp.Tensor")
def clamp_between_tensors(x: Tensor, low: Tensor | None, high: Tensor | None, *, call: Call) -> Tensor:
    if low is None:
        return _extreme(sw.minimum)(*call.cast(x, high))
    if high is None:
        return _extreme(sw.maximum)(*call.cast(x, low))
    x, low, high = call.cast(x, low, high)
    # A bound shares the gradient at a tie, unless the two bounds are equal.
    shared = _extreme(sw.minimum)(_extreme(sw.maximum)(x, low), high)
    return sw.where(low == high, sw.clip(x, low, high), shared)


@rule("logit")
def logit(x: Tensor, epsilon: float | None, *, call: Call) -> Tensor:
    # Unlike that of `clamp`, its gradient passes at the bounds.
    (x,) = call.cast(x)
    if epsilon is not None and epsilon >= 0:
        x = sw.where(x < epsilon, epsilon, sw.where(x > 1 - epsilon, 1 - epsilon, x))
    return sw.log(x / (1 - x))


@rule("hardsigmoid")
def hardsigmoid(x: Tensor, *, call: Call) -> Tensor:
    return clamp(x + 3, 0, 6, call=call) / 6


@rule("hardswish")
def hardswish(x: Tensor, *, call: Call) -> Tensor:
    return x * hardsigmoid(x, call=call)


@rule("leaky_relu")
def leaky_relu(x: Tensor, slope: float) -> Tensor:
    return sw.nn.leaky_relu(x, slope)


@rule("elu")
def elu(x: Tensor, alpha: float, scale: float, input_scale: float) -> Tensor:
    return sw.where(
        x > 0, scaled(x, scale), (alpha * scale) * sw.expm1(scaled(sw.minimum(x, 0), input_scale))
    )


@rule("celu")
def celu(x: Tensor, alpha: float) -> Tensor:
    return elu(x, alpha, 1, 1 / alpha)


@rule("gelu")
def gelu(x: Tensor, approximate: str) -> Tensor:
    return pure("gelu", x, form="tanh" if approximate == "tanh" else "multiplied")


@rule("softplus")
def softplus(x: Tensor, beta: float, threshold: float) -> Tensor:
    return sw.where(scaled(x, beta) > threshold, x, scaled(sw.softplus(scaled(x, beta)), 1 / beta))


@rule("log_sigmoid")
def log_sigmoid(x: Tensor) -> Tensor:
    return sw.nn.log_sigmoid(x)


@rule("logaddexp")
def logaddexp(a: Tensor, b: Tensor, *, call: Call) -> Tensor:
    a, b = call.cast(a, b)
    return sw.logsumexp(sw.stack([a + sw.zeros_like(b), b + sw.zeros_like(a)]), 0)


@rule("xlogy.Tensor")
def xlogy(x: Tensor, y: Tensor, *, call: Call) -> Tensor:
    x, y = call.cast(x, y)
    return x * sw.log(sw.where((x == 0) & ((y <= 0) | sw.isinf(y)), 1, y))


def _reduced(losses: Tensor, weight: Tensor | None, reduction: int) -> Tensor:
    losses = losses if weight is None else losses * weight
    return [lambda x: x, sw.mean, sw.sum][reduction](losses)


@rule("binary_cross_entropy")
def binary_cross_entropy(p: Tensor, labels: Tensor, weight: Tensor | None, reduction: int) -> Tensor:
    # PyTorch bounds the logarithms and the slope separately, so a prediction of exactly 0 or 1 still trains.
    held = sw.stop_gradient(p)
    losses = (labels - 1) * sw.log1p(-held).clip(-100) - labels * sw.log(held).clip(-100)
    slope = sw.stop_gradient((p - labels) / ((1 - p) * p).clip(1e-12))
    return _reduced(losses + with_gradient_of(sw.zeros_like(p), p * slope), weight, reduction)


@rule("binary_cross_entropy_with_logits")
def cross_entropy_with_logits(
    logits: Tensor, labels: Tensor, weight: Tensor | None, positive: Tensor | None, reduction: int
) -> Tensor:
    losses = sw.nn.sigmoid_cross_entropy(logits, labels)
    if positive is not None:
        losses += (positive - 1) * labels * sw.softplus(-logits)
    return _reduced(losses, weight, reduction)
