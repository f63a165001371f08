"""Compares a translation with PyTorch itself, since no list of the idioms that tracing gets wrong is whole.

Both sides make two passes over the example, the second with the buffers that the first left. Their outputs,
gradients and buffers must agree, as closely as rounding lets PyTorch agree with itself.
"""

from __future__ import annotations

import contextlib
import contextvars
import functools
import math
import warnings
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch

import stepwise as sw
from stepwise import _core
from stepwise._graph.nodes import ambient, setting
from stepwise.torch._capture.arguments import Ready, call_module, flatten_results, with_ready
from stepwise.torch._capture.convert import described
from stepwise.torch._program import Program, Ref
from stepwise.torch._translate.rules import Context
from stepwise.torch._translate.rules.random import STEADY_DRAW
from stepwise.torch._translate.rules.table import lookups
from stepwise.torch._translate.translator import translate
from stepwise.torch._verify.sandbox import Undoing, Withholding, sandbox
from stepwise.torch._verify.stand_ins import FOLDED_ROWS, Folding, tables_to_fold, value_of
from stepwise.torch._weights import Weight, on_the_processor, to_array

aten = torch.ops.aten

# A comparison takes about this many times the memory of the weights that it does not fold.
_COPIES = 12
# How far a result may be from PyTorch's, as a share of its largest element.
_TOLERANCE = 1e-3
# A nudge of this relative size stands for rounding, and a result may differ by many times its effect.
_NUDGE, _MARGIN = 1e-6, 30
# A shake of this size takes values off the ties and kinks at which either of two answers is right.
_SHAKE = 1e-2
_MOST_LISTED = 8

Results = dict[str, np.ndarray]
"""What the passes gave, by the words that name each result in a refusal."""


class _Point(NamedTuple):
    """The values that both sides start from."""

    weights: dict[str, np.ndarray]
    inputs: list[np.ndarray]


class _Raised(Exception):
    """One side fails on the values that it is given. The message is a refusal."""


class _Unrunnable(_Raised):
    """That side is PyTorch."""


def differences(
    module: torch.nn.Module,
    weights: Mapping[str, Weight],
    program: Program,
    arguments: Mapping[str, Any],
    inputs: Iterable[Sequence[np.ndarray]],
) -> list[str]:
    """How the program differs from the module, on the first inputs that it takes. It is left as it was."""
    comparison, failures = _Comparison(module, weights, program, arguments), []
    if (needed := comparison.bytes()) > _core.memory_bytes():
        return [
            f"comparing it with PyTorch takes about {needed / 1e9:.0f} GB, for the weights that are not only "
            "looked up by row: load it on a machine that has as much"
        ]
    for arrays in inputs:
        try:
            with warnings.catch_warnings(), np.errstate(all="ignore"):
                warnings.simplefilter("ignore")
                # The scratch graphs are no part of any `sw.when` or `sw.replicate` that the call is in.
                found = contextvars.Context().run(comparison.run, arrays)
            break
        except _Unrunnable as failure:
            failures.append(str(failure))
        except _Raised as refusal:
            return [str(refusal)]
    else:
        return failures[:1]
    advice = (
        "so its forward pass does something that tracing does not see. Look for state outside its buffers, "
        "for a tensor that is changed behind autograd's back, or for ties in the example"
    )
    return [f"on the example, {'; '.join(found[:_MOST_LISTED])}, {advice}"] if found else []


def _beyond_rounding(ours: Results, theirs: Results, nudged: Callable[[float], Results]) -> list[str]:
    """The differences from PyTorch's results. `nudged` gives those again, for values that are moved a bit."""
    gaps = {key: _gap(ours.get(key), value) for key, value in theirs.items()}
    excess = {key: gap for key, gap in gaps.items() if gap > _TOLERANCE * _size(theirs[key])}
    for _ in range(3 if excess else 0):
        moved = nudged(_NUDGE)
        rounding = {key: _MARGIN * _gap(moved.get(key), theirs[key]) for key in excess}
        excess = {key: gap for key, gap in excess.items() if gap > rounding[key] + _floor(key, theirs)}
    return [f"{key} differs from PyTorch's by {gap:.2g}" for key, gap in excess.items()]


