"""A module in a stage's process, where PyTorch runs it on the weights and the inputs of each call."""

from __future__ import annotations

import functools
import inspect
import os
from collections.abc import Collection, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from torch._library.custom_ops import CustomOpDef

from stepwise._stages.packing import Backward, Reducer
from stepwise.torch._capture.arguments import call_module, flatten_results
from stepwise.torch._weights import dtype_name, storage_of, to_array

_WIDENED = {"bfloat16": "float32", "float16": "float32", "uint8": "int32", "int8": "int32", "int16": "int32"}
_PARTS_OF_AN_OPERATION = ("_abstract_fn", "_setup_context_fn", "_backward_fn", "_vmap_fn")


def crossing_dtype(x: torch.Tensor) -> str:
    """The type in which a result leaves the module. Graphs do not compute in narrow ones."""
    return _WIDENED.get(dtype_name(x.dtype), dtype_name(x.dtype))


class StagedModule(NamedTuple):
    """Its arguments are the weights and then the inputs. New values of buffers follow its results."""

    module: torch.nn.Module
    weights: dict[str, torch.Tensor]
    """The module's own. Each call gives them other contents, so that a list or a closure of them follows."""
    arguments: Any
    results: Any
    changed: list[str]
    device: str
    kept: dict[int, Any]
    """The values of parameters at the last call, on the device, by their positions."""

    def forward(
        self, arguments: Sequence[Any], differentiable: Sequence[int], seed: int
    ) -> tuple[Sequence[Any], Backward]:
        _take_device(self.device)
        tensors = [self.kept[at] if x is None else self._tensor(x) for at, x in enumerate(arguments)]
        self.kept.update({at: tensors[at] for at in self.kept})
        count = len(self.weights)
        leaves = [*self.weights.values(), *tensors[count:]]
        for at in differentiable:
            leaves[at].requires_grad_()
        versions, outputs = [x._version for x in leaves[:count]], list[torch.Tensor]()
        self._begin(tensors[:count], seed)
        buffers = [(it._buffers, dict(it._buffers)) for it in self.module.modules() if it._buffers]
        try:
            with torch.set_grad_enabled(bool(differentiable)):
                # A module may change an input in place, which PyTorch does not allow of a leaf.
                inputs = [x.clone() if x.requires_grad else x for x in leaves[count:]]
                structure = flatten_results(call_module(self.module, self.arguments, inputs), outputs)
            after = dict(self.module.named_buffers(remove_duplicate=False)) if buffers else {}
        finally:
            for holder, before in buffers:
                holder.clear()
                holder.update(before)
        self._check(structure, after, arguments, versions)
        outputs = [x.to(getattr(torch, crossing_dtype(x))) for x in outputs]

        def backward(dys: Mapping[int, np.ndarray], is_last: bool) -> list[np.ndarray]:
            # A layer that is checkpointed reads its weights again.
            self._begin(tensors[:count], seed + 1)
            wanted = [leaves[at] for at in differentiable]
            for x in wanted:
                x.grad = None
            if given := [at for at in dys if at < len(outputs) and outputs[at].requires_grad]:
                gradients = [torch.from_numpy(dys[at]).to(self.device) for at in given]
                torch.autograd.backward([outputs[at] for at in given], gradients, retain_graph=not is_last)
            return [to_array(torch.zeros_like(x) if x.grad is None else x.grad.to_dense()) for x in wanted]

        return [*map(to_array, outputs), *(to_array(after[name]) for name in self.changed)], backward

    def _tensor(self, x: np.ndarray) -> torch.Tensor:
        return torch.tensor(x, device=self.device)

    def _begin(self, values: Sequence[torch.Tensor], seed: int) -> None:
        for weight, value in zip(self.weights.values(), values, strict=True):
            weight.data = value
        (torch.default_generator if self.device == "cpu" else torch).manual_seed(seed)

    def _check(
        self,
        structure: Any,
        buffers: Mapping[str, torch.Tensor],
        arguments: Sequence[np.ndarray],
        versions: list[int],
    ) -> None:
        """Nothing that the module has done may be lost in silence."""
        if structure != self.results:
            raise TypeError(
                f"it gave {structure}, and for the example {self.results}. Give numbers as tensors"
            )
        for at, ((name, x), version) in enumerate(zip(self.weights.items(), versions, strict=True)):
            may_differ = name not in self.changed and (x._version != version or name in buffers)
            if may_differ and (
                at in self.kept
                or not np.array_equal(to_array(buffers.get(name, x)), arguments[at], equal_nan=True)
            ):
                raise ValueError(f"it changed {name!r}, which only a buffer in training mode may do")


def reducer(weights: Collection[torch.Tensor], device: str) -> Reducer:
    """Sends weights without their values, and what of PyTorch's does not pickle by itself."""
    ids, storages = set(map(id, weights)), {storage_of(it) for it in weights if it.numel()}

    def reduce(value: Any) -> Any:
        if id(value) in ids:
            is_parameter = isinstance(value, torch.nn.Parameter)
            return _weight, (value.dtype, device, is_parameter, value.requires_grad), vars(value) or None
        if type(value) is torch.Tensor:
            if storage_of(value) in storages:
                raise ValueError(
                    "it keeps a view of a weight, which would not follow that: take it in forward"
                )
            # PyTorch's own form has the address of the memory in it, which differs from run to run.
            contents = to_array(value.to(getattr(torch, crossing_dtype(value))))
            return _constant, (contents, value.dtype, "cpu" if value.is_cpu else device)
        if isinstance(value, CustomOpDef):
            parts = {name: getattr(value, name) for name in _PARTS_OF_AN_OPERATION}
            definition = value._namespace, value._name, value._schema, value._init_fn, value._tags
            wrappers = {key: inspect.unwrap(it) for key, it in value._backend_fns.items()}
            kernels = {key: inspect.getclosurevars(it).nonlocals["fn"] for key, it in wrappers.items()}
            return _operation, (definition, kernels, parts)
        if isinstance(value, torch._ops._OpNamespace):
            return _in_ops, (value.name,)
        if isinstance(value, torch._ops.OpOverloadPacket | torch._ops.OpOverload):
            return _in_ops, (str(value),)
        return NotImplemented

    return reduce


@functools.cache
def _take_device(device: str) -> None:
    """With as many compute tasks as GPUs, each has its own."""
    if device == "cuda":
        torch.cuda.set_device(int(os.environ["STEPWISE_TASK_POSITION"]) % max(torch.cuda.device_count(), 1))


def _weight(dtype: torch.dtype, device: str, is_parameter: bool, requires_grad: bool) -> torch.Tensor:
    _take_device(device)
    empty = torch.empty(0, dtype=dtype, device=device)
    return torch.nn.Parameter(empty, requires_grad) if is_parameter else empty


def _constant(contents: np.ndarray, dtype: torch.dtype, device: str) -> torch.Tensor:
    _take_device(device)
    return torch.tensor(contents, dtype=dtype, device=device)


def _operation(definition: tuple[Any, ...], kernels: dict[Any, Any], parts: dict[str, Any]) -> CustomOpDef:
    made = CustomOpDef(*definition)
    for device, kernel in kernels.items():
        made.register_kernel(device)(kernel)
    vars(made).update(parts)
    return made


def _in_ops(path: str) -> Any:
    return functools.reduce(getattr, path.split("."), torch.ops)
