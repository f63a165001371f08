"""The table of rules.

A rule is a function. It takes the node's inputs by position and its attributes by name, so an attribute that
a later opset made an input needs one parameter for both. An annotation below says in what form it wants an
operand. It may also ask for `opset`, for the number of `outputs`, for the `rank` that the file declares for
the first, if any, for the name of the function that it is `within`, and for the `scope` that it is traced in.
"""

from __future__ import annotations

import inspect
from collections.abc import Callable, Sequence
from typing import Any

import stepwise as sw
from stepwise.onnx import _values

Tensor = sw.Tensor
Ints = Sequence[int]
"""Constant integers."""
Lengths = list[int | sw.Tensor]
"""Integers, of which any may be computed from a length that varies."""
Bounds = list[int | sw.Tensor]
"""Integers, of which any may be computed in any way."""
Number = Any
"""One constant."""
Scalar = Any
"""One number, as a constant or as a tensor with no axes."""

_CONVERSIONS = {
    "Tensor": _values.as_tensor,
    "Ints": _values.as_ints,
    "Lengths": _values.as_lengths,
    "Bounds": _values.as_bounds,
    "Number": _values.as_number,
    "Scalar": _values.as_scalar,
}


class Rule:
    """A rule's function, and what it takes."""

    def __init__(self, function: Callable[..., Any]) -> None:
        self._function, self._signature = function, inspect.signature(function)
        self.parameters = self._signature.parameters

    def __call__(self, inputs: list[Any], attributes: dict[str, Any], **extras: Any) -> Any:
        wanted = {name: value for name, value in extras.items() if name in self.parameters}
        try:
            call = self._signature.bind(*inputs, **attributes, **wanted)
        except TypeError as error:
            raise _values.Lacking(f"these inputs and attributes ({error})") from None
        for name, value in call.arguments.items():
            parameter = self.parameters[name]
            convert = _CONVERSIONS.get(str(parameter.annotation).removesuffix(" | None"))
            if value is None and parameter.default is not parameter.empty:
                call.arguments[name] = parameter.default
            elif convert is not None:
                try:
                    several = parameter.kind is parameter.VAR_POSITIONAL
                    call.arguments[name] = tuple(map(convert, value)) if several else convert(value)
                except _values.Varies:
                    raise _values.Varies(f"{name!r} known only when a step runs") from None
        return self._function(*call.args, **call.kwargs)


RULES: dict[str, Rule] = {}


def rule(*op_types: str) -> Callable[[Callable[..., Any]], Callable[..., Any]]:
    """Registers a function as the rule for some operations."""

    def register(function: Callable[..., Any]) -> Callable[..., Any]:
        RULES.update(dict.fromkeys(op_types, Rule(function)))
        return function

    return register


def fixed_length(x: Tensor, axis: int) -> int:
    """The length of an axis that must not vary."""
    if (length := x.shape[axis]) is None:
        raise _values.Varies(f"a length that varies on axis {axis}")
    return length


def along(x: Tensor, axis: int, part: slice) -> Tensor:
    """A slice of one axis."""
    return x[(slice(None),) * (axis % x.ndim) + (part,)]
