"""Watches a traced call for what leaves no mark in its program, and so would be missing from every step."""

from __future__ import annotations

import contextlib
import cProfile
import datetime
import os
import pickle
import random
import re
import sys
import time
from collections.abc import Collection, Iterator
from types import CodeType, FrameType
from typing import Any

import numpy as np
import torch
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_leaves

from stepwise.torch._capture.frames import find_caller, is_only_shown, is_standard, line_of, package_of
from stepwise.torch._capture.instructions import Instructions
from stepwise.torch._program import UnsupportedModel

READS_VALUES = (
    "Its path may not depend on a tensor's values: choose with torch.where, keep a number as .item() or as a "
    "tensor, and return what is to be logged"
)
_CAUGHT = "the forward pass reads a tensor's values at {}, and catches an error that only tracing raises. {}"
_READS_GRADIENT = "the forward pass reads a .grad at {}, which no step has: use sw.grad outside the module"
_DRAWS = "the forward pass draws Python's or NumPy's random numbers, which no step would: use torch.rand"
_READS_CLOCK = "the forward pass reads the clock at {}, which no step would: time it from outside"
_SAVES = (
    "the forward pass calls torch.save at {}, which no step would: use session.save or model.save_weights"
)
_UNSEEN = (
    "the forward pass uses {}, which may hold state that no step would advance or read again: keep such "
    "state in a buffer, or read it in __init__"
)
_LEFT_FROZEN = (
    "the forward pass uses a parameter and then leaves it frozen, so PyTorch would not train it: freeze it "
    "before loading"
)

# PyTorch has no one type for these errors, and other libraries only name the type that they cannot take.
_NEEDS_VALUES = re.compile(
    "data-dependent|DataDependentOutput|not supported for tensor subclasses|"
    "^(Type|Value|Arrow|Pickling|Interface|Programming).*(Sym(Bool|Float|Int)|FakeTensor)"
)
_TRACERS = ("stepwise", "sympy", "torch")
_CLOCKS = re.compile(r"(time|monotonic|perf_counter|process_time|thread_time|clock_gettime)(_ns)?|localtime")


def is_for_want_of_values(error: BaseException | None) -> bool:
    """Whether the tracer raised it because its tensors have none."""
    if error is None:
        return False
    is_own = bool(_NEEDS_VALUES.search(f"{type(error).__name__}: {error}"))
    return is_own or is_for_want_of_values(error.__cause__)


def pytorch_raises(refusal: UnsupportedModel) -> bool:
    """Whether the module failed as it would untraced, so that there is no answer to differ from."""
    error = refusal.__cause__
    return (
        error is not None and not isinstance(error, NotImplementedError) and not is_for_want_of_values(error)
    )


