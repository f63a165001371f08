"""Keeps what a module says about gradients, which PyTorch's decompositions would drop.

They turn `detach` into an alias and inline `no_grad` blocks. So beforehand, each use of such a result is
given an operation of our own, which survives. The result itself stays an alias, since code like
`buffer.data.mul_(0.9)` changes a tensor through it.
"""

from __future__ import annotations

import contextlib
import contextvars
import operator
from collections.abc import Callable, Collection, Iterator
from typing import Any
from unittest import mock

import torch
from torch import fx
from torch.utils.checkpoint import CheckpointFunction, _CheckpointFrame

from stepwise.torch._capture.patches import replacing

aten = torch.ops.aten
_DETACHES = (aten.detach.default, aten.detach_.default, aten.detach_copy.default, aten.data.default)
# Checkpointing has the gradient of its forward pass, and a registered operation has a rule or is refused.
_HARMLESS = ("torch.utils.checkpoint", "torch._library")
_CHECKPOINTED = (
    "its checkpointing would be ignored, and every activation kept. sw.torch.stage honours that; "
    "or pass ignore_checkpointing=True"
)
refuses_checkpointing = contextvars.ContextVar("refuses_checkpointing", default=False)


@torch.library.custom_op("stepwise::stop_gradient", mutates_args=())
def _stop_gradient(x: torch.Tensor) -> torch.Tensor:
    return x.clone()


_stop_gradient.register_fake(torch.empty_like)


def mark_stopped_gradients(module: fx.GraphModule, trained: Collection[str]) -> list[tuple[fx.Node, str]]:
    """Rewrites the graph, and gives what it cannot express. `trained` names the inputs with gradients."""
    marker = _Marker()
    marker.has_gradient.update(node for node in module.graph.nodes if node.name in trained)
    marker.visit(module, True)
    return marker.problems


