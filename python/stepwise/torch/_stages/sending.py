"""What a module takes along to a stage's process, and how the parts travel that do not pickle."""

from __future__ import annotations

import contextlib
import functools
import inspect
import io
import operator
import os
import sys
import types
from collections.abc import Collection, Iterator
from typing import Any, NamedTuple

import numpy as np
import torch
from torch._library.custom_ops import OPDEFS, CustomOpDef

from stepwise._stages.packing import is_own
from stepwise.torch._weights import dtype_name, storage_of, to_array

_WIDENED = {"bfloat16": "float32", "float16": "float32", "uint8": "int32", "int8": "int32", "int16": "int32"}
_PARTS_OF_AN_OPERATION = ("_abstract_fn", "_setup_context_fn", "_backward_fn", "_vmap_fn")


def crossing_dtype(x: torch.Tensor) -> str:
    """The type in which a result leaves the module. Graphs do not compute in narrow ones."""
    return _WIDENED.get(dtype_name(x.dtype), dtype_name(x.dtype))


class _NamedOperations:
    """Travels as the user's custom operations that the code before it may call through `torch.ops`."""


class Surroundings(NamedTuple):
    """What a program has arranged around its module, which the process would otherwise lack."""

    patches: list[tuple[Any, str, Any]]
    """The user's functions in installed classes and modules: where each is, and under which name."""
    autocast: tuple[str, torch.dtype] | None
    operations: _NamedOperations

    @contextlib.contextmanager
    def patched(self) -> Iterator[None]:
        with contextlib.ExitStack() as undo:
            for owner, name, function in self.patches:
                if name in vars(owner):
                    undo.callback(setattr, owner, name, vars(owner)[name])
                else:
                    undo.callback(delattr, owner, name)
                setattr(owner, name, function)
            yield

    def casting(self) -> contextlib.AbstractContextManager[Any]:
        return torch.autocast(*self.autocast) if self.autocast else contextlib.nullcontext()


def surroundings(module: torch.nn.Module, device: str) -> Surroundings:
    """It looks for patches in the classes of the parts, in their files, and in PyTorch's functions."""
    classes = [it for part in module.modules() for it in type(part).__mro__ if not is_own(it)]
    files = [
        sys.modules[it.__module__] for it in classes if it is not object and it.__module__ in sys.modules
    ]
    patches = [
        (owner, name, value)
        for owner in dict.fromkeys([*classes, *files, torch, torch.nn.functional, torch.Tensor])
        for name, value in vars(owner).items()
        if _is_patch(value)
    ]
    kind = torch.device(device).type
    autocast = (kind, torch.get_autocast_dtype(kind)) if torch.is_autocast_enabled(kind) else None
    return Surroundings(patches, autocast, _NamedOperations())


def _is_patch(value: Any) -> bool:
    while isinstance(value, staticmethod | classmethod | functools.partial):
        value = value.func if isinstance(value, functools.partial) else value.__func__
    # `functools.wraps` gives a patch the module of what it replaces.
    is_function = type(value) is types.FunctionType
    return is_function and is_own(types.SimpleNamespace(__module__=value.__globals__.get("__name__")))


class Reducer:
    """Sends weights without their values, and what of PyTorch's does not pickle by itself."""

    def __init__(self, weights: Collection[torch.Tensor], device: str) -> None:
        self._ids, self._storages = set(map(id, weights)), {storage_of(it) for it in weights if it.numel()}
        self._device, self._names = device, set[str]()

    def __call__(self, value: Any) -> Any:
        if id(value) in self._ids:
            made = value.dtype, self._device, isinstance(value, torch.nn.Parameter), value.requires_grad
            return _weight, made, vars(value) or None, None, None, _set_attributes
        if type(value) is torch.Tensor:
            if storage_of(value) in self._storages:
                raise ValueError(
                    "it keeps a view of a weight, which would not follow that: take it in forward"
                )
            # PyTorch's own form has the address of the memory in it, which differs from run to run.
            contents = to_array(value.to(getattr(torch, crossing_dtype(value))))
            return _constant, (contents, value.dtype, "cpu" if value.is_cpu else self._device)
        if type(value) is types.CodeType:
            self._note_names(value)
        if type(value) is _NamedOperations:
            named = [it for it in OPDEFS.values() if {it._namespace, it._name} <= self._names]
            return list, ([it for it in named if is_own(it._init_fn)],)
        return _reduce_code(value)

    def _note_names(self, code: types.CodeType) -> None:
        self._names.update(code.co_names)
        for inner in code.co_consts:
            if type(inner) is types.CodeType:
                self._note_names(inner)


def _reduce_code(value: Any) -> Any:
    if type(value) is types.FunctionType and vars(value).get("_torchdynamo_wrapper_id") == id(value):
        if is_own(function := vars(value)["_torchdynamo_orig_callable"]):
            return _compiled, (inspect.getclosurevars(value).nonlocals["self"], function)
    elif isinstance(value, torch.jit.ScriptFunction):
        return _scripted, (value.save_to_buffer(),)
    elif isinstance(value, CustomOpDef):
        parts = {name: getattr(value, name) for name in _PARTS_OF_AN_OPERATION}
        definition = value._namespace, value._name, value._schema, value._init_fn, value._tags
        wrappers = {key: inspect.unwrap(it) for key, it in value._backend_fns.items()}
        kernels = {key: inspect.getclosurevars(it).nonlocals["fn"] for key, it in wrappers.items()}
        return _operation, (definition, kernels, parts)
    elif isinstance(value, torch._ops._OpNamespace):
        return _in_ops, (value.name,)
    elif isinstance(value, torch._ops.OpOverloadPacket | torch._ops.OpOverload):
        return _in_ops, (str(value),)
    return NotImplemented


@functools.cache
def take_device(device: str) -> None:
    """With as many compute tasks as GPUs, each has its own."""
    if device == "cuda":
        torch.cuda.set_device(int(os.environ["STEPWISE_TASK_POSITION"]) % max(torch.cuda.device_count(), 1))


def _weight(dtype: torch.dtype, device: str, is_parameter: bool, requires_grad: bool) -> torch.Tensor:
    take_device(device)
    empty = torch.empty(0, dtype=dtype, device=device)
    return torch.nn.Parameter(empty, requires_grad) if is_parameter else empty


def _set_attributes(weight: torch.Tensor, attributes: dict[str, Any]) -> None:
    vars(weight).update(attributes)


def _constant(contents: np.ndarray, dtype: torch.dtype, device: str) -> torch.Tensor:
    take_device(device)
    return torch.tensor(contents, dtype=dtype, device=device)


def _compiled(compiler: Any, function: Any) -> Any:
    return compiler(function)


def _scripted(saved: bytes) -> Any:
    return torch.jit.load(io.BytesIO(saved)).forward


def _operation(definition: tuple[Any, ...], kernels: dict[Any, Any], parts: dict[str, Any]) -> CustomOpDef:
    made = CustomOpDef(*definition)
    for device, kernel in kernels.items():
        made.register_kernel(device)(kernel)
    vars(made).update(parts)
    return made


def _in_ops(path: str) -> Any:
    return operator.attrgetter(path)(torch.ops)
