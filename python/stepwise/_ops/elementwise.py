"""Functions of each element, with NumPy's broadcasting and type promotion."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

from stepwise._graph import conditions, dtypes
from stepwise._graph.tensor import Tensor, emit
from stepwise._ops.base import Like, cast, promoted, pure, spec, tensor

__all__ = [
    "abs", "absolute", "add", "arctan", "astype", "bitwise_and", "bitwise_not", "bitwise_or", "bitwise_xor",
    "ceil", "check", "check_finite", "clip", "cos", "divide", "equal", "erf", "exp", "expm1", "floor",
    "floor_divide", "greater", "greater_equal", "hash", "identity", "invert", "isfinite", "isinf", "isnan",
    "left_shift", "less", "less_equal", "log", "log1p", "log2", "log10", "logical_and", "logical_not",
    "logical_or", "logical_xor", "maximum", "minimum", "mod", "multiply", "negative", "not_equal", "pow",
    "power", "reciprocal", "relu", "remainder", "right_shift", "rint", "round", "rsqrt", "sigmoid", "sign",
    "sin", "softplus", "sqrt", "square", "stop_gradient", "subtract", "tan", "tanh", "true_divide", "where",
]  # fmt: skip


def _named(function: Callable[..., Tensor], name: str, doc: str) -> Callable[..., Tensor]:
    function.__name__ = function.__qualname__ = name
    function.__doc__ = doc
    return function


def _unary(name: str, doc: str, op: str | None = None, floating: bool = False) -> Callable[[Like], Tensor]:
    native = spec("unary", op=op or name)

    def function(x: Like) -> Tensor:
        return emit(native, promoted(name, x, floating=floating))

    return _named(function, name, doc)


def _binary(
    name: str, op: str, doc: str, on_bool: str | None = None, **least: bool
) -> Callable[[Like, Like], Tensor]:
    native, boolean = spec("binary", op=op), spec("binary", op=on_bool or op)

    def function(a: Like, b: Like) -> Tensor:
        operands = promoted(name, a, b, **least)
        return emit(boolean if operands[0].dtype == dtypes.bool_ else native, operands)

    return _named(function, name, doc)


def _logical(name: str, bitwise: Callable[..., Tensor]) -> Callable[..., Tensor]:
    def function(*operands: Like) -> Tensor:
        return bitwise(*(astype(x, bool) for x in operands))

    return _named(function, name, f"`{bitwise.__name__}` of the operands as booleans.")


negative = _unary("negative", "`-x`.", "neg")
abs = absolute = _unary("abs", "The magnitude.")
sign = _unary("sign", "-1, 0 or 1.")
square = _unary("square", "`x * x`.")
floor = _unary("floor", "Rounds down.")
ceil = _unary("ceil", "Rounds up.")
round = rint = _unary("round", "Rounds to the nearest whole number, and halves to the even one.")
exp = _unary("exp", "`e ** x`.", floating=True)
expm1 = _unary("expm1", "`exp(x) - 1`, accurate near 0.", floating=True)
log = _unary("log", "The natural logarithm.", floating=True)
log2 = _unary("log2", "The logarithm to base 2, which is exact at powers of 2.", floating=True)
log10 = _unary("log10", "The logarithm to base 10, which is exact at powers of 10.", floating=True)
log1p = _unary("log1p", "`log(1 + x)`, accurate near 0.", floating=True)
sqrt = _unary("sqrt", "The square root.", floating=True)
rsqrt = _unary("rsqrt", "`1 / sqrt(x)`.", floating=True)
reciprocal = _unary("reciprocal", "`1 / x`.", floating=True)
sin = _unary("sin", "The sine.", floating=True)
cos = _unary("cos", "The cosine.", floating=True)
tan = _unary("tan", "The tangent.", floating=True)
arctan = _unary("arctan", "The inverse tangent.", "atan", floating=True)
tanh = _unary("tanh", "The hyperbolic tangent.", floating=True)
erf = _unary("erf", "The error function.", floating=True)
sigmoid = _unary("sigmoid", "`1 / (1 + exp(-x))`.", floating=True)
softplus = _unary("softplus", "`log(1 + exp(x))`, without overflow.", floating=True)
relu = _unary("relu", "`maximum(x, 0)`.")
isnan = _unary("isnan", "Whether it is not a number.", floating=True)
isinf = _unary("isinf", "Whether it is infinite.", floating=True)
invert = bitwise_not = _unary("invert", "`~x`.", "not")
hash = _unary("hash", "Scrambles integers into int64 of either sign. `hash(x) % n` is in `range(n)`.")

add = _binary("add", "add", "`a + b`. Integers wrap around.", on_bool="or")
subtract = _binary("subtract", "sub", "`a - b`.")
multiply = _binary("multiply", "mul", "`a * b`. Integers wrap around.", on_bool="and")
divide = true_divide = _binary("divide", "div", "`a / b`.", floating=True)
floor_divide = _binary("floor_divide", "floordiv", "`a // b`. An integer 0 fails the step.", numeric=True)
remainder = mod = _binary("remainder", "mod", "`a % b`, with the sign of `b`.", numeric=True)
_general_power = _binary("power", "pow", "`a ** b`.", numeric=True)
minimum = _binary("minimum", "min", "The lesser, or NaN if either is.")
maximum = _binary("maximum", "max", "The greater, or NaN if either is.")
equal = _binary("equal", "eq", "`a == b`.")
not_equal = _binary("not_equal", "ne", "`a != b`.")
less = _binary("less", "lt", "`a < b`.")
less_equal = _binary("less_equal", "le", "`a <= b`.")
greater = _binary("greater", "gt", "`a > b`.")
greater_equal = _binary("greater_equal", "ge", "`a >= b`.")
bitwise_and = _binary("bitwise_and", "and", "`a & b`.")
bitwise_or = _binary("bitwise_or", "or", "`a | b`.")
bitwise_xor = _binary("bitwise_xor", "xor", "`a ^ b`.")
left_shift = _binary("left_shift", "shl", "`a << b`.", numeric=True)
right_shift = _binary("right_shift", "shr", "`a >> b`, keeping the sign.", numeric=True)

logical_not = _logical("logical_not", invert)
logical_and = _logical("logical_and", bitwise_and)
logical_or = _logical("logical_or", bitwise_or)
logical_xor = _logical("logical_xor", bitwise_xor)


def power(a: Like, b: Like) -> Tensor:
    """`a ** b`."""
    if dtypes.is_weak(b) and b == 2:
        return square(promoted("power", a, b, numeric=True)[0])
    return _general_power(a, b)


pow = power


def astype(x: Like, dtype: Any) -> Tensor:
    """`x` in another type. Floats become integers by truncating and saturating, and NaN becomes 0.

    A 16-bit type gets the nearest to the float32 value, and the even one of two.
    """
    x = x if isinstance(x, Tensor) else tensor(x, "astype")
    return cast(x, dtypes.as_dtype(dtype, "astype", stored=True))


def where(condition: Like, a: Like, b: Like) -> Tensor:
    """`a` where the condition holds, and `b` elsewhere. Both are always computed."""
    return pure("select", astype(condition, bool), *promoted("where", a, b))


def clip(x: Like, min: Like | None = None, max: Like | None = None) -> Tensor:
    """`x` held between two bounds, of which either may be None."""
    x = tensor(x, "clip") if min is None else maximum(x, min)
    return x if max is None else minimum(x, max)


def isfinite(x: Like) -> Tensor:
    """Whether it is neither infinite nor NaN."""
    return ~(isnan(x) | isinf(x))


def identity(x: Like) -> Tensor:
    """`x`, as a new operation: something for `g.place` or `g.after` to apply to."""
    return pure("identity", tensor(x, "identity"))


def stop_gradient(x: Like) -> Tensor:
    """`x`, treated as a constant by gradients."""
    return pure("stop_gradient", tensor(x, "stop_gradient"))


def check(condition: Like, message: str, value: Like | None = None) -> Tensor:
    """Passes `value` through if the condition is true everywhere, or else fails the step with `message`.

    It is made only in a step that needs its result. Without a value, list it among the step's updates, or
    among those of a branch of `sw.cond`, where it is made only if that is taken.
    """
    condition = required = tensor(condition, "check")
    if value is None and condition.dtype == dtypes.bool_:
        for is_taken in conditions.branches.get():
            required = required | ~is_taken
    return pure(
        "check", required, condition if value is None else tensor(value, "check"), message=str(message)
    )


def check_finite(x: Like, message: str = "a value is not finite") -> Tensor:
    """Passes `x` through, or fails the step with `message` if any element is NaN or infinite.

    It runs wherever the rows of `x` are. Under `sw.when`, it is made only in steps where the condition holds.
    """
    condition = conditions.current.get()
    enabled = [] if condition is None else [condition]
    return pure("check_finite", tensor(x, "check_finite"), *enabled, message=str(message))
