"""Tells whether other code than its `reset_parameters` may have initialized a weight on the meta device.

Such code has left no values there, so the weight would start as its layer's default instead.
"""

from __future__ import annotations

import inspect
import re
import types
from collections.abc import Iterator

import torch

from stepwise.torch._capture.attributes import names_in

_INITIALIZERS = re.compile(
    r"(\w*normal|\w*uniform|constant|zeros?|ones|eye|dirac|orthogonal|sparse|fill|copy|mul|div)_"
)


def is_initialized_elsewhere(module: torch.nn.Module, path: str, weight: torch.Tensor, writes: int) -> bool:
    """`path` names the weight's layer, whose own initialization writes to it that many times."""
    if weight._version > writes:
        return True
    steps = path.split(".") if path else []
    above = [module.get_submodule(".".join(steps[:depth])) for depth in range(len(steps) + 1)]
    # Transformers leaves its initialization out on the meta device.
    if any(hasattr(part, "_init_weights") for part in above):
        return True
    # PyTorch counts no write through `.data`, and starts the count again for a copy or on another device.
    is_counted = weight._version == writes
    return any(
        any(map(_INITIALIZERS.fullmatch, names)) and ("data" in names or not is_counted)
        for part in above
        for names in _names_in_constructors(type(part), is_own=part is above[-1])
    )


def _names_in_constructors(kind: type, is_own: bool) -> Iterator[set[str]]:
    """The names in each function that building one may call, apart from the weight's own initialization."""
    kinds = [it for it in kind.__mro__[:-1] if it.__module__.partition(".")[0] not in ("torch", "torchrec")]
    pending = [vars(it).get("__init__") for it in kinds]
    seen = {"reset_parameters", "_reset_parameters"} if is_own else set()
    while pending:
        function = pending.pop()
        function = inspect.unwrap(function) if isinstance(function, staticmethod) else function
        if isinstance(function, types.FunctionType):
            names = names_in(function.__code__)
            yield names
            scopes = [*map(vars, kinds), function.__globals__]
            pending += [scope.get(name) for name in names - seen for scope in scopes]
            seen |= names
