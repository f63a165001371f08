"""Finding out, before a loop runs, whether it will take a branch that crosses between replicas.

The crossings are made before the loop, but its carry decides whether they are wanted, and may depend on
their results. It cannot do so until the branch is first taken, though. So the loop is *rehearsed* with the
crossings blank, and stops there. That branch's crossings are then made, and the next rehearsal gets further.

While a loop is traced, a *cue* stands for whether such a branch will ever be taken.
"""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

import numpy as np

from stepwise._graph import dtypes
from stepwise._graph.nodes import Nodes, Scope, encode, native_type, setting
from stepwise._graph.origin import user_line
from stepwise._graph.tensor import Tensor, emit
from stepwise._ops.base import pure

CUE = "\0cue "
"""As the native `Rehearsal` has it."""

_cues: ContextVar[list[Tensor] | None] = ContextVar("cues", default=None)


@contextmanager
def collecting() -> Iterator[None]:
    """Surrounds the making of a loop. One within it shares its cues."""
    with setting(_cues, [] if (cues := _cues.get()) is None else cues):
        yield


def cue(nodes: Nodes, pred: Tensor, when: bool) -> tuple[Tensor, Tensor]:
    """The cue of the branch for this value of `pred`, and a predicate that stops a rehearsal there."""
    cues = _cues.get()
    assert cues is not None, "a loop is being traced"
    name = f"{CUE}{len(cues)}"
    cues.append(emit(encode({"Input": {"name": name, "ty": native_type(dtypes.bool_, ())}}), nodes=nodes))
    return cues[-1], pure("check", cues[-1] | (~pred if when else pred), pred, message=name)


def is_awaited() -> bool:
    """Whether the loop that is being made may have cues."""
    return bool(_cues.get())


def rehearsed(nodes: Nodes, loop: int) -> int:
    """A copy of a loop that is in no other, with what its rehearsals find in place of its cues."""
    cues = {nodes.value(x)[0]: number for number, x in enumerate(_cues.get() or []) if x._settle() is nodes}
    definitions = nodes.native.between(list(cues), loop)
    used = {node for _, _, inputs, _, _ in definitions for node, _ in inputs if node in cues}
    if not used:
        return loop

    def copy(values: dict[int, Tensor]) -> int:
        copies = {node: nodes.value(x)[0] for node, x in values.items()}
        for node, op, inputs, (after, tasks, kind, near), origin in definitions:
            after = tuple(copies.get(source, source) for source in after)
            scope = Scope(after, tuple(tasks), kind, None if near is None else copies.get(near, near))
            with nodes.scoped(**scope._asdict()):
                copies[node] = nodes.add(op, [(copies.get(at, at), output) for at, output in inputs], origin)[
                    0
                ]
        nodes.outlined += [it._replace(node=copies[it.node]) for it in nodes.outlined if it.node in copies]
        return copies[loop]

    # Replicas that go their own ways must all cross.
    is_replicated = nodes.native.describe(loop)[1] is not None
    is_taken = dict.fromkeys(sorted(used), emit(np.array(is_replicated), nodes=nodes))
    for _ in () if is_replicated else used:
        reached = _rehearsal(nodes, copy(is_taken))
        is_taken = {node: before | (reached == cues[node]) for node, before in is_taken.items()}
    return copy(is_taken)


def _rehearsal(nodes: Nodes, loop: int) -> Tensor:
    region = encode([]), (loop, loop + 1, ()), ()
    op, captures, after = nodes.native.outline(encode("Rehearsal"), region, [[(loop, 0)]], user_line())
    with nodes.scoped(after=tuple(after)):
        return Tensor(nodes, nodes.add(op, captures), 0)