class _Comparison:
    def __init__(
        self,
        module: torch.nn.Module,
        weights: Mapping[str, Weight],
        program: Program,
        arguments: Mapping[str, Any],
    ) -> None:
        # PyTorch's side takes no shortcut that tracing does, or both would be wrong alike.
        self._module, self._program, self._arguments = module, program, with_ready(arguments, Ready.NOTHING)
        used = set(program.weights.values())
        self._tensors = {name: it.tensor for name, it in weights.items() if name in used}
        self._trained = [name for name, it in self._tensors.items() if it.requires_grad]
        self._buffers = [name for name, it in self._tensors.items() if not isinstance(it, torch.nn.Parameter)]
        self._folded = tables_to_fold(program, self._tensors)
        self._buffers = [name for name in self._buffers if name not in self._folded]
        self._random = np.random.default_rng(0)
        types = program.inputs | {node.name: node.result for node in program.nodes}
        self._tensor_outputs = [
            at for at, it in enumerate(program.outputs) if isinstance(it, Ref) and types.get(it.name, True)
        ]
        """The positions of the outputs that are not lengths, which PyTorch gives as plain numbers."""

    def bytes(self) -> int:
        """About how much memory it takes."""
        return _COPIES * sum(x.nbytes for name, x in self._tensors.items() if name not in self._folded)

    def run(self, inputs: Sequence[np.ndarray]) -> list[str]:
        point = self._point(inputs)
        if not (found := self._differences_at(point)):
            return []
        try:
            # An example of zeroes or ones is full of ties, so a difference must outlast a shake.
            return self._differences_at(self._moved(point, _SHAKE))
        except _Raised:
            return found

    def _point(self, inputs: Sequence[np.ndarray]) -> _Point:
        values = {name: value_of(x, name in self._folded, self._random) for name, x in self._tensors.items()}
        return _Point(values, list(inputs))

    def _differences_at(self, point: _Point) -> list[str]:
        def nudged(size: float) -> Results:
            try:
                return self._in_pytorch(self._moved(point, size))[0]
            except _Raised:
                # Rounding then explains nothing.
                return theirs

        theirs, tracked = self._in_pytorch(point)
        return _beyond_rounding(self._in_stepwise(point, tracked), theirs, nudged)

    def _moved(self, point: _Point, size: float) -> _Point:
        """Nearby values. Inputs only grow, since one may hold ids, or have to be positive."""

        def move(x: np.ndarray, scale: Any) -> np.ndarray:
            if x.dtype.kind != "f":
                return x
            return np.asarray(x + size * scale * self._random.random(x.shape, x.dtype), x.dtype)

        weights = {
            name: move(x - size * (abs(x) + 0.1) / 2, abs(x) + 0.1) if name in self._trained else x
            for name, x in point.weights.items()
        }
        return _Point(weights, [move(x, 1) for x in point.inputs])

    def _in_pytorch(self, point: _Point) -> tuple[Results, list[tuple[int, ...] | None]]:
        """The results, and the shape of each output that is a tensor of floats."""
        results: Results = {}
        values = {name: torch.from_numpy(x.copy()) for name, x in point.weights.items()}
        with sandbox(self._module), on_the_processor(self._module) as stand_ins:
            folding, leaves = Folding(stand_ins), {}
            for name, own in self._tensors.items():
                leaves[name] = tensor = stand_ins.get(id(own), own)
                if name in self._folded:
                    leaves[name] = folding.fold(tensor, values[name])
                else:
                    tensor.data = values[name]
            with _Steady().undoing(), Withholding(), folding:
                shapes = self._pass_in_pytorch(point, leaves, results, 0)
                self._pass_in_pytorch(point, leaves, results, 1)
        return results, shapes

    def _pass_in_pytorch(
        self, point: _Point, leaves: Mapping[str, torch.Tensor], results: Results, turn: int
    ) -> list[tuple[int, ...] | None]:
        module, inputs = self._module, [torch.from_numpy(x.copy()) for x in point.inputs]
        outputs: list[Any] = []
        with _refusing("PyTorch itself fails on the example", "pass a real batch as the example"):
            flatten_results(call_module(module, self._arguments, inputs), outputs)
        buffers = dict(module.named_buffers(remove_duplicate=False))
        results |= {_output(at, turn): _copy(x) for at, x in enumerate(outputs)}
        results |= {_buffer(name, turn): _copy(buffers[name]) for name in self._buffers if name in buffers}
        if not turn:
            if terms := [
                (x * torch.from_numpy(_direction(x.shape))).sum() for x in outputs if x.requires_grad
            ]:
                with _refusing(
                    "PyTorch itself cannot differentiate it", "mend that, or freeze its parameters"
                ):
                    torch.autograd.backward(terms)
            for name in self._trained if any(x.is_floating_point() for x in outputs) else ():
                tensor = leaves[name]
                gradient = torch.zeros_like(tensor) if tensor.grad is None else tensor.grad.to_dense()
                results[_gradient(name)] = to_array(gradient)
        return [tuple(x.shape) if x.is_floating_point() else None for x in outputs]

    def _in_stepwise(self, point: _Point, shapes: Sequence[tuple[int, ...] | None]) -> Results:
        g, weights, inputs = _scratch(point)
        feeds = dict(zip([*weights.values(), *inputs], [*point.weights.values(), *point.inputs], strict=True))
        short = {name: weights[name] for name in self._folded}
        for name, x in short.items():
            weights[name] = g.input(f"all of {name}", tuple(self._tensors[name].shape), x.dtype)
        lookups.set({weights[it]: functools.partial(_folded_rows, short[it], weights[it]) for it in short})
        try:
            with setting(ambient, g._nodes), sw.serial("a comparison with PyTorch") as session:
                fetches = self._fetches(weights, short, inputs, shapes)
                return session.compile(fetches).run(feeds).value if fetches else {}
        except sw.Error as error:
            raise _Raised(f"a step fails on the example, although PyTorch does not: {error}") from error

    def _fetches(
        self,
        weights: dict[str, sw.Tensor],
        short: dict[str, sw.Tensor],
        inputs: list[sw.Tensor],
        shapes: Sequence[tuple[int, ...] | None],
    ) -> dict[str, sw.Tensor]:
        fetches: dict[str, sw.Tensor] = {}
        for turn in range(2):
            translated = translate(self._program, inputs, weights, Context(0, list, is_steady=True))
            outputs = [translated.outputs[at] for at in self._tensor_outputs]
            if not turn:
                fetches |= self._gradients(outputs, shapes, weights | short)
            weights = weights | translated.buffers
            fetches |= {_output(at, turn): x for at, x in enumerate(outputs)}
            fetches |= {_buffer(name, turn): weights[name] for name in self._buffers}
        return fetches

    def _gradients(
        self,
        outputs: list[sw.Tensor],
        shapes: Sequence[tuple[int, ...] | None],
        weights: Mapping[str, sw.Tensor],
    ) -> dict[str, sw.Tensor]:
        pairs = zip(outputs, shapes, strict=False)
        terms = [(x * _direction(shape)).sum() for x, shape in pairs if shape is not None]
        if not terms or not self._trained:
            return {}
        return sw.grad(sum(terms[1:], terms[0]), {_gradient(name): weights[name] for name in self._trained})


