"""Finds out whether a module's later calls would differ from its first, which is all that a step repeats.

A forward pass may change plain Python state to no effect, as a log or a cache does. So if it changes any,
it is traced again as a later call, and the two programs must compute the same.
"""

from __future__ import annotations

import contextlib
import functools
import hashlib
import pickle
import random
import warnings
from collections.abc import Collection, Iterator, Mapping
from typing import Any, NamedTuple, Protocol

import numpy as np
import torch
from torch.overrides import TorchFunctionMode

from stepwise._graph.origin import user_line
from stepwise.torch._accidents import CAUGHT, is_for_want_of_values
from stepwise.torch._attributes import Ahead, Changes, is_length
from stepwise.torch._idioms import HOOKED
from stepwise.torch._program import DRAWS, Node, Program, Ref, Type, UnsupportedModel, evaluate
from stepwise.torch._questions import NUMBERS, Questions, every_path

# Seeds of Python's and NumPy's global generators, whose first draws are near 0 and then near 1.
_SEEDS = ((31, 9), (2, 4))
_MOST_LISTED, _MOST_BOUNDS = 8, 3
# Past any warm-up, and one and two short of a multiple of the usual periods.
_FAR_COUNTS = [2**12 * 3**2 * 5**5 * 7 - short for short in (1, 2)]
_NEXT = Ahead({}, 0, set())
_DRAWN_ONCE = (
    "it depends on Python's or NumPy's random numbers, which no step would draw again: use torch.rand"
)
_HIDDEN = "uses an iterator, a memoized function, a clock or a generator that it makes (use torch.rand)"
_SEEDED = (
    "the forward pass calls torch.manual_seed, but each step would draw other numbers: draw what is to stay "
    "the same in __init__ and keep it in a buffer, or else leave the call out"
)
_READ_IN_EVALUATION = (
    "training changes {}, which no step would change, and evaluation depends on that: keep such state in a "
    "buffer, or empty it before loading if it is a cache"
)


class Trace(NamedTuple):
    """What one traced call computes, and what else it did."""

    program: Program
    results: Any
    changes: Changes
    has_hidden_state: bool
    has_drawn: bool
    """Whether it used the global generator of Python or of NumPy."""
    is_whole: bool
    """Whether nothing is refused, it caught no error for want of values, and its answers left no gaps."""
    doubts: set[Any]
    """What may have gone otherwise in PyTorch: each line that asked a question, and any caught error."""
    has_catchable_checks: bool
    leaves_frozen: bool
    """Whether it used a parameter and then froze it."""


class _Digest(NamedTuple):
    effects: Any
    """Of the outputs and the new values of buffers."""
    checks: set[bytes]


class Retrace(Protocol):
    def __call__(self, advanced: Ahead | None, questions: Questions | None = None) -> Trace:
        """Traces a second call, before which the first one's state is moved ahead. Given None, a first."""


def answers_matter(
    first: Trace, retrace: Retrace, evaluate: Retrace | None, trained: Collection[str]
) -> bool:
    """Whether some answer to its `Questions` may make the module compute something else, now or later."""
    paths = every_path(functools.partial(retrace, None))
    for questions, path in paths:
        keeps_numbers = NUMBERS in questions.by_topic and path.changes.keys() - first.changes.keys()
        if keeps_numbers or not path.is_whole or differ(first, path, trained):
            return True
        again = functools.partial(retrace, questions=questions)
        if frozen_state(path, again, evaluate and functools.partial(evaluate, questions=questions), trained):
            return True
    return not paths


def answers_matter_beyond_the_example(
    first: Trace, retrace: Retrace, evaluate: Retrace | None, trained: Collection[str]
) -> bool:
    """As `answers_matter`, for what no comparison shows: later calls, and the paths through a `try`.

    A branch that a module leaves out when it is compiled may be a shortcut, and is left to the steps.
    """
    paths = every_path(functools.partial(retrace, None))
    passing = [path for questions, path in paths if not questions.failed]
    if CAUGHT in first.doubts and any(differ(passing[0], it, trained) for it in passing[1:]):
        return True
    for questions, path in paths:
        if questions.failed and all(differ(it, path, trained) for it in passing):
            return True
        again = functools.partial(retrace, questions=questions)
        if frozen_state(path, again, evaluate and functools.partial(evaluate, questions=questions), trained):
            return True
    return False


