"""Keeps what a module says about gradients, which PyTorch's decompositions would drop.

They turn `detach` into an alias and inline `no_grad` blocks. So beforehand, each use of such a result is
given an operation of our own, which survives. The result itself stays an alias, since code like
`buffer.data.mul_(0.9)` changes a tensor through it.
"""

from __future__ import annotations

import contextlib
import operator
from collections.abc import Collection, Iterator
from typing import Any

import torch
from torch import fx

aten = torch.ops.aten
_DETACHES = (aten.detach.default, aten.detach_.default, aten.detach_copy.default, aten.data.default)


@torch.library.custom_op("stepwise::stop_gradient", mutates_args=())
def _stop_gradient(x: torch.Tensor) -> torch.Tensor:
    return x.clone()


_stop_gradient.register_fake(torch.empty_like)


def mark_stopped_gradients(module: fx.GraphModule, trained: Collection[str]) -> list[tuple[fx.Node, str]]:
    """Rewrites the graph, and gives what it cannot express. `trained` names the inputs with gradients."""
    has_gradient: set[fx.Node] = set()
    stopped: set[fx.Node] = set()
    problems = []
    for node in list(module.graph.nodes):
        inputs = node.all_input_nodes
        if node.name in trained or (has_gradient.intersection(inputs) and _may_be_float(node)):
            has_gradient.add(node)
        if node in has_gradient and (node.target in _DETACHES or _is_no_grad_block(node)):
            stopped.add(node)
            if _is_no_grad_block(node) and has_gradient.intersection(_changed_by_block(module, node)):
                problems.append((node, "a tensor that has a gradient is changed in place under no_grad"))
            continue
        shared = node.args[0] if _shares_memory(node) and node.args[0] in stopped else None
        if shared is not None:
            stopped.add(node)
            if has_gradient.intersection(inputs) - stopped:
                problems.append((node, "a detached tensor is changed in place by one that has a gradient"))
        for source in inputs:
            if (
                source in stopped
                and source is not shared
                and isinstance(source.meta.get("val"), torch.Tensor)
            ):
                with module.graph.inserting_before(node):
                    stop = module.graph.call_function(torch.ops.stepwise.stop_gradient.default, (source,))
                stop.meta = dict(source.meta)
                node.replace_input_with(source, stop)
    module.recompile()
    return problems


def _may_be_float(node: fx.Node) -> bool:
    value = node.meta.get("val")
    return value.is_floating_point() if isinstance(value, torch.Tensor) else isinstance(value, list | tuple)


def _is_no_grad_block(node: fx.Node) -> bool:
    return node.target is torch.ops.higher_order.wrap_with_set_grad_enabled and not node.args[0]


def _shares_memory(node: fx.Node) -> bool:
    """Whether the result is the first argument itself, or a view of it."""
    schema = getattr(node.target, "_schema", None)
    is_alias = schema is not None and any(result.alias_info is not None for result in schema.returns)
    return (is_alias or node.target is operator.getitem) and isinstance(node.args[0], fx.Node)


def _changed_by_block(module: fx.GraphModule, block: fx.Node) -> list[fx.Node]:
    """The operands of a `no_grad` block that it changes in place."""
    body = getattr(module, block.args[1].target).graph
    operands = dict(zip(body.find_nodes(op="placeholder"), block.args[2:], strict=True))
    changed = []
    for node in body.nodes:
        if _shares_memory(node) and node.args[0] in operands:
            operands[node] = operands[node.args[0]]
            if node.target is not operator.getitem and node.target._schema.is_mutable:
                changed.append(operands[node])
    return changed


@contextlib.contextmanager
def custom_gradients(module: torch.nn.Module) -> Iterator[list[str]]:
    """Lists the hooks and `autograd.Function`s that tracing in the block would drop without a word."""
    found = [
        f"a backward hook has no translation, on {name or 'the module'}"
        for name, part in [*module.named_modules(), *module.named_parameters()]
        if part._backward_hooks or getattr(part, "_backward_pre_hooks", None)
    ]
    original = torch.autograd.Function.__dict__["apply"]

    def apply(function: type[torch.autograd.Function], *args: Any, **kwargs: Any) -> Any:
        has_gradient = any(isinstance(x, torch.Tensor) and x.is_floating_point() for x in args)
        # PyTorch's own, such as that of checkpointing, have the gradient of their forward pass.
        if has_gradient and torch.is_grad_enabled() and not function.__module__.startswith("torch."):
            code = getattr(function.backward, "__code__", None)
            where = f", at {code.co_filename}:{code.co_firstlineno}" if code else ""
            found.append(f"the backward of {function.__qualname__} has no translation{where}")
        return original.__get__(None, function)(*args, **kwargs)

    torch.autograd.Function.apply = classmethod(apply)
    try:
        yield found
    finally:
        torch.autograd.Function.apply = original