def _scratch(point: _Point) -> tuple[sw.Graph, dict[str, sw.Tensor], list[sw.Tensor]]:
    """A graph with an input for each weight and for each of the module's inputs."""
    g = sw.Graph()
    weights = {name: g.input(f"weight {name}", x.shape, x.dtype) for name, x in point.weights.items()}
    return g, weights, [g.input(str(at), x.shape, x.dtype) for at, x in enumerate(point.inputs)]


@contextlib.contextmanager
def _refusing(what: str, advice: str) -> Iterator[None]:
    try:
        yield
    except Exception as error:
        raise _Unrunnable(f"{what}{described(error)}. To have it compared, {advice}") from error


def _folded_rows(short: sw.Tensor, whole: sw.Tensor, ids: sw.Tensor) -> sw.Tensor:
    return short[ids.astype("int64") % len(whole) % FOLDED_ROWS]


def _output(position: int, turn: int) -> str:
    return f"output {position}{' of a second call' * turn}"


def _buffer(name: str, turn: int) -> str:
    return f"the buffer {name!r}{' after a second call' * turn}"


def _gradient(name: str) -> str:
    return f"the gradient of {name!r}"


def _direction(shape: Sequence[int]) -> np.ndarray:
    """What an output is weighted by, in the sum whose gradients are compared."""
    return np.asarray(np.random.default_rng(1).standard_normal(tuple(shape), np.float32))