class _Marker:
    """Follows autograd's decisions through a graph and the blocks inside it, in the order of the calls."""

    def __init__(self) -> None:
        self.has_gradient: set[fx.Node] = set()
        """The nodes through which a gradient would pass once the graph is decomposed."""
        self.problems: list[tuple[fx.Node, str]] = []
        self._stopped: set[fx.Node] = set()
        """Those of them that autograd has cut off. Each is an alias, so it is stopped where it is used."""
        self._bases: dict[fx.Node, fx.Node] = {}
        """For an alias, the node that made its memory."""
        self._detaches: dict[fx.Node, fx.Node] = {}
        """For an alias that comes from its base through a `detach`, the last of those."""
        self._detached_writes: dict[fx.Node | None, fx.Node] = {}
        """For a `detach`, a write that gave its result a gradient, which the base itself lacks."""
        self._hidden_writes: dict[fx.Node, fx.Node] = {}
        """For the base of memory that has a gradient, a write to it that autograd did not see."""
        self._depth = 0
        self._results: dict[fx.Node, Any] = {}
        """For a block, the nodes inside that are its results."""

    def visit(self, module: fx.GraphModule, is_enabled: bool) -> None:
        for node in list(module.graph.nodes):
            if node.target is torch._C._set_grad_enabled:
                is_enabled = bool(node.args[0])
            elif node.target is torch.ops.higher_order.wrap_with_set_grad_enabled:
                self._visit_block(module, node, 1, bool(node.args[0]))
            elif node.target is torch.ops.higher_order.wrap_with_autocast:
                self._visit_block(module, node, 4, is_enabled)
            elif node.target is operator.getitem and node.args[0] in self._results:
                self._equate(node, self._results[node.args[0]][node.args[1]])
            elif node.op == "call_function":
                self._visit_call(node, is_enabled and node.target not in _DETACHES)
            elif node.op == "output" and not self._depth:
                self._use(node, None, True)
        module.recompile()

    def _visit_block(self, module: fx.GraphModule, block: fx.Node, position: int, is_enabled: bool) -> None:
        """The block's body is its argument at `position`, and its operands follow."""
        body = getattr(module, block.args[position].target)
        inside = body.graph.find_nodes(op="placeholder")
        for placeholder, operand in zip(inside, block.args[position + 1 :], strict=True):
            self._equate(placeholder, operand)
        self._depth += 1
        self.visit(body, is_enabled)
        self._depth -= 1
        results = self._results[block] = body.graph.output_node().args[0]
        if isinstance(results, fx.Node):
            self._equate(block, results)

    def _equate(self, node: fx.Node, same: Any) -> None:
        self._bases[node] = self._bases.get(same, same)
        if same in self._detaches:
            self._detaches[node] = self._detaches[same]
        for group in (self.has_gradient, self._stopped):
            if same in group:
                group.add(node)

    def _visit_call(self, node: fx.Node, is_tracked: bool) -> None:
        shared = node.args[0] if _shares_memory(node) else None
        if is_tracked and shared is not None and self._fills_detached(node, shared):
            # The base must gain no gradient. The alias does, and so may not be used again.
            self._detached_writes[self._detaches[shared]] = node
            is_tracked = False
        self._use(node, shared, is_tracked)
        if shared is not None:
            self._note_alias(node, shared)
        sources = self.has_gradient.intersection(_differentiable_operands(node))
        if not sources or not _may_be_float(node):
            return
        self.has_gradient.add(node)
        if shared is None:
            return
        is_write = _is_write(node)
        if shared not in sources:
            # What a gradient is written into has one from then on, under all its names.
            base = self._bases[node]
            aliases = [it for it, its in self._bases.items() if its is base]
            self.has_gradient.update([base], aliases)
            self._stopped.update(self._detaches.keys() & aliases)
        elif shared in self._stopped or not is_tracked:
            # A write gives the tensor itself, which keeps what gradient it has.
            if shared in self._stopped or not is_write:
                self._stopped.add(node)
            if node.target is aten.detach_.default:
                self._stopped.add(shared)
            if is_write and sources - self._stopped - {shared}:
                self.problems.append((node, _DETACHED_WRITE))
            elif is_write and torch.Tag.inplace_view not in node.target.tags:
                self._hidden_writes[self._bases[node]] = node

    def _note_alias(self, node: fx.Node, shared: fx.Node) -> None:
        self._bases[node] = self._bases.get(shared, shared)
        if node.target in (aten.detach.default, aten.data.default):
            self._detaches[node] = node
        elif shared in self._detaches:
            self._detaches[node] = self._detaches[shared]

    def _fills_detached(self, node: fx.Node, shared: fx.Node) -> bool:
        """Whether it writes a gradient through a detached alias, into memory that has none."""
        if shared not in self._detaches or shared in self.has_gradient or not _is_write(node):
            return False
        return any(
            it in self.has_gradient and it not in self._stopped for it in _differentiable_operands(node)
        )

    def _use(self, node: fx.Node, shared: fx.Node | None, is_tracked: bool) -> None:
        """Stops the gradients that autograd would not pass from a node to its operands."""
        for source in _differentiable_operands(node) if is_tracked else ():
            if source is not shared and (write := self._detached_writes.get(self._detaches.get(source))):
                self.problems.append((write, _DETACHED_WRITE))
        for source in node.all_input_nodes:
            if source not in self.has_gradient or not isinstance(source.meta.get("val"), torch.Tensor):
                continue
            if is_tracked and source not in self._stopped:
                if (write := self._hidden_writes.get(self._bases.get(source, source))) is not None:
                    self.problems.append((write, _HIDDEN_WRITE))
            elif source is not shared:
                with node.graph.inserting_before(node):
                    stop = node.graph.call_function(torch.ops.stepwise.stop_gradient.default, (source,))
                stop.meta = dict(source.meta)
                node.replace_input_with(source, stop)


_DETACHED_WRITE = "a detached tensor is changed in place by one that has a gradient"
_HIDDEN_WRITE = (
    "a tensor that has a gradient is changed in place under no_grad, or through .data or detach: write "
    "x + (changed - x).detach() instead"
)


def _differentiable_operands(node: fx.Node) -> list[fx.Node]:
    """Its operands, without those that give only a shape or a type."""
    name = getattr(node.target, "_opname", "")
    if name.endswith("_like") or name.startswith("new_"):
        return []
    return node.all_input_nodes[:1] if name.endswith("_as") else node.all_input_nodes


def _is_write(alias: fx.Node) -> bool:
    return alias.target not in (operator.getitem, *_DETACHES) and alias.target._schema.is_mutable


