"""Squeezes of an axis whose length depends on the data, as in `mask.nonzero().squeeze()`.

PyTorch drops such an axis when one row is selected, and the exporter never does. So the module is traced for
one row in both ways. If the results differ, a step that selects one row must fail.
"""

from __future__ import annotations

import enum
from typing import Any

import torch
from torch.fx.experimental.symbolic_shapes import free_unbacked_symbols
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_leaves

_ONE_ROW = (
    "the module squeezes an axis whose length depends on the data, and is 1 in this step, for which it "
    "computes something else: give squeeze an axis that is always 1"
)
SQUEEZED_IN_SCRIPT = (
    "an ATen call or a TorchScript part squeezes an axis whose length depends on the data: call "
    "torch.squeeze from Python, or give squeeze an axis that is always 1"
)


class Squeezes(enum.Enum):
    """What a trace makes of those squeezes."""

    AS_WRITTEN = enum.auto()
    ONE_ROW_KEPT = enum.auto()
    ONE_ROW_DROPPED = enum.auto()
    CHECKED = enum.auto()


class SqueezedSelections(TorchFunctionMode):
    """Treats them in one of those ways, and notes whether there are any."""

    def __init__(self, treatment: Squeezes) -> None:
        super().__init__()
        self._treatment = treatment
        self.has_any = self.has_any_in_aten = False
        self._masks: dict[int, tuple[torch.Tensor, torch.Tensor]] = {}
        """By a mask's id, it and its stand-in. The exporter knows only of one mask that its counts agree."""

    def __torch_function__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        is_for_one_row = self._treatment in (Squeezes.ONE_ROW_KEPT, Squeezes.ONE_ROW_DROPPED)
        if is_for_one_row and args:
            args = self._selecting_one(getattr(function, "__name__", ""), list(args))
        if getattr(function, "overloadpacket", None) in (torch.ops.aten.squeeze, torch.ops.aten.squeeze_):
            self.has_any_in_aten |= bool(args and _selected_lengths(*args, **(kwargs or {})))
        if function not in (torch.squeeze, torch.Tensor.squeeze, torch.Tensor.squeeze_):
            return function(*args, **(kwargs or {}))
        selected = _selected_lengths(*args, **(kwargs or {}))
        x = function(*args, **(kwargs or {}))
        axes = [at for at, n in enumerate(x.shape) if isinstance(n, torch.SymInt) and n.node.expr in selected]
        self.has_any |= bool(axes)
        for axis in reversed(axes):
            if self._treatment is Squeezes.CHECKED:
                torch._assert_async(torch.full((), x.size(axis), dtype=torch.int64) != 1, _ONE_ROW)
            elif self._treatment is Squeezes.ONE_ROW_DROPPED:
                x = x.index_select(axis, torch.zeros(1, dtype=torch.int64)).squeeze(axis)
        return x

    def _selecting_one(self, name: str, args: list[Any]) -> list[Any]:
        """A call's arguments, in which each mask that selects rows is true just once."""
        if name in ("nonzero", "argwhere") or (name == "where" and len(args) == 1):
            args[0] = self._true_once(args[0].bool())
        elif name in ("__getitem__", "__setitem__", "masked_select") and len(args) > 1:
            is_several = type(args[1]) is tuple
            args[1] = tuple(map(self._true_once, args[1])) if is_several else self._true_once(args[1])
        return args

    def _true_once(self, mask: Any) -> Any:
        if not torch.is_tensor(mask) or mask.dtype != torch.bool:
            return mask
        if id(mask) not in self._masks:
            first = torch.arange(mask.numel()) == mask.long().argmax()
            self._masks[id(mask)] = (mask, first.view(mask.shape))
        return self._masks[id(mask)][1]


def _selected_lengths(input: torch.Tensor, *axes: Any, dim: Any = (), axis: Any = ()) -> set[Any]:
    """The formulas of the lengths that depend on the data, among those that a squeeze may drop."""
    named = tree_leaves((axes, dim, axis)) if input.ndim else []
    lengths = [input.size(at) for at in named or range(input.ndim)]
    formulas = [n.node.expr for n in lengths if isinstance(n, torch.SymInt) and free_unbacked_symbols(n)]
    # A multiple of the count of rows is never 1.
    return {it for it in formulas if it.as_content_primitive()[0] == 1}
