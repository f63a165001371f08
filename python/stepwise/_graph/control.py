"""Branches and loops. Each is traced once, and becomes one operation that runs whole on one task.

Their functions may use any tensor or variable from outside, and work inside `sw.replicate`, where each
replica goes its own way.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

from stepwise._graph import conditions, dtypes, rehearsals, trees
from stepwise._graph.bodies import Carried, Parameter, Scanned, emit_cond, emit_scan, emit_while
from stepwise._graph.conditions import as_condition, when
from stepwise._graph.lock import exclusive
from stepwise._graph.nodes import Watcher, setting, watchers
from stepwise._graph.origin import graph_error
from stepwise._graph.tensor import Tensor
from stepwise._graph.update import Update, group, require_conditions
from stepwise._ops.base import Like, cast, constant, promoted, tensor
from stepwise._ops.creation import arange


@exclusive
def cond(pred: Like, true_fn: Callable[..., Any], false_fn: Callable[..., Any], *operands: Any) -> Any:
    """`true_fn(*operands)` if the boolean scalar holds, or else `false_fn(*operands)`. Only that one runs.

    Both must give the same structure of tensors, of the same types. Or they may give updates, which they must
    make themselves, and which are made as under `sw.when`. What an update needs is computed whichever branch
    is taken. So is what `sw.all_sum` needs, if each replica has its own condition.
    """
    pred = as_condition(pred, "cond")
    watcher = Watcher()
    with setting(watchers, (*watchers.get(), watcher)):
        first = _trace_branch(pred, true_fn, operands)
        second = _trace_branch(~pred, false_fn, operands)
    updates = trees.leaves((first, second))
    if updates and all(isinstance(leaf, Update) for leaf in updates):
        return group(updates)
    others = _leaves_like(first, second, "cond", "its branches give")
    pairs = [_agree(a, b) for a, b in zip(trees.leaves(first), others, strict=True)]
    values = [pair for pair in pairs if not isinstance(pair, Update)]
    results = [[pair[side] for pair in values] for side in (0, 1)]
    outputs = iter(emit_cond(pred, results, watcher))
    return trees.rebuild(first, [pair if isinstance(pair, Update) else next(outputs) for pair in pairs])


def _trace_branch(condition: Tensor, function: Callable[..., Any], operands: tuple[Any, ...]) -> Any:
    with when(condition), setting(conditions.branches, (*conditions.branches.get(), condition)):
        result = function(*operands)
        require_conditions(trees.leaves(result), "cond")
    return result


def _agree(a: Any, b: Any) -> Update | list[Tensor]:
    if isinstance(a, Update) and isinstance(b, Update):
        return group(a, b)
    return (
        promoted("cond", a, b)
        if dtypes.is_weak(a) or dtypes.is_weak(b)
        else [tensor(x, "cond") for x in (a, b)]
    )


def while_loop(cond_fn: Callable[[Any], Like], body_fn: Callable[[Any], Any], init: Any) -> Any:
    """Starting from `init`, replaces the carry by `body_fn(carry)` for as long as `cond_fn(carry)` holds.

    The carry is any structure of tensors. Their types and ranks are fixed, but their lengths may change. What
    does not depend on it is computed once, before the loop. There is no gradient: `sw.scan` has one.
    Indexing a variable by ids that depend on the carry reads the whole variable.

    A loop that never ends holds up only the commits that must follow it, until its step is cancelled.
    """
    carry = _Carry("while_loop", init)
    with rehearsals.collecting():
        with setting(conditions.in_loop, True):
            while not carry.settles(body_fn(carry.begin()), may_grow=True):
                pass
            holds = as_condition(cond_fn(carry.stand_in()), "while_loop")
        return trees.rebuild(init, emit_while(carry.carried(), holds))


def scan(
    f: Callable[[Any, Any], tuple[Any, Any]],
    init: Any,
    xs: Any = None,
    length: int | Tensor | None = None,
    reverse: bool = False,
) -> tuple[Any, Any]:
    """Runs `carry, y = f(carry, x)` for each row `x` of `xs`, and gives the last carry and the stacked `y`.

    Each of these is any structure of tensors, or None, and no shape may change from row to row. Without `xs`,
    `length` says how many times to run. With `reverse` it starts at the last row, and each `y` stays in the
    row of its `x`. With no rows, a length of `y` that depends on values is 0. What depends on neither the
    carry nor `x` is computed once, before the loop.

    `table[ids]` reads only those rows and has a sparse gradient, as it does outside. The exceptions are ids
    that need a lookup whose rows decide its own later ids, ids whose shape may change, and a lookup in
    a branch or a loop within this one. Those read the whole variable, and give it a dense gradient.
    """
    sequences = [tensor(x, "scan") for x in trees.leaves(xs)] + ([] if length is None else [arange(length)])
    if not sequences or not all(x.ndim for x in sequences):
        raise graph_error("scan", "it needs a length, or sequences that each have a first axis")
    carry, rows = _Carry("scan", init), [Scanned(x, sequences) for x in sequences]
    with rehearsals.collecting():
        with setting(conditions.in_loop, True):
            while True:
                pair = f(carry.begin(), trees.rebuild(xs, [row.parameter.tensor for row in rows]))
                if not isinstance(pair, tuple | list) or len(pair) != 2:
                    raise graph_error("scan", f"its function must give (carry, y), not {pair!r:.200}")
                if carry.settles(pair[0], may_grow=False):
                    break
        ys = [tensor(y, "scan") for y in trees.leaves(pair[1])]
        outputs = emit_scan(carry.carried(), rows, ys, bool(reverse))
    return trees.rebuild(init, outputs), trees.rebuild(pair[1], outputs[len(carry.next) :])


class _Carry:
    """A loop's carry, whose types are widened until its function keeps them.

    So a Python number takes on the type of what it turns into, and a length that changes comes to vary.
    """

    def __init__(self, operation: str, init: Any) -> None:
        self._operation, self._init = operation, init
        self._leaves = [x if dtypes.is_weak(x) else tensor(x, operation) for x in trees.leaves(init)]
        narrowest = {bool: dtypes.bool_, int: dtypes.int64, float: dtypes.float32}
        self._types = [
            (x.dtype, x.shape) if isinstance(x, Tensor) else (narrowest[type(x)], ()) for x in self._leaves
        ]

    def begin(self) -> Any:
        """A new carry to trace the function on."""
        self._parameters = [Parameter(ty, self._leaves) for ty in self._types]
        return self.stand_in()

    def stand_in(self) -> Any:
        """The same carry again."""
        return trees.rebuild(self._init, [x.tensor for x in self._parameters])

    def settles(self, returned: Any, may_grow: bool) -> bool:
        """Takes what the function gave. If that has other types, they are widened, to be traced again."""
        operation, before = self._operation, self._types
        given = _leaves_like(self._init, returned, operation, "the carry before and after has")
        self.next = [
            constant(x, dtypes.promote([dtype], [x]), operation)
            if dtypes.is_weak(x)
            else tensor(x, operation)
            for x, (dtype, _) in zip(given, before, strict=True)
        ]
        self._types = []
        for first, (dtype, shape), x in zip(self._leaves, before, self.next, strict=True):
            if may_grow and len(shape) == x.ndim:
                shape = tuple(n if n == now else None for n, now in zip(shape, x.shape, strict=True))
            self._types.append(
                (dtypes.promote([dtype, x.dtype], []) if dtypes.is_weak(first) else dtype, shape)
            )
        # Only a carry that began as a Python number can be wider than what the function gives.
        self.next = [
            cast(x, dtype) if dtypes.is_weak(first) else x
            for first, (dtype, _), x in zip(self._leaves, self._types, self.next, strict=True)
        ]
        return self._types == before

    def carried(self) -> list[Carried]:
        """Its tensors, once it has settled."""
        first = [
            x if isinstance(x, Tensor) else constant(x, dtype, self._operation)
            for x, (dtype, _) in zip(self._leaves, self._types, strict=True)
        ]
        return list(map(Carried, first, self._parameters, self.next))


def _leaves_like(like: Any, tree: Any, operation: str, who: str) -> list[Any]:
    try:
        return trees.leaves_like(like, tree)
    except ValueError:
        raise graph_error(operation, f"{who} different structures: {like!r:.200} and {tree!r:.200}") from None