def frozen_state(
    first: Trace, retrace: Retrace, evaluate: Retrace | None, trained: Collection[str]
) -> list[str]:
    """The refusal, if what the module computes depends on its plain state. `trained` names weights.

    If the module is in training mode, `evaluate` is as `retrace`, but the last call is in evaluation mode.
    """
    if first.has_drawn:
        for seeds in _SEEDS:
            with _seeded(*seeds), contextlib.suppress(UnsupportedModel):
                if differ(first, retrace(None), trained):
                    return [_DRAWN_ONCE]
        _warn("draws Python's or NumPy's random numbers, but no step will draw them again. Use torch.rand")
    if not first.changes and not first.has_hidden_state:
        return []
    try:
        second = retrace(_NEXT)
    except UnsupportedModel:
        return [_refusal(first.changes)]
    if differ(first, second, trained):
        return [_refusal(first.changes)]
    kept_lengths = {name: (new, new) for name, (_, new) in first.changes.items() if is_length(new)}
    moving = {**kept_lengths, **second.changes}
    if (moving or _has_new_doubts(first, second, trained)) and _differs_later(
        first, retrace, moving, trained
    ):
        return [_refusal(moving or first.changes)]
    if evaluate is not None and first.changes:
        # A module that cannot evaluate with these arguments has nothing to compare.
        with contextlib.suppress(UnsupportedModel):
            untrained, after = evaluate(None), evaluate(_NEXT)
            may_differ = moving or _has_new_doubts(untrained, after, trained)
            if differ(untrained, after, trained) or (
                may_differ and _differs_later(untrained, evaluate, moving, trained)
            ):
                return [_READ_IN_EVALUATION.format(list(first.changes)[:_MOST_LISTED])]
    advancing = [name for name, it in second.changes.items() if all(map(_is_plain, it))]
    if advancing:
        _warn(
            f"changes the attributes {advancing[:_MOST_LISTED]}, but no step will change them. State "
            "that has to change must be a buffer"
        )
    return []


def _differs_later(first: Trace, retrace: Retrace, moving: Changes, trained: Collection[str]) -> bool:
    """Tries counts far ahead, and then those around each number that a count is compared with."""
    bounds: set[int] = set()

    def outcome(count: int) -> bool | None:
        """Whether the call differs, or None if that depends on a tensor's values in an unknown way."""
        later = functools.partial(retrace, Ahead(moving, count, bounds))
        try:
            trace = later()
            if (differs := differ(first, trace, trained)) or not _has_new_doubts(first, trace, trained):
                return differs
        except UnsupportedModel as refusal:
            # This is how what has no translation is refused, such as unfreezing. A hook may only log.
            if isinstance(refusal.__cause__, NotImplementedError):
                return None if str(refusal.__cause__) == HOOKED else True
            # A number that is no count, such as a position in a log, may be unable to go far ahead.
            if not is_for_want_of_values(refusal.__cause__):
                return False
        paths = [path for _, path in every_path(later)]
        if any(differ(first, path, trained) for path in paths):
            return True
        # With a single path, nothing that it changes follows from an answer.
        known = {*moving, *first.changes}
        only_logs = all(path.is_whole and (len(paths) == 1 or path.changes.keys() <= known) for path in paths)
        return False if paths and only_logs else None

    has_counts = any(
        (_is_plain(new) or is_length(new)) and str(old) != str(new) for old, new in moving.values()
    )
    far = [outcome(count) for count in _FAR_COUNTS[: 1 + has_counts]]
    # What only an occasional call cannot trace is taken for logging.
    if any(far) or False not in far:
        return True
    reached = max((old for old, _ in moving.values() if type(old) is int), default=0)
    ahead = sorted(bound for bound in bounds if reached < bound < min(_FAR_COUNTS) - 1)[:_MOST_BOUNDS]
    return any(outcome(bound + step) for bound in ahead for step in (-1, 0, 1))


def differ(a: Trace, b: Trace, trained: Collection[str], ignored: Collection[str] = ()) -> bool:
    """Whether they compute in different ways. The `ignored` operations are taken to give their arguments."""
    ours, theirs = (_digest(it.program, trained, ignored).effects for it in (a, b))
    return (a.results, a.leaves_frozen, ours) != (b.results, b.leaves_frozen, theirs)


