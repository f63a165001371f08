"""Arithmetic, logic, casts and activations."""

from __future__ import annotations

import functools
import math
from collections.abc import Callable

import numpy as np

import stepwise as sw
from stepwise._ops import truncation
from stepwise.onnx._rules.table import Scalar, Tensor, rule
from stepwise.onnx._values import Value, as_tensor, dtype_of

_UNARY = {
    "Abs": sw.abs, "BitwiseNot": sw.invert, "Ceil": sw.ceil, "Cos": sw.cos, "Erf": sw.erf, "Exp": sw.exp,
    "Expm1": sw.expm1, "Floor": sw.floor, "IsNaN": sw.isnan, "Log": sw.log, "Log1p": sw.log1p,
    "Neg": sw.negative, "Not": sw.logical_not, "Reciprocal": sw.reciprocal, "Relu": sw.relu,
    "Round": sw.round, "Sigmoid": sw.sigmoid, "Sign": sw.sign, "Sin": sw.sin, "Softplus": sw.softplus,
    "Sqrt": sw.sqrt, "Tan": sw.tan, "Tanh": sw.tanh,
    "Cosh": lambda x: (sw.exp(x) + sw.exp(-x)) / 2,
    "Sinh": lambda x: (sw.expm1(x) - sw.expm1(-x)) / 2,
    "HardSwish": lambda x: x * sw.clip(x / 6 + 0.5, 0, 1),
    "Mish": lambda x: x * sw.tanh(sw.softplus(x)),
    "Softsign": lambda x: x / (1 + abs(x)),
}  # fmt: skip
_FOLDED = {
    "Add": sw.add, "And": sw.logical_and, "BitwiseAnd": sw.bitwise_and, "BitwiseOr": sw.bitwise_or,
    "BitwiseXor": sw.bitwise_xor, "Equal": sw.equal, "Greater": sw.greater,
    "GreaterOrEqual": sw.greater_equal, "Less": sw.less, "LessOrEqual": sw.less_equal, "Max": sw.maximum,
    "Min": sw.minimum, "Mul": sw.multiply, "Or": sw.logical_or,
    "Sub": sw.subtract, "Sum": sw.add, "Xor": sw.logical_xor,
    "Pow": lambda x, y: sw.power(x, y.astype(x.dtype) if x.dtype.kind == "f" else y).astype(x.dtype),
    "PRelu": lambda x, slope: sw.where(x < 0, x * slope, x),
}  # fmt: skip


def _register(op_type: str, function: Callable[..., Tensor]) -> None:
    def unary(x: Tensor) -> Tensor:
        return function(x)

    def folded(*operands: Tensor) -> Tensor:
        return functools.reduce(function, operands)

    rule(op_type)(unary if op_type in _UNARY else folded)


for _pair in (_UNARY | _FOLDED).items():
    _register(*_pair)


@rule("Identity")
def identity(x: Value) -> Value:
    return x


@rule("Cast")
def cast(x: Tensor, *, to: int, saturate: int = 1, round_mode: str = "up") -> Tensor:
    """The last two concern only 8-bit floats."""
    return x if x.dtype == dtype_of(to) else x.astype(dtype_of(to))


@rule("CastLike")
def cast_like(x: Value, like: Value, *, saturate: int = 1, round_mode: str = "up") -> Value:
    if x.dtype == like.dtype:
        return x
    return (x if isinstance(x, np.ndarray) else as_tensor(x)).astype(like.dtype)


@rule("Div")
def divide(a: Tensor, b: Tensor) -> Tensor:
    return a / b if a.dtype.kind == "f" else truncation.truncated_quotient(a, b)


@rule("Mod")
def modulo(a: Tensor, b: Tensor, *, fmod: int = 0) -> Tensor:
    return truncation.fmod(a, b) if fmod else a % b


@rule("Mean")
def mean(*operands: Tensor) -> Tensor:
    return functools.reduce(sw.add, operands) / len(operands)


@rule("BitShift")
def shift(x: Tensor, by: Tensor, *, direction: str) -> Tensor:
    return x << by if direction == "LEFT" else x >> by


@rule("Where")
def where(condition: Tensor, a: Tensor, b: Tensor) -> Tensor:
    return sw.where(condition, a, b)


@rule("IsInf")
def is_infinite(x: Tensor, *, detect_negative: int = 1, detect_positive: int = 1) -> Tensor:
    return sw.isinf(x) & sw.where(x < 0, bool(detect_negative), bool(detect_positive))


@rule("Clip")
def clip(x: Tensor, min: Scalar | None = None, max: Scalar | None = None) -> Tensor:
    return sw.clip(x, min, max)


@rule("LeakyRelu")
def leaky_relu(x: Tensor, *, alpha: float = 0.01) -> Tensor:
    return sw.nn.leaky_relu(x, alpha)


@rule("ThresholdedRelu")
def thresholded_relu(x: Tensor, *, alpha: float = 1.0) -> Tensor:
    return sw.where(x > alpha, x, 0)


@rule("Elu")
def elu(x: Tensor, *, alpha: float = 1.0) -> Tensor:
    return sw.nn.elu(x, alpha)


@rule("Celu")
def celu(x: Tensor, *, alpha: float = 1.0) -> Tensor:
    return sw.where(x > 0, x, alpha * sw.expm1(sw.minimum(x, 0) / alpha))


@rule("Selu")
def selu(x: Tensor, *, alpha: float = 1.6732632423543772, gamma: float = 1.0507009873554805) -> Tensor:
    return gamma * sw.nn.elu(x, alpha)


@rule("HardSigmoid")
def hard_sigmoid(x: Tensor, *, alpha: float = 0.2, beta: float = 0.5) -> Tensor:
    return sw.clip(alpha * x + beta, 0, 1)


@rule("Swish")
def swish(x: Tensor, *, alpha: float = 1.0) -> Tensor:
    return x * sw.sigmoid(alpha * x)


@rule("Shrink")
def shrink(x: Tensor, *, bias: float = 0.0, lambd: float = 0.5) -> Tensor:
    return sw.where(x < -lambd, x + bias, sw.where(x > lambd, x - bias, 0)).astype(x.dtype)


@rule("Gelu")
def gelu(x: Tensor, *, approximate: str = "none") -> Tensor:
    if approximate == "none":
        return sw.nn.gelu(x)
    return 0.5 * x * (1 + sw.tanh(math.sqrt(2 / math.pi) * (x + 0.044715 * x * x * x)))
