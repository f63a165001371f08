"""The state of a module that tracing it, or setting its mode, may change."""

from __future__ import annotations

import collections
import contextlib
from collections.abc import Iterator, Sequence
from typing import Any

import torch
from torch.fx.experimental.symbolic_shapes import statically_known_true
from torch.overrides import TorchFunctionMode
from torch.utils._python_dispatch import TorchDispatchMode

from stepwise.torch._capture.attributes import Attributes
from stepwise.torch._program import UnsupportedModel
from stepwise.torch._weights import storage_of, written_by


class Assignments:
    """Turns assignments to buffers into writes in place, which are all that the exporter records."""

    def __init__(self, module: torch.nn.Module) -> None:
        self._before = [(path, part, dict(part._buffers)) for path, part in module.named_modules()]
        self._names = collections.Counter(id(it) for *_, own in self._before for it in own.values())
        self.unwritten: dict[str, torch.Tensor | None] = {}
        """The new value of each buffer that no variable can follow, since its shape or type has changed."""

    def write(self, outputs: list[Any], problems: list[str]) -> None:
        """Does that once the forward pass is over. Outputs are copied first, as one may be an old value."""
        writes = []
        for path, part, before in self._before:
            after = dict(part._buffers)
            for key in before | after:
                old, new, name = before.get(key), after.get(key), f"{path}.{key}".lstrip(".")
                if new is old:
                    continue
                if old is not None and new is not None and _is_alike(old, new):
                    writes.append((old, new.detach().clone()))
                    if self._names[id(old)] > 1:
                        problems.append(f"assigning to the buffer {name!r} would untie it: use copy_")
                elif key in part._non_persistent_buffers_set:
                    self.unwritten[name] = new
                else:
                    problems.append(reshaped_buffer(name))
        self.undo()
        if writes:
            outputs[:] = [x.clone() if torch.is_tensor(x) else x for x in outputs]
        for old, new in writes:
            old.copy_(new)

    def undo(self, keeps_caches: bool = False) -> None:
        """Puts the old buffers back instead. A cache is one that has been given another shape or type."""
        for _, part, before in self._before:
            after = dict(part._buffers)
            for key in before | after:
                old, new = before.get(key), after.get(key)
                if keeps_caches and (old is None or new is None or not _is_alike(old, new)):
                    continue
                if key in before:
                    part._buffers[key] = old
                else:
                    del part._buffers[key]


def _is_alike(old: torch.Tensor, new: torch.Tensor) -> bool:
    lengths = zip(old.shape, new.shape, strict=False)
    return (old.dtype, old.ndim) == (new.dtype, new.ndim) and all(
        statically_known_true(a == b) for a, b in lengths
    )


def reshaped_buffer(name: str) -> str:
    """The refusal of an assignment that a variable cannot follow."""
    return (
        f"the forward pass gives the buffer {name!r} another shape or type: register it with those that it "
        "will have, or keep what is only a record in a plain attribute"
    )


@contextlib.contextmanager
def in_mode(module: torch.nn.Module, training: bool | None) -> Iterator[None]:
    """Calls the module's `train` unless `training` is None, and afterwards undoes all that this did."""
    if training is None:
        yield
        return
    attributes, weights = Attributes(module), [*module.named_parameters(), *module.named_buffers()]
    flags = [tensor.requires_grad for _, tensor in weights]
    try:
        with _KeptWeights(weights), _KeptData():
            module.train(training)
        after = [*module.named_parameters(), *module.named_buffers()]
        if [id(it) for _, it in after] != [id(it) for _, it in weights]:
            raise UnsupportedModel([_changed_by_train("its weights")])
        if training and flags != [tensor.requires_grad for _, tensor in weights]:
            raise UnsupportedModel(["its train() freezes or unfreezes weights: call that before loading"])
        yield
    finally:
        attributes.restore()
        for (_, tensor), flag in zip(weights, flags, strict=True):
            if tensor.requires_grad != flag:
                tensor.requires_grad_(flag)


def _changed_by_train(what: str) -> str:
    return (
        f"its train() or eval() changes {what}, and the variables would not follow: turn that off, as "
        "merge_weights=False does for LoRA"
    )


class _KeptWeights(TorchDispatchMode):
    """Refuses a write to a weight before it is made."""

    def __init__(self, weights: Sequence[tuple[str, torch.Tensor]]) -> None:
        super().__init__()
        self._names = {storage_of(tensor): name for name, tensor in weights}

    def __torch_dispatch__(self, op: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        for target in written_by(op, args, kwargs or {}):
            if (name := self._names.get(storage_of(target))) is not None:
                raise UnsupportedModel([_changed_by_train(f"the weight {name!r}")])
        return op(*args, **(kwargs or {}))


class _KeptData(TorchFunctionMode):
    """Refuses an assignment to `.data`, which is no operation and so is not dispatched."""

    def __torch_function__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if function == torch.Tensor.data.__set__:
            raise UnsupportedModel([_changed_by_train("a tensor's .data")])
        return function(*args, **(kwargs or {}))
