"""The table of rules, and what rules are written with."""

from __future__ import annotations

import functools
import inspect
import operator
from collections.abc import Callable, Mapping, Sequence
from contextvars import ContextVar
from types import MappingProxyType
from typing import Any, NamedTuple

import numpy as np

import stepwise as sw
from stepwise._graph import conditions

Tensor = sw.Tensor
Length = Any
"""An int, or an int64 scalar tensor for a length that varies."""
lookups: ContextVar[Mapping[Tensor, Callable[[Tensor], Tensor]]] = ContextVar(
    "lookups", default=MappingProxyType({})
)
"""For the weights whose ids are not row numbers, what gives the rows for some ids."""


class Unsupported(Exception):
    """A rule cannot translate these arguments. The message continues a sentence that begins with the name."""


class Context:
    """What the rules of one forward pass share."""

    def __init__(self, seed: int, random_keys: Callable[[], Sequence[Any]], is_steady: bool = False) -> None:
        self.seed, self.random_keys = seed, random_keys
        self.is_steady = is_steady
        """Whether random operations give fixed values, for a comparison."""
        self.old_padding: Mapping[str, float] = {}
        """For some tables by name, how the random padding row would begin if release 0.2 had made them."""
        self.transposes: dict[Tensor, Tensor] = {}
        """For a tensor that is another with its last two axes swapped, that other."""
        self._conditions: dict[str, list[Tensor]] = {}

    def require(self, condition: bool | Tensor, message: str) -> None:
        """Makes any step that runs the pass fail unless the boolean scalar holds."""
        if isinstance(condition, Tensor):
            self._conditions.setdefault(message, []).append(condition)
        elif not condition:
            raise sw.GraphError.of("PyTorch module", message)

    def take_checks(self) -> list[Tensor]:
        """One check for each message that has been required."""
        required, self._conditions = self._conditions, {}
        return [checked(functools.reduce(operator.and_, all), message) for message, all in required.items()]


class Call(NamedTuple):
    """What a rule may need besides its arguments. It gets this by having a keyword parameter `call`."""

    context: Context
    position: int
    first_dtype: np.dtype | None
    """The type of the operation's first result, or None if it has no results."""

    @property
    def dtype(self) -> np.dtype:
        """The type of the operation's first result."""
        assert self.first_dtype is not None, "only a rule that has results asks for their type"
        return self.first_dtype

    def cast(self, *operands: Any) -> list[Tensor]:
        """The operands in the result's type, in which PyTorch computes most operations."""
        return [as_tensor(x, self.dtype) for x in operands]

    def random(self, draw: int = 0) -> dict[str, Any]:
        """The `seed` and `counter` of a random operation, which differ by node, by call and by step."""
        return {
            "seed": self.context.seed,
            "counter": [*self.context.random_keys(), self.position << 16 | draw],
        }


RULES: dict[str, Callable[[Call, list[Any]], Any]] = {}


def rule(*names: str) -> Callable[[Callable[..., Any]], Callable[..., Any]]:
    """Registers a function for some overloads, such as `add.Tensor`. A bare name means the default one."""

    def register(function: Callable[..., Any]) -> Callable[..., Any]:
        parameters = inspect.signature(function).parameters
        is_variadic = any(it.kind is it.VAR_POSITIONAL for it in parameters.values())
        taken = None if is_variadic else sum(it.kind is not it.KEYWORD_ONLY for it in parameters.values())

        def apply(call: Call, args: list[Any]) -> Any:
            return function(*args[:taken], **({"call": call} if "call" in parameters else {}))

        for name in names:
            full = (name if "::" in name else f"aten::{name}").replace("::", ".")
            full += "" if full.count(".") == 2 else ".default"
            assert full not in RULES, f"{full} has two rules"
            RULES[full] = apply
        return function

    return register


def checked(holds: Tensor, message: str, value: Tensor | None = None) -> Tensor:
    """`sw.check`, except that under `sw.when` it fails no step in which the condition is false."""
    condition = conditions.current.get()
    return sw.check(holds if condition is None else holds | ~condition, message, value)


def not_negative(ids: Tensor) -> Tensor:
    """The ids of an operation that, unlike indexing, does not count from the end."""
    return checked(ids >= 0, "an index or a label is negative, which PyTorch does not allow here", ids)


def rows_of(table: Tensor, ids: Tensor) -> Tensor:
    """Some rows, by ids that may not be negative. A lookup in a variable sees to that by itself."""
    if table in lookups.get():
        return lookups.get()[table](ids)
    return sw.gather(table, ids if isinstance(table, sw.Variable) else not_negative(ids))


def as_tensor(x: Any, dtype: np.dtype | str) -> Tensor:
    """A tensor or a number in a type, converted as a cast would convert it."""
    if isinstance(x, Tensor):
        return x.astype(dtype)
    with np.errstate(over="ignore", invalid="ignore"):
        return sw.asarray(np.asarray(x).astype(dtype))


def axis_of(x: Tensor, dim: int) -> int:
    """An axis counted from the front. PyTorch lets a scalar have the axis 0."""
    return dim % max(x.ndim, 1)


def axes_of(x: Tensor, dims: Sequence[int] | int | None) -> list[int]:
    """The axes that a reduction takes: all, if none are named."""
    dims = [dims] if isinstance(dims, int) else dims
    return sorted({dim % x.ndim for dim in dims}) if dims and x.ndim else list(range(x.ndim))


def along(x: Tensor, axis: int, part: Any) -> Tensor:
    """`x` indexed on one axis."""
    return x[(slice(None),) * axis + (part,)]


def fixed(value: Any, what: str) -> Any:
    """A number, or list of numbers, that must be known when the graph is built."""
    if any(
        isinstance(item, Tensor) or item is None for item in (value if isinstance(value, list) else [value])
    ):
        raise Unsupported(f"needs {what} to be fixed")
    return value


def is_number(value: Any, number: float | None) -> bool:
    """Whether a value is known to be that number when the graph is built."""
    return not isinstance(value, Tensor) and value == number


def product(lengths: Sequence[Length]) -> Length:
    """The product of some lengths, without a needless operation where just one varies."""
    factors = [length for length in lengths if not is_number(length, 1)]
    factors.sort(key=lambda length: isinstance(length, Tensor))
    return functools.reduce(operator.mul, factors) if factors else 1


def with_gradient_of(value: Tensor, surrogate: Tensor) -> Tensor:
    """`value`, but with the gradient of `surrogate`, which must be finite."""
    return sw.stop_gradient(value) + (surrogate - sw.stop_gradient(surrogate))