def _copy(x: torch.Tensor) -> np.ndarray:
    return to_array(x).copy()


def _size(x: np.ndarray) -> float:
    return float(np.abs(x[np.isfinite(x)].astype(np.float64)).max(initial=0))


def _floor(key: str, results: Results) -> float:
    """The rounding of terms that cancel, as in the gradient of a bias that a normalization takes out."""
    kind = key.split()[:2]
    return _NUDGE * max(1, *(_size(x) for other, x in results.items() if other.split()[:2] == kind))


def _gap(actual: np.ndarray | None, expected: np.ndarray) -> float:
    """The largest difference, among the elements for which PyTorch has a finite answer."""
    if actual is None or np.shape(actual) != expected.shape:
        return np.inf
    gaps = np.abs(np.subtract(actual, expected, dtype=np.float64))[np.isfinite(expected)]
    return float(np.nan_to_num(gaps, nan=np.inf).max(initial=0))


class _Steady(Undoing):
    """Draws as a steady `Context` does."""

    def compute(self, op: Any, args: Any, kwargs: Mapping[str, Any]) -> Any:
        result = super().compute(_STABLE.get(op, op), args, kwargs)
        kind = op.overloadpacket
        if kind in (aten.bernoulli, aten.bernoulli_):
            return result.fill_(1)
        if kind in (aten.rand, aten.rand_like, aten.randn, aten.randn_like):
            return result.fill_(STEADY_DRAW)
        if kind in (aten.uniform_, aten.normal_):
            first, second = (args[1] if len(args) > 1 else 0), (args[2] if len(args) > 2 else 1)
            return result.fill_(first + STEADY_DRAW * (second - first if kind is aten.uniform_ else second))
        if kind is aten.exponential_:
            return result.fill_(-math.log1p(-STEADY_DRAW) / (args[1] if len(args) > 1 else 1))
        if kind in (aten.randint, aten.randint_like):
            low, high = [0, *(it for it in args if isinstance(it, int))][-2:]
            return result.fill_(low + (high - low) // 2)
        if kind is aten.randperm:
            return result.sort(descending=True).values
        if kind is aten.multinomial:
            has_replacement = len(args) > 2 and args[2]
            return result.copy_(_stable_topk(args[0], 1 if has_replacement else args[1])[1])
        if kind is aten.normal:
            mean, deviation = args[0], args[1] if len(args) > 1 else 1
            return result.zero_().add_(mean + STEADY_DRAW * deviation)
        return result


def _stable_sort(x: torch.Tensor, dim: int = -1, descending: bool = False, **_: Any) -> Any:
    return aten.sort.stable(x, stable=True, dim=dim, descending=descending)


def _stable_topk(x: torch.Tensor, k: int, dim: int = -1, largest: bool = True, _sorted: bool = True) -> Any:
    return tuple(it.narrow(dim, 0, k).clone() if it.ndim else it for it in _stable_sort(x, dim, largest))


# PyTorch leaves the order of ties open, and a translation keeps it. Steady draws are all ties.
_STABLE: dict[Any, Any] = {
    aten.sort.default: _stable_sort,
    aten.sort.stable: _stable_sort,
    aten.topk.default: _stable_topk,
}
