"""Traces the paths that PyTorch may take through a module, and that its program leaves out.

Such a path may be a shortcut to the same result, and only inputs that take it can tell. So each is traced
with assertions that hold just on those inputs, and a step that meets them compares the two.
"""

from __future__ import annotations

import collections
import functools
import itertools
from collections.abc import Callable, Collection, Iterator, Sequence
from types import FrameType
from typing import Any

import numpy as np
import torch
import torch._numpy
from torch.utils._pytree import tree_map_only

from stepwise.torch._accidents import CAUGHT
from stepwise.torch._arguments import Slot
from stepwise.torch._idioms import validations
from stepwise.torch._later_calls import Retrace, Trace, differ
from stepwise.torch._outlets import Stopped
from stepwise.torch._program import ANSWERED, OtherPath, Program, Ref, UnsupportedModel
from stepwise.torch._questions import MOST_PATHS, Questions, find_asker, logging_lines, logging_tests

# Each becomes a branch inside the last, and those of a graph nest only 16 deep.
_MOST_QUESTIONS = 8
# Wherever one of these cuts a gradient off, the program says so with a stop.
_ALIASES, _STOP = ("aten.alias.default", "aten.detach.default"), "stepwise.stop_gradient.default"
_TAKEN = (
    "in this step PyTorch would take a branch at {} that tracing has left out, and compute something else: "
    "choose with torch.where, and outside any try or test of is_compiling()"
)


def with_other_paths(program: Program, first: Trace, retrace: Retrace, trained: Collection[str]) -> Program:
    """The program, with each of those paths that is not the same as `first`."""
    paths = []
    for questions, trace in itertools.islice(_traces(retrace), MOST_PATHS):
        # After an error that only tracing raises, it is no path of PyTorch's.
        if trace is None or CAUGHT in trace.doubts - first.doubts:
            continue
        trace = _without_statistics(trace, first)
        if not differ(first, trace, trained, _ALIASES):
            continue
        lines = questions.branches or sorted(questions.places | (first.doubts - {CAUGHT}))
        places = " or ".join(dict.fromkeys(f"{file}:{line}" for file, line in lines))
        # Equal values would hide that the path only stops a gradient.
        may_agree = first.results == trace.results and (
            not questions.branches or differ(first, trace, trained, (*_ALIASES, _STOP))
        )
        paths.append(OtherPath(trace.program, may_agree, _TAKEN.format(places or "a try")))
    # A buffer that only another path changes is a constant to this one.
    lacking = {it for path in paths for it in path.program.weights.values()} - {*program.weights.values()}
    return program._replace(
        weights=program.weights | {f"other {name}": name for name in sorted(lacking)},
        folded=list(dict.fromkeys(itertools.chain(program.folded, *(it.program.folded for it in paths)))),
        other_paths=paths,
    )


def _without_statistics(trace: Trace, first: Trace) -> Trace:
    """Gives it the results of `first`, if it only adds plain numbers from `.item()` or has another order."""
    ours, theirs, outputs = dict(_leaves(trace.results)), dict(_leaves(first.results)), trace.program.outputs
    numbers = {Ref(node.name) for node in trace.program.nodes if node.result is None}
    for key, it in list(ours.items()):
        if isinstance(it, Slot) and outputs[it.position] in numbers and key not in theirs:
            del ours[key]
    slots = [key for key, it in theirs.items() if isinstance(it, Slot)]
    if not all(isinstance(ours.get(key), Slot) for key in slots):
        return trace
    if ours | {key: theirs[key] for key in slots} != theirs:
        return trace
    program = trace.program._replace(outputs=[outputs[ours[key].position] for key in slots])
    return trace._replace(program=program, results=first.results)


def _leaves(results: Any, keys: tuple[Any, ...] = ()) -> Iterator[tuple[tuple[Any, ...], Any]]:
    if isinstance(results, dict | list | tuple):
        for key, it in results.items() if isinstance(results, dict) else enumerate(results):
            yield from _leaves(it, (*keys, key))
    elif results is not None:
        yield keys, results


def _traces(retrace: Retrace) -> Iterator[tuple[_Asserted, Trace | None]]:
    """One for each way to answer, or None if it cannot be made. Those with the fewest yeses come first."""
    scripts = collections.deque[list[bool]]([[]])
    while scripts:
        script = scripts.popleft()
        questions = _Asserted(script)
        try:
            trace = retrace(None, questions)
        except (UnsupportedModel, Stopped, SystemExit):
            trace = None
        answers = questions.answers
        if len(answers) <= _MOST_QUESTIONS:
            scripts += [[*answers[:at], True] for at in range(len(script), len(answers))]
        yield questions, trace if len(answers) <= _MOST_QUESTIONS else None


class _Asserted(Questions):
    """Asserts each answer about values that it gives. Checks pass, and logs are left out."""

    def __init__(self, script: Sequence[bool]) -> None:
        super().__init__(True, script)
        self.branches: list[tuple[str, int]] = []
        """The line of each of those questions."""

    def __torch_function__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if function is torch.Tensor.numpy:
            asker = find_asker()
            if asker.f_lineno not in logging_lines(asker.f_code.co_filename):
                self._note(asker)
                return _Array(torch._numpy.ndarray(args[0].detach()))
        return super().__torch_function__(function, types, args, kwargs)

    def passes(self, asker: FrameType) -> bool:
        return True

    def _decide(self, asker: FrameType, truth: Callable[[], torch.Tensor]) -> bool:
        file, line = asker.f_code.co_filename, asker.f_lineno
        if line in validations(file) or line in logging_tests(file, by_name=True):
            return validations(file).get(line, False)
        self.branches.append((file, line))
        answer = self._answer()
        torch._assert_async(truth() == answer, ANSWERED)
        return answer

    def _answer(self, topic: str | None = None) -> bool:
        return topic is None and super()._answer()


class _Array(np.lib.mixins.NDArrayOperatorsMixin):
    """Stands for NumPy's view of a traced tensor, and has PyTorch compute what is asked of it."""

    def __init__(self, array: torch._numpy.ndarray) -> None:
        self._array = array

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *args: Any, **kwargs: Any) -> Any:
        return self.__array_function__(ufunc, (), args, kwargs) if method == "__call__" else NotImplemented

    def __array_function__(self, function: Any, _: Any, args: Any, kwargs: Any) -> Any:
        home = torch._numpy.linalg if "linalg" in getattr(function, "__module__", "") else torch._numpy
        return _on_arrays(getattr(home, function.__name__), *args, **kwargs)

    def __getattr__(self, name: str) -> Any:
        if name.startswith("_"):
            raise AttributeError(name)
        found = _on_arrays(getattr, self, name)
        return functools.partial(_on_arrays, found) if callable(found) else found

    def __getitem__(self, index: Any) -> Any:
        return _on_arrays(self._array.__getitem__, index)

    def __bool__(self) -> bool:
        return bool(self._array.tensor)


def _on_arrays(function: Any, /, *args: Any, **kwargs: Any) -> Any:
    args, kwargs = tree_map_only(_Array, lambda it: it._array, (args, kwargs))
    return tree_map_only(torch._numpy.ndarray, _Array, function(*args, **kwargs))
