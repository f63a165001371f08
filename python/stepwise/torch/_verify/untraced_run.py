"""Runs a module once without the tracer, and requires that it makes the calls that it made when traced.

A module may tell in any number of ways that it is being traced, but here it is not. No value is compared, so
weights and inputs that have none get stand-ins. The run ends before the first call that the trace lacks, so
the module's code can read a stand-in's values no more than it could those of a traced tensor.
"""

from __future__ import annotations

import math
import warnings
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import numpy as np
import torch
from torch.utils._pytree import tree_leaves, tree_map_only

from stepwise.torch._capture.answers import pytorchs_answers
from stepwise.torch._capture.arguments import call_module, flatten_results
from stepwise.torch._capture.convert import described
from stepwise.torch._capture.export import Exported
from stepwise.torch._capture.frames import find_caller, is_only_shown, line_of, package_of, required_truth
from stepwise.torch._capture.gradients import custom_gradients, inference_as_no_grad
from stepwise.torch._capture.idioms import map_tensors
from stepwise.torch._capture.patches import noting_seeds
from stepwise.torch._capture.transcript import Entry, Recording, is_same_call
from stepwise.torch._capture.untraced import READS_VALUES, hooks
from stepwise.torch._verify.inputs import lengths_in
from stepwise.torch._verify.sandbox import Undoing, Withholding, sandbox
from stepwise.torch._weights import on_the_processor, storage_of, written_by

# The most elements that the stand-ins for weights have in all. Those beyond that are hollow.
_MOST_STOOD_IN = 1 << 25
_DIFFERS = (
    "the forward pass does something else when it is traced: it comes to {} at {}, where PyTorch comes to {} "
    "at {}. Keep only the branch that is meant"
)
_STRAYS = (
    "the forward pass does something else when it is traced: only in PyTorch does it come to the code at {}. "
    "Keep only the branch that is meant"
)
_READS_TEXT = "the forward pass makes text of a tensor's values at {}, and not to print or log it. {}"
_FAILS = (
    "it cannot be run in PyTorch, to see that it takes the traced path{}. Pass a real batch as the example"
)


class _Stopped(BaseException):
    """Ends a run that has left the trace. It is no `Exception`, so that the module does not catch it."""


def differences_when_run(
    module: torch.nn.Module, exported: Exported, inputs: Iterable[list[np.ndarray]]
) -> list[str]:
    """The refusal, unless it follows the transcript on the first of the `inputs` that it takes."""
    stand_ins, errors = _StandIns(module), []
    with warnings.catch_warnings(), np.errstate(all="ignore"):
        warnings.simplefilter("ignore")
        for arrays in inputs:
            lengths = lengths_in(exported.program, [x.shape for x in arrays])
            tensors = [torch.from_numpy(x.copy()) for x in arrays]
            with sandbox(module), on_the_processor(module, lambda it: stand_ins.by_weight[id(it)]):
                following = _Following(module, tensors, stand_ins.by_weight, exported, lengths)
                try:
                    _run(module, exported.arguments, tensors, stand_ins, following)
                except (Exception, _Stopped) as error:
                    errors.append(described(error))
                    if not following.differences:
                        continue
            return following.differences[:1]
    return [_FAILS.format(errors[0])]


def _run(
    module: torch.nn.Module,
    arguments: Mapping[str, Any],
    tensors: Sequence[torch.Tensor],
    stand_ins: _StandIns,
    following: _Following,
) -> None:
    outputs: list[Any] = []
    strays: list[str] = []
    with (
        _AroundHollows(stand_ins).undoing(),
        noting_seeds([]),
        pytorchs_answers(),
        inference_as_no_grad(),
        custom_gradients(lambda: False, []),
        Withholding(following.on_text),
    ):
        with following.active(), hooks(following.instructions.tracer(strays), None):
            returned = call_module(module, arguments, tensors)
        following.finish(flatten_results(returned, outputs), outputs)
    following.differences += map(_STRAYS.format, strays)


