"""The parts of a module that are TorchScript, whose code and state are outside Python."""

from __future__ import annotations

import contextlib
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

import torch


@contextlib.contextmanager
def unoptimized(scripts: Iterable[torch.nn.Module]) -> Iterator[None]:
    """Has them run as written. Their profiler fixes lengths, and their plans hide gradients."""
    methods = [method for it in scripts for part in it.modules() for method in _methods(part)]

    def forget_plans() -> None:
        for method in methods:
            method._debug_flush_compilation_cache()

    forget_plans()
    try:
        with torch.jit.optimized_execution(False) if methods else contextlib.nullcontext():
            yield
    finally:
        forget_plans()


@contextlib.contextmanager
def given_copies(module: torch.nn.Module, copies: Mapping[int, torch.Tensor]) -> Iterator[None]:
    """Swaps their buffers for `copies`, which are by id. No function mode can do that for them."""
    holders = [part._buffers for part in module.modules() if isinstance(part, torch.jit.ScriptModule)]
    held = [(holder, name, x) for holder in holders for name, x in holder.items()]
    try:
        for holder, name, x in held:
            holder[name] = copies.get(id(x), x)
        yield
    finally:
        for holder, name, x in held:
            holder[name] = x


def script_state(module: torch.nn.Module) -> list[str]:
    """A refusal for each part whose code may change an attribute, which tracing cannot see or undo."""
    return [
        f"{name or 'the module'} is TorchScript that assigns to an attribute, or keeps a list or dict: use "
        "the module that it was made from"
        for name, part in module.named_modules()
        if _nodes(part, "prim::SetAttr")
        or any(it.output().type().kind() in ("ListType", "DictType") for it in _nodes(part, "prim::GetAttr"))
    ]


def held_by(part: torch.jit.ScriptModule) -> list[Any]:
    """The attributes and constants that its code uses."""
    names = [it.s("name") for it in _nodes(part, "prim::GetAttr")]
    constants = [
        it.t("value") for it in _nodes(part, "prim::Constant") if it.output().type().kind() == "TensorType"
    ]
    return [*constants, *(getattr(part, name, None) for name in names)]


def _nodes(part: torch.nn.Module, kind: str) -> list[Any]:
    return [node for method in _methods(part) for node in method.graph.findAllNodes(kind)]


def _methods(part: torch.nn.Module) -> list[Any]:
    is_script = isinstance(part, torch.jit.ScriptModule)
    return [part._c._get_method(name) for name in part._c._method_names()] if is_script else []