def _has_new_doubts(first: Trace, later: Trace, trained: Collection[str]) -> bool:
    """A check that the first call makes too is no doubt, since it fails the step."""
    if later.doubts - first.doubts:
        return True
    return later.has_catchable_checks and bool(
        _digest(later.program, trained).checks - _digest(first.program, trained).checks
    )


def repeated_draws(program: Program) -> list[str]:
    """The refusal of a program whose module has set the seed, if it draws random numbers."""
    return [_SEEDED] if any(it.draws for it in program.nodes) else []


def global_draws() -> bytes:
    """Changes whenever the global generator of Python or of NumPy is used."""
    return pickle.dumps((random.getstate(), np.random.get_state(legacy=False)))


class MarkedDraws(TorchFunctionMode):
    """Copies each random tensor, so that one which is kept from an earlier call differs from a fresh one."""

    def __torch_function__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = function(*args, **(kwargs or {}))
        is_drawn = torch.is_tensor(result) and DRAWS.fullmatch(getattr(function, "__name__", ""))
        return result.clone() if is_drawn else result


def _is_plain(value: Any) -> bool:
    return isinstance(value, int | float | str | bytes | np.generic)


def _refusal(names: Collection[str]) -> str:
    cause = f"changes {list(names)[:_MOST_LISTED]}" if names else _HIDDEN
    return (
        f"the forward pass {cause}, and its later calls differ from the first, which every step "
        "would repeat: keep such state in a buffer, and choose by it with torch.where"
    )


def _warn(what: str) -> None:
    warnings.warn(f"torch.load at {user_line()}: the forward pass {what}", stacklevel=1)


@contextlib.contextmanager
def _seeded(python: int, numpy: int) -> Iterator[None]:
    states = random.getstate(), np.random.get_state(legacy=False)
    random.seed(python)
    np.random.seed(numpy)
    try:
        yield
    finally:
        random.setstate(states[0])
        np.random.set_state(states[1])


def _digest(program: Program, trained: Collection[str], ignored: Collection[str] = ()) -> _Digest:
    """Equal for programs that compute their results in the same way, whatever their nodes are called.

    An earlier call is given copies of the inputs and the weights, so what is kept from it shows, unless it
    comes from weights that never change.
    """
    digests: dict[str, Any] = {name: f"input {at}" for at, name in enumerate(program.inputs)}
    digests |= {name: f"weight {target}" for name, target in program.weights.items()}
    digests |= {name: _hash(x.dtype, x.shape, x.tobytes()) for name, x in program.constants.items()}
    changing = {*trained, *program.mutations}
    fixed = {*program.constants, *(name for name, it in program.weights.items() if it not in changing)}
    types: dict[str, Any] = program.inputs | {node.name: node.result for node in program.nodes}
    lengths = {n: 2 for ty in program.inputs.values() for n in ty.shape if isinstance(n, str)}

    def resolved(value: Any) -> Any:
        if isinstance(value, Ref):
            return digests[value.name]
        return [resolved(item) for item in value] if isinstance(value, list) else value

    for node in program.nodes:
        if node.op in ignored:
            digests[node.name] = resolved(node.args[0])
        elif node.op == "aten.clone.default" and node.args[0].name in fixed:
            digests[node.name] = resolved(node.args[0])
            fixed.add(node.name)
        elif (shape := _shape_taken(node, types)) and all(evaluate(n, lengths) is not None for n in shape[0]):
            digests[node.name] = _hash(node.op, shape)
        else:
            digests[node.name] = _hash(node.op, resolved(node.args))
    mutations = {name: resolved(value) for name, value in program.mutations.items()}
    checks = {digests[node.name] for node in program.nodes if node.op.startswith("aten._assert_")}
    return _Digest((resolved(program.outputs), mutations), checks)


def _shape_taken(node: Node, types: Mapping[str, Any]) -> tuple[Any, ...] | None:
    """For a node that uses only the shape of its first argument, the lengths that it uses, and all else."""
    if node.op == "aten.sym_size.int" and isinstance(ty := types.get(node.args[0].name), Type):
        return ([ty.shape[node.args[1]]],)
    if node.op == "aten.full_like.default" and isinstance(node.result, Type) and _is_plain(node.args[1]):
        return node.result.shape, node.result.dtype, node.args[1]
    return None


def _hash(*parts: Any) -> bytes:
    digest = hashlib.sha256()
    for part in parts:
        digest.update(part if isinstance(part, bytes) else repr(part).encode())
    return digest.digest()
