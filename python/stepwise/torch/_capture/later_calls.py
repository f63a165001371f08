"""Refuses a module whose later calls may differ from its first, which is all that a step repeats.

A forward pass may change plain Python state to no effect, as a cache or a record of its last scores does. But
that state must come to rest: the second call computes what the first did, and only replaces what it never
reads. Every later call then starts as the second did.
"""

from __future__ import annotations

import hashlib
from collections.abc import Collection, Mapping
from typing import Any, NamedTuple, Protocol

import numpy as np
import torch
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_flatten

from stepwise.torch._capture.attributes import Changes, is_length
from stepwise.torch._program import DRAWS, Node, Program, Ref, Type, UnsupportedModel, evaluate

_MOST_LISTED = 8
_SEEDED = (
    "the forward pass calls torch.manual_seed or sets a generator's state, but each step would draw other "
    "numbers: draw what is to stay the same in __init__ and keep it in a buffer, or else leave the call out"
)
_DIFFERS = (
    "the forward pass {}, and its later calls differ from the first, which every step would repeat: keep "
    "such state in a buffer, and choose by it with torch.where"
)
_MOVES = (
    "each call of the forward pass changes {}, and no step would, so its later calls may differ: keep a "
    "count or a total in a buffer, and return what is to be logged"
)
_READ_IN_EVALUATION = (
    "training changes {}, which no step would change, and evaluation depends on that: keep such state in a "
    "buffer, or empty it before loading if it is a cache"
)


class Trace(NamedTuple):
    """What one traced call computes, and what else it did."""

    program: Program
    results: Any
    problems: list[str]
    """Why it cannot be used, apart from nodes that have no translation."""
    changes: Changes
    has_memoized: bool
    """Whether a memoized function has kept a tensor from it."""


class Retrace(Protocol):
    def __call__(self, poisoned: Collection[str] | None) -> Trace:
        """Traces a second call, before which those places get a `Poison`. Given None, a first call."""


def unsettled_state(
    first: Trace, retrace: Retrace, evaluate: Retrace | None, trained: Collection[str]
) -> list[str]:
    """The refusal, if the module's plain state does not come to rest. `trained` names weights.

    If the module is in training mode, `evaluate` is as `retrace`, but the last call is in evaluation mode.
    """
    if not first.changes and not first.has_memoized:
        return []
    if (second := _same_later(first, retrace, (), trained)) is None:
        cause = f"changes {_listed(first.changes)}" if first.changes else "uses a memoized function"
        return [_DIFFERS.format(cause)]
    if moving := [name for name, it in second.changes.items() if not _is_replaced(*it)]:
        return [_MOVES.format(_listed(moving))]
    # The next call may have other lengths, so one that is kept is as uncertain as what each call replaces.
    replaced = [*(name for name, (_, new) in first.changes.items() if _has_length(new)), *second.changes]
    if replaced and _same_later(first, retrace, replaced, trained) is None:
        return [_MOVES.format(_listed(replaced))]
    if evaluate is not None and first.changes:
        try:
            untrained = evaluate(None)
        except UnsupportedModel:
            # A call in that mode is refused in the same way, unless it has other arguments.
            return []
        if not untrained.problems and _same_later(untrained, evaluate, replaced, trained) is None:
            return [_READ_IN_EVALUATION.format(_listed(first.changes))]
    return []


def _same_later(
    first: Trace, retrace: Retrace, poisoned: Collection[str], trained: Collection[str]
) -> Trace | None:
    """A second call, if it computes what the first does and makes no other check."""
    try:
        later = retrace(poisoned)
    except UnsupportedModel:
        return None
    ours, theirs = ((it.results, _digest(it.program, trained)) for it in (first, later))
    is_same = not later.problems and ours == theirs and _checks(later.program) <= _checks(first.program)
    return later if is_same else None


def _checks(program: Program) -> set[tuple[str, ...]]:
    """Where each is made. The message of one that comes from an `assert` or an `if` has its line."""
    return {
        (node.op, node.origin, str(node.args[1:]) if "async" in node.op else "")
        for node in program.nodes
        if node.op.startswith("aten._assert_")
    }


def _has_length(value: Any) -> bool:
    leaves = tree_flatten(value)[0]
    return any(is_length(n) for x in leaves for n in (x if isinstance(x, torch.Size) else [x]))


def _is_replaced(old: Any, new: Any) -> bool:
    """Whether they differ only in tensors and in what follows from tensors."""
    (olds, old_form), (news, new_form) = tree_flatten(old), tree_flatten(new)
    traced = (torch.Tensor, torch.Size, torch.SymInt, torch.SymFloat, torch.SymBool)
    return old_form == new_form and all(
        a is b
        or (isinstance(a, traced) and isinstance(b, traced))
        or (_is_plain(a) and _is_plain(b) and a == b)
        for a, b in zip(olds, news, strict=True)
    )


class Poison:
    """Stands for a value from an earlier call. Any use of it fails, and is noted in case that is caught."""

    def __init__(self, name: str, uses: list[str]) -> None:
        object.__setattr__(self, "noted", (name, uses))

    def __getattribute__(self, *_: Any, **__: Any) -> Any:
        name, uses = object.__getattribute__(self, "noted")
        uses.append(name)
        raise RuntimeError(f"it reads {name}, which an earlier call has left")


_ARITHMETIC = "add sub mul truediv floordiv mod pow matmul and or xor lshift rshift"
_OTHER_USES = (
    "bool call contains eq float ge getitem gt hash index int iter le len lt ne neg abs round setitem"
)
for _name in [*_ARITHMETIC.split(), *(f"r{it}" for it in _ARITHMETIC.split()), *_OTHER_USES.split()]:
    setattr(Poison, f"__{_name}__", Poison.__getattribute__)


def repeated_draws(program: Program) -> list[str]:
    """The refusal of a program whose module has set the seed, if it draws random numbers."""
    return [_SEEDED] if any(it.draws for it in program.nodes) else []


class MarkedDraws(TorchFunctionMode):
    """Copies each random tensor, so that one which is kept from an earlier call differs from a fresh one."""

    def __torch_function__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = function(*args, **(kwargs or {}))
        is_drawn = torch.is_tensor(result) and DRAWS.fullmatch(getattr(function, "__name__", ""))
        return result.clone() if is_drawn else result


def _is_plain(value: Any) -> bool:
    return isinstance(value, int | float | str | bytes | np.generic)


def _listed(names: Collection[str]) -> list[str]:
    return list(dict.fromkeys(names))[:_MOST_LISTED]


def _digest(program: Program, trained: Collection[str]) -> Any:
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
        if node.op == "aten.clone.default" and node.args[0].name in fixed:
            digests[node.name] = resolved(node.args[0])
            fixed.add(node.name)
        elif (shape := _shape_taken(node, types)) and all(evaluate(n, lengths) is not None for n in shape[0]):
            digests[node.name] = _hash(node.op, shape)
        else:
            digests[node.name] = _hash(node.op, resolved(node.args))
    mutations = {name: resolved(value) for name, value in program.mutations.items()}
    return resolved(program.outputs), mutations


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
