"""Two things that a forward pass may do which leave no mark in its program."""

from __future__ import annotations

import contextlib
import functools
import re
import sys
from collections.abc import Iterator
from types import FrameType
from typing import Any

import torch
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_leaves

from stepwise.torch._patches import replacing

_NEEDS_VALUES = re.compile(
    "data-dependent|DataDependentOutput|not supported for tensor subclasses|"
    "^TypeError.*(Sym(Bool|Float|Int)|FakeTensor)"
)
_BETWEEN = (__name__, "stepwise.torch._patches")
# What is done with the result of `item()` goes past every mode.
_CONVERSIONS = {
    torch.SymBool: ("__bool__", "__int__"),
    torch.SymFloat: ("__bool__", "__float__", "__format__", "__int__"),
    torch.SymInt: ("__format__", "__hash__", "__index__", "__int__"),
}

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
    if error is None:
        return False
    return bool(_NEEDS_VALUES.search(f"{type(error).__name__}: {error}")) or is_for_want_of_values(
        error.__cause__
    )


def _is_pytorchs_doing(frame: FrameType) -> bool:
    """PyTorch tries conversions of its own, and copes if they fail."""
    while frame.f_back and frame.f_globals.get("__name__") in _BETWEEN:
        frame = frame.f_back
    return str(frame.f_globals.get("__name__")).partition(".")[0] in ("sympy", "torch")


class Accidents(TorchFunctionMode):
    """Notes the errors for want of values, and the tensors that gradients would go to."""

    def __init__(self) -> None:
        super().__init__()
        self.has_raised = False
        self.differentiated: dict[int, torch.Tensor] = {}
        """By their ids."""

    @contextlib.contextmanager
    def noting(self) -> Iterator[None]:
        """Holds for one call of the module."""
        with contextlib.ExitStack() as stack, self:
            for kind, names in _CONVERSIONS.items():
                for name in names:
                    stack.enter_context(
                        replacing(kind, name, functools.partial(self._convert, getattr(kind, name)))
                    )
            yield

    def _convert(self, conversion: Any, number: Any, *args: Any) -> Any:
        try:
            return conversion(number, *args)
        except Exception as error:
            self.has_raised |= is_for_want_of_values(error) and not _is_pytorchs_doing(sys._getframe())
            raise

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
