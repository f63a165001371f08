"""Two things that a forward pass may do which leave no mark in its program."""

from __future__ import annotations

from typing import Any

import torch
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_leaves

_NEEDS_VALUES = ("data-dependent", "DataDependentOutput", "not supported for tensor subclasses")

LEFT_FROZEN = (
    "the forward pass uses a parameter and then leaves it frozen, so PyTorch would not train it: freeze it "
    "before loading"
)
CAUGHT = (
    "the forward pass catches an error that only tracing raises, as it needs a tensor's values, so it may "
    "take another path than in PyTorch: let the error through, log by .item(), or load it with real values"
)


def is_for_want_of_values(error: BaseException | None) -> bool:
    """Whether the tracer raised it because its tensors have none."""
    return any(it in f"{type(error).__name__}: {error}" for it in _NEEDS_VALUES)


class Accidents(TorchFunctionMode):
    """Notes the errors for want of values, and the tensors that gradients would go to."""

    def __init__(self) -> None:
        super().__init__()
        self.has_raised = False
        self.differentiated: dict[int, torch.Tensor] = {}
        """By their ids."""

    def __torch_function__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        try:
            result = function(*args, **(kwargs or {}))
        except Exception as error:
            self.has_raised |= is_for_want_of_values(error)
            raise
        with torch._C.DisableTorchFunction():
            if any(torch.is_tensor(x) and x.grad_fn is not None for x in tree_leaves(result)):
                self.differentiated |= {id(x): x for x in tree_leaves((args, kwargs)) if torch.is_tensor(x)}
        return result