def _may_be_float(node: fx.Node) -> bool:
    value = node.meta.get("val")
    return value.is_floating_point() if isinstance(value, torch.Tensor) else isinstance(value, list | tuple)


def _shares_memory(node: fx.Node) -> bool:
    """Whether the result is the first argument itself, or a view of it."""
    schema = getattr(node.target, "_schema", None)
    is_alias = schema is not None and any(result.alias_info is not None for result in schema.returns)
    return (is_alias or node.target is operator.getitem) and isinstance(node.args[0], fx.Node)


def fused_optimizers(module: torch.nn.Module) -> list[str]:
    """The refusal of parameters that `apply_optimizer_in_backward` has given optimizers of their own."""
    names = [name for name, it in module.named_parameters() if getattr(it, "_optimizer_classes", None)]
    reason = (
        f"apply_optimizer_in_backward has given {names[:3]} an optimizer of PyTorch's, which no step would "
        "run: leave that call out. An optimizer from sw.optim already updates only the rows that a step uses"
    )
    return [reason] if names else []


def backward_hooks(module: torch.nn.Module) -> list[str]:
    """The hooks that tracing would drop without a word."""
    kinds = ("_backward_hooks", "_backward_pre_hooks", "_post_accumulate_grad_hooks")
    return [
        f"a backward hook has no translation, on {name or 'the module'}"
        for name, part in [*module.named_modules(), *module.named_parameters()]
        if any(getattr(part, kind, None) for kind in kinds)
    ]


@contextlib.contextmanager
def custom_gradients(is_enabled: Callable[[], bool], found: list[str]) -> Iterator[None]:
    """Adds to `found` each `autograd.Function` that is used in the block while gradients are enabled.

    It watches `forward`, because an alias of `apply` that was made earlier would go round any patch of that.
    """

    def watch(function: type[torch.autograd.Function]) -> None:
        original = function.forward

        def forward(*args: Any, **kwargs: Any) -> Any:
            if is_enabled() and any(torch.is_tensor(x) and x.is_floating_point() for x in args):
                code = getattr(function.backward, "__code__", None)
                where = f", at {code.co_filename}:{code.co_firstlineno}" if code else ""
                found.append(f"the backward of {function.__qualname__} has no translation{where}")
            return original(*args, **kwargs)

        if not function.__module__.startswith(_HARMLESS):
            stack.enter_context(replacing(function, "forward", forward))

    def noting_checkpoint(original: Callable[..., Any]) -> Callable[..., Any]:
        def noting(*args: Any, **kwargs: Any) -> Any:
            found.extend([_CHECKPOINTED] if is_refused and is_enabled() else [])
            return original(*args, **kwargs)

        return noting

    @noting_checkpoint
    def call_plainly(function: Callable[..., Any], _keeps_random_state: bool, *args: Any) -> Any:
        return function(*args)

    is_refused = refuses_checkpointing.get()

    with contextlib.ExitStack() as stack:
        for function in _subclasses(torch.autograd.Function):
            watch(function)
        stack.enter_context(
            mock.patch.object(torch.autograd.Function, "__init_subclass__", classmethod(watch))
        )
        stack.enter_context(mock.patch.object(CheckpointFunction, "apply", staticmethod(call_plainly)))
        stack.enter_context(
            replacing(_CheckpointFrame, "__init__", noting_checkpoint(_CheckpointFrame.__init__))
        )
        yield


def _subclasses(kind: Any) -> list[Any]:
    return [it for child in kind.__subclasses__() for it in (*_subclasses(child), child)]


@contextlib.contextmanager
def inference_as_no_grad() -> Iterator[None]:
    """Makes `inference_mode` turn gradients off as `no_grad` does, since only that leaves a trace."""
    outer: list[bool] = []

    def enter(block: torch.inference_mode) -> None:
        outer.append(torch.is_grad_enabled())
        torch.set_grad_enabled(not block.mode)

    def leave(*_: Any) -> None:
        torch.set_grad_enabled(outer.pop())

    with (
        replacing(torch.inference_mode, "__enter__", enter),
        replacing(torch.inference_mode, "__exit__", leave),
    ):
        yield
