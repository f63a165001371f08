"""Updates that apply only when a condition holds."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

from stepwise._graph import dtypes
from stepwise._graph.nodes import setting
from stepwise._graph.origin import graph_error
from stepwise._graph.tensor import Tensor
from stepwise._ops.base import Like, cast, pure, tensor

current: ContextVar[Tensor | None] = ContextVar("condition", default=None)
"""What must hold for an update that is made now to apply."""
enclosing: ContextVar[frozenset[Tensor]] = ContextVar("enclosing", default=frozenset())
"""The condition of each block that `current` is made of."""
branches: ContextVar[tuple[Tensor, ...]] = ContextVar("branches", default=())
"""The condition of each branch of `sw.cond` that is being traced."""
in_loop: ContextVar[bool] = ContextVar("in_loop", default=False)
"""Whether the body of a loop is being traced."""


@contextmanager
def when(condition: Like) -> Iterator[None]:
    """Updates made in the block apply only in steps where the boolean scalar holds. Blocks nest.

    In other steps they change no bit, and their ids may be out of range. Their operands are still computed.
    An update that was made before the block is not changed by it, so `sw.group` refuses one here.

        with sw.when(counter % 2 == 0):
            update = optimizer.minimize(loss)
    """
    condition, outer = as_condition(condition, "when"), current.get()
    with (
        setting(current, condition if outer is None else outer & condition),
        setting(enclosing, enclosing.get() | {condition}),
    ):
        yield


def as_condition(value: Like, operation: str) -> Tensor:
    """`value` as a boolean scalar."""
    condition = tensor(value, operation)
    if condition.dtype != dtypes.bool_ or condition.ndim:
        raise graph_error(operation, f"a condition is a boolean scalar, not {condition!r}")
    return condition


def once_if(condition: Tensor, x: Tensor) -> Tensor:
    """`x` under a new first axis, whose length is 1 if the condition holds and 0 if not."""
    count = pure("expand_dims", cast(condition, dtypes.int64), axes=[0])
    return pure("repeat", pure("expand_dims", x, axes=[0]), count)