class _Following(Recording):
    """Checks each call against a transcript before it is made."""

    def __init__(
        self,
        module: torch.nn.Module,
        inputs: Sequence[torch.Tensor],
        stand_ins: Mapping[int, torch.Tensor],
        exported: Exported,
        lengths: Mapping[str, int],
    ) -> None:
        super().__init__(module, inputs, stand_ins)
        self._expected, self._lengths = enumerate(exported.transcript), lengths
        self.instructions = exported.instructions
        self.differences: list[str] = []

    def add(self, entry: Entry) -> int:
        while not self.differences:
            position, traced = next(self._expected)
            if is_same_call(traced, entry, self._lengths):
                return position
            if not traced.is_operator:
                name = entry.name if entry.name != traced.name else "the same with other arguments"
                self.differences.append(_DIFFERS.format(traced.name, traced.line, name, entry.line))
        raise _Stopped

    def on_text(self) -> None:
        """Neither run has a tensor's real text, so a branch on that would go unseen."""
        caller = find_caller()
        if package_of(caller) != "torch" and not is_only_shown(caller):
            self.differences.append(_READS_TEXT.format(line_of(caller), READS_VALUES))
            raise _Stopped

    def compute(self, function: Any, args: Any, kwargs: Mapping[str, Any]) -> Any:
        # Each step makes the module's checks, on the values that they are meant for.
        if function is torch.Tensor.__bool__ and (required := required_truth(find_caller())) is not None:
            return required
        # A list or a closure would still give a weight that has no values.
        args, kwargs = map_tensors(lambda x: self._stand_ins.get(id(x), x), (args, kwargs))
        return function(*args, **kwargs)


class _StandIns:
    """Tensors on the CPU for the weights that are elsewhere. A hollow one has one element, however large."""

    def __init__(self, module: torch.nn.Module) -> None:
        self._generator = torch.Generator().manual_seed(0)
        self.hollows: dict[int, torch.Tensor] = {}
        """By their storages."""
        self.by_weight: dict[int, torch.Tensor] = {}
        """By the weight's id."""
        total = 0
        for weight in sorted([*module.parameters(), *module.buffers()], key=torch.numel):
            if not weight.is_cpu:
                total += weight.numel()
                x = self.like(weight, is_hollow=total > _MOST_STOOD_IN)
                is_parameter = isinstance(weight, torch.nn.Parameter)
                self.by_weight[id(weight)] = (
                    torch.nn.Parameter(x, weight.requires_grad) if is_parameter else x
                )

    def like(self, tensor: torch.Tensor, is_hollow: bool) -> torch.Tensor:
        x = torch.zeros(() if is_hollow else tensor.shape, dtype=tensor.dtype, device="cpu")
        if is_hollow:
            self.hollows[storage_of(x)] = x
            return x.expand(tensor.shape)
        if not x.is_floating_point():
            return x
        bound = 1 / math.sqrt(max(1, x.shape[1:].numel()))
        return x.uniform_(-bound if x.ndim > 1 else 0, bound, generator=self._generator)


class _AroundHollows(Undoing):
    """Computes only the shapes of an operation on a hollow tensor, and gives stand-ins for its results."""

    def __init__(self, stand_ins: _StandIns) -> None:
        super().__init__()
        self._stand_ins = stand_ins

    def compute(self, op: Any, args: Any, kwargs: Mapping[str, Any]) -> Any:
        stand_ins, tensors = self._stand_ins, filter(torch.is_tensor, tree_leaves((args, kwargs)))
        if op.is_view or not any(storage_of(x) in stand_ins.hollows and x.numel() > 1 for x in tensors):
            return super().compute(op, args, kwargs)
        if written := written_by(op, args, kwargs):
            return written[0]
        args, kwargs = tree_map_only(
            torch.Tensor, lambda x: torch.empty_like(x, device="meta"), (args, kwargs)
        )
        shaped = op(*args, **kwargs)
        return tree_map_only(torch.Tensor, lambda x: stand_ins.like(x, x.numel() > _MOST_STOOD_IN), shaped)
