"""The calls that a forward pass makes of PyTorch, and where each argument came from. No value is in them."""

from __future__ import annotations

import contextlib
import functools
import itertools
import re
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from torch._subclasses import FakeTensor
from torch.overrides import TorchFunctionMode

from stepwise.torch._capture.arguments import rebuild
from stepwise.torch._capture.convert import length_of
from stepwise.torch._capture.frames import find_caller, line_of, module_of
from stepwise.torch._capture.patches import replacing
from stepwise.torch._program import evaluate

# These neither compute nor change anything, and the tracer makes many of its own.
_UNRECORDED = re.compile(
    r"_?is_\w+|sym_\w+|__(len|hash|repr|format|dir)__|size|shape|n?dim(ension)?|numel|nelement|stride|dtype|"
    r"device|get_device|layout|names|requires_grad|grad_fn|grad|_base|_version|element_size|itemsize|nbytes|"
    r"storage_offset|data_ptr|untyped_storage|result_type|_record_function_\w+"
)
_TRACER = re.compile(r"torch\.(fx|_subclasses|_decomp|_meta_registrations|_prims|_refs)")
# These are steps of `torch.vmap`, which shows them only to a tracer.
_VMAP = "torch._functorch.predispatch"
_UNKNOWN = "a tensor from elsewhere"


class Entry(NamedTuple):
    """One call. Among its arguments, a tensor is the set of the places that it has come from."""

    name: str
    arguments: list[Any]
    line: str
    is_operator: bool = False
    """Whether it is an ATen call. A TorchScript part makes those when traced, and shows none when run."""


class Recording(TorchFunctionMode):
    """Makes the transcript of one forward pass. It must be the last mode that is entered."""

    def __init__(
        self, module: torch.nn.Module, inputs: Sequence[torch.Tensor], stand_ins: Mapping[int, torch.Tensor]
    ) -> None:
        """`stand_ins` has what the module now holds in place of each weight, by that weight's id."""
        super().__init__()
        self._module, self._stand_ins = module, stand_ins
        self._entries: list[Entry] = []
        self._is_inside = self._has_raised = False
        self._sources: dict[int, tuple[torch.Tensor, set[Any]]] = {}
        """By a tensor's id, which it keeps from being used again. A call may give back its argument."""
        for source, x in itertools.chain(
            enumerate(inputs), module.named_parameters(), module.named_buffers()
        ):
            self._add_source(x, source)

    @contextlib.contextmanager
    def active(self) -> Iterator[None]:
        # A traced tensor has a `tolist` of its own, which no mode is told of.
        tolist = functools.partial(self._call, FakeTensor.tolist, "tolist")
        with replacing(FakeTensor, "tolist", lambda x: tolist((x,), {})), self:
            yield

    def finish(self, results: Any, outputs: Sequence[Any]) -> list[Entry]:
        """Adds what the pass returned, and the buffers that it left."""
        buffers = dict(self._module.named_buffers(remove_duplicate=False))
        self.add(
            Entry(
                self._named("return"), list(self._described((rebuild(results, outputs), buffers))), "its end"
            )
        )
        return self._entries

    def add(self, entry: Entry) -> int:
        """Called before the call is made. It gives the call's position in the transcript."""
        self._entries.append(entry)
        return len(self._entries) - 1

    def __torch_function__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        name = getattr(function, "__name__", "")
        if name in ("__get__", "__set__"):
            name = f"{function.__self__.__name__}{' =' * (name == '__set__')}"
        if _TRACER.match(module_of(find_caller())) or getattr(function, "__module__", "") == _VMAP:
            return self.compute(function, args, kwargs or {})
        if _UNRECORDED.fullmatch(name.partition(".")[0]):
            return self.compute(function, args, kwargs or {})
        return self._call(function, name, args, kwargs or {})

    def compute(self, function: Any, args: Any, kwargs: Mapping[str, Any]) -> Any:
        return function(*args, **kwargs)

    def _call(self, function: Any, name: str, args: Any, kwargs: Mapping[str, Any]) -> Any:
        if self._is_inside:
            return self.compute(function, args, kwargs)
        # The message of an assertion may spell out a length.
        given = args[:1] if name == "_assert" else (args, kwargs)
        is_operator = isinstance(function, torch._ops.OpOverload | torch._ops.OpOverloadPacket)
        position = self.add(
            Entry(self._named(name), list(self._described(given)), line_of(find_caller()), is_operator)
        )
        self._is_inside = self._has_raised = True
        try:
            result = self.compute(function, args, kwargs)
            self._has_raised = False
        finally:
            self._is_inside = False
        for at, x in enumerate(_tensors_in(result)):
            self._add_source(x, (position, at))
            if is_operator:
                self._add_source(x, _UNKNOWN)
        return result

    def _named(self, name: str) -> str:
        """A call that fails on one side only has no effect there, even if the module catches the error."""
        return f"{name} after catching an error" if self._has_raised else name

    def _add_source(self, x: torch.Tensor, source: Any) -> None:
        self._sources.setdefault(id(x), (x, set()))[1].add(source)

    def _described(self, x: Any) -> Iterator[Any]:
        if isinstance(x, torch.Tensor):
            x = self._stand_ins.get(id(x), x)
            yield frozenset(self._sources.setdefault(id(x), (x, {_UNKNOWN}))[1])
        elif isinstance(x, dict):
            yield from self._described(list(x.items()))
        elif isinstance(x, slice):
            yield from self._described([x.start, x.stop, x.step])
        elif isinstance(x, list | tuple):
            yield len(x)
            for item in x:
                yield from self._described(item)
        elif isinstance(x, np.ndarray | np.generic):
            yield x.tobytes()
        elif isinstance(x, torch.SymInt | torch.SymFloat | torch.SymBool | int | float | str | torch.dtype):
            yield x
        else:
            yield type(x).__name__


def is_same_call(traced: Entry, real: Entry, lengths: Mapping[str, int]) -> bool:
    """`lengths` are those that varied in the trace, as they are in the real call."""

    def is_same(a: Any, b: Any) -> bool:
        if isinstance(a, torch.SymInt | torch.SymFloat | torch.SymBool):
            value = evaluate(length_of(a), lengths)
            # A number that follows from a tensor's values may be any.
            return isinstance(b, int | float) and (value is None or bool(np.isclose(value, b, 1e-12, 0)))
        if isinstance(a, frozenset) and isinstance(b, frozenset):
            return not a.isdisjoint(b)
        return bool(a == b or (a != a and b != b))

    pairs = zip(traced.arguments, real.arguments, strict=False)
    is_alike = (traced.name, len(traced.arguments)) == (real.name, len(real.arguments))
    return is_alike and all(is_same(a, b) for a, b in pairs)


def _tensors_in(value: Any) -> list[torch.Tensor]:
    if isinstance(value, list | tuple):
        return [x for item in value for x in _tensors_in(item)]
    return [value] if isinstance(value, torch.Tensor) else []
