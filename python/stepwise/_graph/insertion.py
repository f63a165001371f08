"""The step that gives keys their rows in a table by key, whatever its rules of admission are."""

from __future__ import annotations

from typing import TYPE_CHECKING, Any

import numpy as np

import stepwise as sw
from stepwise._graph.nodes import encode
from stepwise._graph.tables import WAYS
from stepwise._graph.tensor import Tensor, emit_all
from stepwise._ops.base import spec

if TYPE_CHECKING:
    from stepwise._graph.upkeep import Upkeep
    from stepwise._graph.variable import Variable

INSERTED_KEYS = "/inserted keys"
"""Follows a table's name in that of the input."""


def effects(upkeep: Upkeep, state: list[Variable], keys: Tensor, rows: Tensor) -> list[Any]:
    """The keys must be distinct, and ascend. It evicts none, and fails if any finds no room."""
    table, index = upkeep.table, upkeep.table.keys._index
    [found] = emit_all(encode({"FindKeys": index}), [keys])
    absent, times, homes = emit_all(encode({"AbsentKeys": index}), [keys, (keys == keys).astype("int32")])
    none = table.graph.constant(np.zeros((0, 0), "int32"))
    rule = spec("admit_keys", buckets=len(table.keys), admit_after=1, evict_idle=0, halve_every=1)
    changed, held, _, taken, reused, _, refused = emit_all(
        rule, [absent, times, homes, table.keys[homes], none, none, table._step]
    )
    new = held.ravel()[_positions(taken // WAYS, changed) * WAYS + taken % WAYS]
    gained, now = sw.stack([sw.size(taken, 0), sw.size(reused, 0)]), table._step.astype("int32")
    before = sw.identity(table._taken)
    no_room = (
        f"a key has no room in {table.name!r:.100}, since all {WAYS} rows of its bucket are taken. Call "
        "session.grow, or begin with a larger capacity, and insert again"
    )
    return [
        sw.check(sw.size(refused, 0) == 0, no_room),
        table.keys.scatter_assign(changed, held),
        table.weight.scatter_assign(found, rows),
        table.weight.scatter_assign(taken, rows[_positions(new, keys)]),
        *(table._used.scatter_assign(ids, sw.where(ids < 0, now, now)) for ids in (found, taken)),
        table._counts[0].add(gained[0]),
        table._taken.add(gained),
        *(it.scatter_assign(taken, table._fresh_rows(it, gained[0])) for it in state),
        *(effect for it in state for effect in upkeep.count_resets(it, [], before, gained)),
    ]


def _positions(x: Tensor, ascending: Tensor) -> Tensor:
    """Where each element is in a vector of distinct ones, which has them all."""
    _, places = sw.unique(sw.concatenate([ascending, x]), return_inverse=True)
    return places[ascending.size + sw.arange(x.size)]