class Untraced(TorchFunctionMode):
    """For one call. It looks away while PyTorch works, and so do the modes that are entered before it."""

    def __init__(self, seeds: list[Any], instructions: Instructions) -> None:
        """It adds to `seeds` each generator whose state is set, and to `instructions` those that run."""
        super().__init__()
        self._seeds, self._instructions = seeds, instructions
        self._problems: list[str] = []
        self._codes: set[CodeType] = set()
        self._differentiated: dict[int, torch.Tensor] = {}
        """The tensors that gradients would go to, by their ids."""

    @property
    def mentioned(self) -> set[str]:
        """The names in the module's code that has run in this thread, other than for a log."""
        return {name for code in self._codes for name in (*code.co_names, *code.co_freevars)}

    @property
    def called(self) -> set[str]:
        """The names of the functions that have that code."""
        return {code.co_name for code in self._codes}

    def refusals(self, frozen: Collection[int], unseen: list[str]) -> list[str]:
        """`frozen` has the ids of the weights that it left frozen. `unseen` is state that it has used."""
        is_left_frozen = not self._differentiated.keys().isdisjoint(frozen)
        return [
            *self._problems,
            *[_LEFT_FROZEN] * is_left_frozen,
            *[_UNSEEN.format(unseen)] * bool(unseen),
        ]

    @contextlib.contextmanager
    def watching(self) -> Iterator[None]:
        """Holds for the module's own code, inside the mode."""
        before = _global_draws()
        with hooks(self._on_call, self._on_builtin):
            yield
        if _global_draws() != before:
            self._problems.append(_DRAWS)

    def __torch_function__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        with hooks(None, None):
            if function == torch.Tensor.grad.__get__ and package_of(caller := find_caller()) != "torch":
                self._problems.append(_READS_GRADIENT.format(line_of(caller)))
            result = function(*args, **(kwargs or {}))
            with torch._C.DisableTorchFunction():
                if any(torch.is_tensor(x) and x.grad_fn is not None for x in tree_leaves(result)):
                    used = filter(torch.is_tensor, tree_leaves((args, kwargs)))
                    self._differentiated |= {id(x): x for x in used}
            return result

    def _on_call(self, frame: FrameType, _event: str, _: Any) -> Any:
        code = frame.f_code
        if code is torch.save.__code__:
            self._problems.append(_SAVES.format(line_of(frame)))
            raise NotImplementedError(self._problems[-1])
        if code is random.Random.seed.__code__ and frame.f_locals["a"] is None and _is_for_module(frame):
            self._problems.append(_DRAWS)
        if package_of(frame) in _TRACERS or is_standard(frame):
            return None
        if code not in self._codes and not is_only_shown(frame):
            self._codes.add(code)
        # Python 3.13 reports a frame's instructions only if it already has its function.
        frame.f_trace = self._on_event
        frame.f_trace_lines, frame.f_trace_opcodes = False, self._instructions.follows(frame)
        return self._on_event

    def _on_event(self, frame: FrameType, event: str, raised: Any) -> Any:
        """Sees each error that comes to the module's code, whether or not that goes on to catch it."""
        if event == "opcode":
            self._instructions.add(frame)
        elif event == "exception" and is_for_want_of_values(raised[1]):
            self._problems.append(_CAUGHT.format(line_of(frame), READS_VALUES))
        return self._on_event

    def _on_builtin(self, frame: FrameType, event: str, function: Any) -> None:
        if event != "c_call":
            return
        owner, name = function.__self__, function.__name__
        if type(owner) is torch.Generator and name in ("manual_seed", "set_state"):
            self._seeds.append(owner)
        elif function is os.urandom and _is_for_module(frame):
            self._problems.append(_DRAWS)
        elif frame.f_code in self._codes and _is_clock(owner, name) and _is_for_module(frame):
            self._problems.append(_READS_CLOCK.format(line_of(frame)))


def _is_clock(owner: Any, name: str) -> bool:
    is_date = owner is datetime.datetime or owner is datetime.date
    return (owner is time and bool(_CLOCKS.fullmatch(name))) or (
        is_date and name in ("now", "today", "utcnow")
    )


def _is_for_module(innermost: FrameType) -> bool:
    """Whether this runs for the forward pass itself, and not for an import or a log that it makes."""
    frame: FrameType | None = innermost
    while frame and frame.f_code.co_name != "call_module":
        if frame.f_code.co_name == "<module>":
            return False
        frame = frame.f_back
    return not is_only_shown(innermost)


@contextlib.contextmanager
def hooks(trace: Any, profile: Any) -> Iterator[None]:
    """Sets the interpreter's, in this thread."""
    earlier_trace, earlier_profile = sys.gettrace(), sys.getprofile()
    # Python 3.12 reports no instructions unless some frame has asked for them before this.
    sys._getframe().f_trace_opcodes = True
    sys.settrace(trace)
    sys.setprofile(profile)
    try:
        yield
    finally:
        sys.settrace(earlier_trace)
        if isinstance(earlier_profile, cProfile.Profile):
            earlier_profile.enable()
        else:
            sys.setprofile(earlier_profile)


def _global_draws() -> bytes:
    """Changes whenever the global generator of Python or of NumPy is used."""
    return pickle.dumps((random.getstate(), np.random.get_state(legacy=False)))
