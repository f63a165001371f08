"""Refuses what would take the rows of a table by key for its keys, or put values where no key finds them.

A table's `weight` has rows that no key has taken, and after a growth it has dead copies of the others.
"""

from __future__ import annotations

from collections.abc import Callable
from contextvars import ContextVar
from typing import TYPE_CHECKING

import numpy as np

from stepwise._graph.origin import graph_error
from stepwise._graph.tables import NO_KEY, homes_of

if TYPE_CHECKING:
    from stepwise._graph.tensor import Tensor

RANKINGS = frozenset(["top_k", "argmax", "argmin", "argsort", "softmax", "log_softmax", "matmul"])
"""The operations that compare the elements of an axis, and the one that makes a score for each row."""
is_exempt: ContextVar[bool] = ContextVar("is_exempt", default=False)
"""Set while the table itself ranks its keys' rows, or while a caller refuses every use of them all."""

_BUCKETS_AT_ONCE = 1 << 18


def refuse_ranked_rows(operation: str, x: Tensor, axis: int | None) -> None:
    """Refuses an `axis` of `x`, or any, that has an element for each row of a table that `x` is made from."""
    if x.graph is None or not x.graph._upkeeps or is_exempt.get():
        return
    lengths, nodes = x.shape if axis is None else [x.shape[axis]], x.graph._nodes
    tables = [it.table for it in x.graph._upkeeps.values() if it.table.capacity in lengths]
    reads = [(it.weight._node, it.weight._node + 1) for it in tables]
    uses = nodes.native.uses([], [nodes.value(x)[0]], reads) if tables else []
    if table := next((it for it, is_used in zip(tables, uses, strict=True) if is_used), None):
        raise graph_error(
            operation,
            f"it would score every row of {table.name!r}, a table by key, with those that no key has and the "
            "dead copies that a growth leaves. Use the table's top_k(queries, k), or look keys up in it",
        )


def has_lost_keys(read: Callable[[slice | np.ndarray], np.ndarray], buckets: int) -> bool:
    """Whether an index, whose buckets `read` gives, has keys that no lookup finds and no growth has left.

    A growth repeats the buckets. So its dead copies are a multiple of the old number of them from home.
    """
    period = buckets
    for first in range(0, buckets, _BUCKETS_AT_ONCE):
        held = read(slice(first, min(buckets, first + _BUCKETS_AT_ONCE)))
        away = homes_of(held, buckets).reshape(held.shape) - np.arange(first, first + len(held))[:, None]
        keys = held[is_away := (away != 0) & (held != NO_KEY)]
        if len(keys):
            is_lost = ~(read(homes_of(keys, buckets)) == keys[:, None]).any(axis=1)
            period = int(np.gcd.reduce(away[is_away][is_lost], initial=period))
        if period == 1 < buckets:
            return True
    return False
