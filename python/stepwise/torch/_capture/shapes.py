"""Notes the shapes of each call in which a length varies, so that it can be repeated on short ones."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any, NamedTuple

import torch
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_leaves

from stepwise.torch._weights import storage_of

_COPIES_IF_NEED_BE = ("contiguous", "flatten", "ravel", "reshape", "reshape_as")


class Shaped(NamedTuple):
    """Stands for a tensor."""

    dtype: torch.dtype
    shape: tuple[Any, ...]


class TracedCall(NamedTuple):
    """A call of one of PyTorch's functions in which some length varies."""

    function: Any
    arguments: Any
    shapes: list[tuple[Any, ...]]
    """Those of its results."""
    lengths: list[torch.SymInt]
    """All that vary in its arguments."""
    copy: torch.Tensor | None
    """Its result, if that is a copy which would be a view if an axis had a length of 1."""


class NotingCalls(TorchFunctionMode):
    """Adds to `calls` each that the module makes."""

    def __init__(self, calls: list[TracedCall], has_script: bool) -> None:
        super().__init__()
        self._calls, self._has_script = calls, has_script

    def __torch_function__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        lengths: list[Any] = []
        named = getattr(function, "overloadpacket", function) if self._has_script else function
        if named is not function and "align_corners" in (
            keys := [it.name for it in function._schema.arguments]
        ):
            args, kwargs = (), dict(zip(keys, args, strict=False)) | (kwargs or {})

        def described(x: Any) -> Any:
            is_dense = torch.is_tensor(x) and not x.is_nested
            lengths.extend(n for n in (x.shape if is_dense else [x]) if isinstance(n, torch.SymInt))
            return Shaped(x.dtype, tuple(x.shape)) if is_dense else x

        with torch._C.DisableTorchFunction():
            arguments = map_leaves(described, (args, kwargs or {}))
        result = function(*args, **(kwargs or {}))
        with torch._C.DisableTorchFunction():
            if lengths and (shapes := shapes_in(result)):
                may_be_view = getattr(named, "__name__", "") in _COPIES_IF_NEED_BE
                is_copy = may_be_view and args and storage_of(result) != storage_of(args[0])
                self._calls.append(
                    TracedCall(function, arguments, shapes, lengths, result if is_copy else None)
                )
        return result


def map_leaves(function: Callable[[Any], Any], value: Any) -> Any:
    if isinstance(value, list | tuple) and not isinstance(value, Shaped):
        return (list if isinstance(value, list) else tuple)(map_leaves(function, item) for item in value)
    if isinstance(value, dict):
        return {key: map_leaves(function, item) for key, item in value.items()}
    if isinstance(value, slice):
        return slice(*map(function, (value.start, value.stop, value.step)))
    return function(value)


def shapes_in(result: Any) -> list[tuple[Any, ...]]:
    return [tuple(x.shape) for x in tree_leaves(result) if torch.is_tensor(x) and not x.is_nested]
