"""One forward pass of a module, as plain data. Nothing from here on needs PyTorch."""

from __future__ import annotations

import functools
import math
import operator
import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np

import stepwise as sw
from stepwise._graph.origin import user_line
from stepwise.errors import GraphError

Expression = Any
"""A number; the name of a length that varies; a tuple of one of `OPERATORS` and its operands; or None if the
exporter's formula has no such form."""

DRAWS = re.compile(r"rand\w*|(normal|uniform|bernoulli|exponential)_?|multinomial|\w*dropout\w*")
"""The names of PyTorch's random functions."""

_RECURRENT = re.compile(r"aten\.(lstm|gru|rnn_tanh|rnn_relu)\.input")


class Ref(NamedTuple):
    """An argument that is an input, a weight, a constant or the result of an earlier node."""

    name: str


class Type(NamedTuple):
    """The type and shape that PyTorch says a tensor has."""

    dtype: str
    shape: tuple[Expression, ...]


class Node(NamedTuple):
    """One call of an ATen operation, or of one of `OPERATORS`."""

    name: str
    op: str
    args: list[Any]
    """Every argument of the operation's schema, in order, with defaults filled in."""
    result: Type | list[Type | None] | None
    """None for a scalar, or if there is no result."""
    origin: str
    """The module and the line that make the call."""

    @property
    def draws(self) -> bool:
        """Whether its results are random."""
        if self.op == "aten.scaled_dot_product_attention.default":
            return bool(self.args[4])
        if _RECURRENT.fullmatch(self.op):
            depth, dropout, is_training = self.args[4:7]
            return bool(depth > 1 and dropout and is_training)
        return bool(DRAWS.match(self.op.removeprefix("aten.")))


class Program(NamedTuple):
    """The nodes of a forward pass, in order, and what goes in and comes out."""

    inputs: dict[str, Type]
    guards: list[Expression]
    """What must be true of the inputs' lengths for the module to take this path."""
    weights: dict[str, str]
    """For the name by which nodes refer to each parameter or buffer, its name in the module."""
    constants: dict[str, np.ndarray]
    nodes: list[Node]
    outputs: list[Any]
    mutations: dict[str, Ref]
    """The new value of each buffer that the pass changes."""
    comparisons: Sequence[Expression] = ()
    """How the module's own code has compared lengths that vary, which the exporter takes to be at least 2."""
    folded: Sequence[str] = ()
    """The buffers whose first values are among the constants, or went into them."""


class UnsupportedModel(GraphError):
    """The module needs things that Stepwise lacks. `missing` lists them all, and where they are used."""

    def __init__(self, missing: Iterable[str]) -> None:
        self.missing = list(dict.fromkeys(missing))
        origin, listed = user_line(), "".join(f"\n  - {item}" for item in self.missing)
        text = f"the module cannot be translated:{listed}\nsw.torch.stage has PyTorch itself run a module."
        super().__init__(f"torch.load at {origin}: {text}", "torch.load", origin)


def _on_numbers_or_tensors(
    on_numbers: Callable[..., Any], on_tensors: Callable[..., Any]
) -> Callable[..., Any]:
    return lambda *xs: (on_tensors if any(isinstance(x, sw.Tensor) for x in xs) else on_numbers)(*xs)


def _rounded(on_number: Callable[[float], int], on_tensor: Callable[[sw.Tensor], sw.Tensor]) -> Any:
    return _on_numbers_or_tensors(on_number, lambda x: on_tensor(x).astype("int64"))


def _round(x: sw.Tensor, digits: int | None = None) -> sw.Tensor:
    if digits is None:
        return sw.round(x).astype("int64")
    return sw.round(x.astype("float64") * 10.0**digits) / 10.0**digits


_PLAIN = ["add", "sub", "mul", "truediv", "floordiv", "mod", "pow", "neg", "pos", "and_", "or_"]
_COMPARISONS = ["eq", "ne", "lt", "le", "gt", "ge"]
OPERATORS: dict[str, Callable[..., Any]] = {
    **{name: getattr(operator, name) for name in _PLAIN + _COMPARISONS},
    "sym_max": _on_numbers_or_tensors(max, sw.maximum),
    "sym_min": _on_numbers_or_tensors(min, sw.minimum),
    "sym_not": _on_numbers_or_tensors(operator.not_, sw.logical_not),
    "sym_ite": _on_numbers_or_tensors(lambda condition, a, b: a if condition else b, sw.where),
    "sym_float": _on_numbers_or_tensors(float, lambda x: x.astype("float64")),
    "sym_sqrt": _on_numbers_or_tensors(math.sqrt, sw.sqrt),
    "sym_sum": sum,
    "sym_int": _rounded(int, sw.identity),
    "trunc": _rounded(int, sw.identity),
    "floor": _rounded(math.floor, sw.floor),
    "ceil": _rounded(math.ceil, sw.ceil),
    "round": _on_numbers_or_tensors(round, _round),
}
"""Python's arithmetic on lengths, which are numbers if they are fixed and scalar tensors if they vary."""


def evaluate(expression: Expression, lengths: Mapping[str, Any]) -> Any:
    """The value of an expression, or None if it needs a length that is not among those given."""
    if isinstance(expression, str):
        return lengths.get(expression)
    if not isinstance(expression, tuple):
        return expression
    name, *operands = expression
    values = [evaluate(operand, lengths) for operand in operands]
    if any(value is None for value in values):
        return None
    return OPERATORS[name](*values) if len(values) == 1 else functools.reduce(OPERATORS[name], values)


def refs_in(value: Any) -> list[str]:
    """The names that some arguments refer to."""
    if isinstance(value, Ref):
        return [value.name]
    return [name for item in value for name in refs_in(item)] if isinstance(value, list) else []
