"""Tells whether other code than its `reset_parameters` may have initialized a weight on the meta device.

Such code has left no values there, so the weight would start as its layer's default instead.
"""

from __future__ import annotations

import collections
import dis
import inspect
import re
import sys
import types
from collections.abc import Iterator, Mapping
from typing import Any

import torch
from torch.overrides import TorchFunctionMode

from stepwise.torch._capture.attributes import names_in
from stepwise.torch._capture.frames import find_caller, instructions_of, is_installed, line_of

_INITIALIZERS = re.compile(
    r"(\w*normal|\w*uniform|constant|zeros?|ones|eye|dirac|orthogonal|sparse|fill|copy|mul|div)_"
)
_LOADS_GLOBAL = ("LOAD_GLOBAL", "LOAD_NAME")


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


class UsesOfData(TorchFunctionMode):
    """Notes the lines that use `.data` while the weights' own initializations are run again."""

    def __init__(self) -> None:
        super().__init__()
        self.lines: set[str] = set()

    def __torch_function__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if function == torch.Tensor.data.__get__:
            self.lines.add(line_of(find_caller()))
        return function(*args, **(kwargs or {}))


def writes_through_data() -> Iterator[str]:
    """The lines that write through `.data`, in the user's running code and in the functions that it names."""
    pending: list[tuple[types.CodeType, Mapping[str, Any]]] = []
    frame: types.FrameType | None = sys._getframe()
    while frame:
        pending.append((frame.f_code, frame.f_globals))
        frame = frame.f_back
    seen = set()
    while pending:
        code, scope = pending.pop()
        if code in seen or is_installed(code, scope):
            continue
        seen.add(code)
        yield from (f"{code.co_filename}:{line}" for line in _lines_that_write(code))
        named = [scope.get(it.argval) for it in dis.get_instructions(code) if it.opname in _LOADS_GLOBAL]
        files = [vars(it) for it in named if type(it) is types.ModuleType]
        named += [file.get(name) for file in files for name in code.co_names]
        pending += [(it.__code__, it.__globals__) for it in named if type(it) is types.FunctionType]
        inner = [it for it in code.co_consts if isinstance(it, types.CodeType)]
        # A class's methods are judged with its constructor, and a global function if it is named.
        pending += [
            (it, scope) for it in inner if it.co_flags & inspect.CO_NEWLOCALS and it.co_name not in scope
        ]


def _lines_that_write(code: types.CodeType) -> list[int]:
    attributes = collections.defaultdict[Any, set[str]](set)
    for it, line in instructions_of(code):
        if it.opname in ("LOAD_ATTR", "LOAD_METHOD"):
            attributes[line].add(it.argval)
    return [at for at, it in attributes.items() if "data" in it and any(map(_INITIALIZERS.fullmatch, it))]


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
