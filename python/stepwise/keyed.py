"""Embedding tables by key: a row of its own for each raw 64-bit id, with admission and eviction.

A table is ordinary variables, so it commits, saves and rolls back as any other does.
"""

from __future__ import annotations

import contextvars
import dataclasses
import math
import zlib
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

import stepwise as sw
from stepwise._graph import conditions, dtypes, replicas
from stepwise._graph.arguments import as_int
from stepwise._graph.graph import Implied
from stepwise._graph.nodes import Scope, encode, watchers
from stepwise._graph.origin import graph_error
from stepwise._graph.tensor import Tensor, emit_all
from stepwise._graph.variable import Change
from stepwise._ops.base import spec
from stepwise.init import REPEAT, Columns, Import, Initializer, Warm

__all__ = ["KeyCounts", "Keyed", "KeyedEmbedding", "key_slots"]

WAYS = 8
"""The rows in a bucket, any of which a key of that bucket may take."""
NO_KEY = -0x6B1D_53C7_90AE_24F9
"""What a row's key is until it is first taken, as in the kernels."""
_SIGHTING_WORDS = 16
_MOST_SIGHTINGS = 4095


@dataclasses.dataclass(frozen=True)
class Keyed:
    """Makes a PyTorch module's table one by key, in `sw.torch.load(keyed=...)`.

    The fields are as for `sw.nn.KeyedEmbedding`. The capacity is by default the module's number of rows.
    """

    admit_after: int = 1
    evict_idle: int | None = None
    halve_every: int = 100_000
    capacity: int | None = None


class KeyCounts(NamedTuple):
    """What a table has done since it was made."""

    admitted: int
    evicted: int
    refused: int
    """A key that is due and finds no room counts once in each such step. If this grows, grow the table."""


class _Lookup(NamedTuple):
    slots: Tensor
    """That of an absent key is `NO_KEY`, which as a slot reads zeroes and writes nothing."""
    keys: Tensor


class KeyedEmbedding:
    """A row for each key that has been admitted. Any other key gives zeroes, and gets no gradient.

    Only a step that trains the table counts, admits and evicts. A key is found from the next step on.

    Args:
        graph: Where its variables go. The values are `name`, and the rest are `name/...`.
        name: The table's name.
        capacity: Its rows, rounded up to a multiple of 8. Keep it under half full, or some keys find no room.
        width: The length of a row.
        shards: How many ranges the rows are divided into. It changes no result.
        admit_after: How often a key must be seen before it gets a row, up to 4,095.
        evict_idle: A key that no step has trained for more steps than this gives way to a new one that needs
            its row. With None, no key is ever evicted.
        halve_every: The steps between two halvings of the counts of sightings.
        padding: A key that always gives zeroes, and is never counted.
        init: What a key's row starts as: a number or a random initializer. Or a warm start, which may be
            from a table whose capacity divides this one's. Its `rest` is then for new keys' rows.
        dtype: The type of its values.
    """

    def __init__(
        self,
        graph: sw.Graph,
        name: str,
        capacity: int,
        width: int,
        *,
        shards: int = 1,
        admit_after: int = 1,
        evict_idle: int | None = None,
        halve_every: int = 100_000,
        padding: int | None = None,
        init: Any = None,
        dtype: Any = "float32",
    ) -> None:
        self.graph, self.name, self._operation = graph, name, f"keyed table {name!r}"
        what = self._operation
        self._buckets = -(-as_int(capacity, what, "the capacity", range(1, 2**60)) // WAYS)
        self.capacity, self.width = self._buckets * WAYS, as_int(width, what, "the width", range(1, 2**32))
        self.admit_after = as_int(admit_after, what, "admit_after", range(1, _MOST_SIGHTINGS + 1))
        self.evict_idle = None if evict_idle is None else as_int(evict_idle, what, "evict_idle", range(2**31))
        self.halve_every = as_int(halve_every, what, "halve_every", range(1, 2**63))
        self.padding = None if padding is None else int(_as_keys(padding, what))
        if name in graph.variables:
            raise graph_error(
                what, "each table needs a name of its own. To change one, begin a new sw.Graph()"
            )
        first, self._fresh = self._first_values(init)
        self.weight = graph.variable(name, (self.capacity, self.width), dtype, first, shards)
        """The rows. Index the table itself, and not this, to look keys up."""
        self.keys = self._part("keys", (self._buckets, WAYS), "int64", NO_KEY)
        """The key of each row, a bucket to a line."""
        self._used = self._part("used", (self.capacity,), "int32")
        self._sightings = self._part("sightings", (self._buckets, _SIGHTING_WORDS), "int32")
        self._step, *self._counts = (self._part(it, (), "int64") for it in ("step", *KeyCounts._fields))
        for record in (self._used, self._sightings, self._step, *self._counts):
            record._used_as("State")
        graph._warm_starts.attached[self.keys.name] = True
        self._lookups: list[_Lookup] = []
        graph._gradient_nodes[self.weight] = []
        graph._implied += [_Upkeep(self), _Strays(self)]

    def __repr__(self) -> str:
        return f"KeyedEmbedding({self.name!r}, capacity={self.capacity}, width={self.width})"

    @property
    def variables(self) -> list[sw.Variable]:
        """Those that can be trained."""
        return [self.weight] if self.weight.trainable else []

    @property
    def ndim(self) -> int:
        """As for a variable, so that `sw.nn.embedding_bag` takes the table."""
        return 2

    @property
    def dtype(self) -> np.dtype:
        """The type of its values."""
        return self.weight.dtype

    def __call__(self, keys: Any) -> sw.Tensor:
        """The row of each key, shaped as `keys` and then a row."""
        if conditions.in_loop.get() or watchers.get():
            raise graph_error(self._operation, "a branch or a loop cannot admit keys: look them up before it")
        keys = keys if isinstance(keys, sw.Tensor) else self.graph.constant(_as_keys(keys, self._operation))
        if keys.dtype.kind != "i":
            raise graph_error(self._operation, f"keys are integers, not {keys!r}. For text, use sw.data.key")
        keys = keys.astype("int64")
        keys = keys if self.padding is None else sw.where(keys == self.padding, NO_KEY, keys)
        [slots] = emit_all(encode({"FindKeys": self.keys._index}), [keys])
        self._lookups.append(_Lookup(slots, keys))
        return self.weight._lookup(slots)

    __getitem__ = __call__

    def counts(self, session: sw.Session) -> KeyCounts:
        """How many keys it has admitted, evicted and turned away."""
        return KeyCounts(*map(int, session.compile(self._counts).run().value))

    def _first_values(self, init: Any) -> tuple[Any, Any]:
        """What the variable is declared with, and what a row starts as when it is taken again."""
        fresh: Any = sw.init.normal(std=1 / math.sqrt(self.width))
        if isinstance(init, Warm):
            init = init(self.name, fresh)
        elif not isinstance(init, Import):
            fresh = fresh if init is None else init
            if not isinstance(fresh, Initializer) and np.ndim(fresh):
                raise graph_error(self._operation, "rows have no keys yet, so init cannot be an array")
            init = self.graph._warm_starts.choose(self.name, fresh, trainable=True)
        if not isinstance(init, Import):
            return init, fresh
        if isinstance(init.rest, Columns):
            raise graph_error(self._operation, "its rows and columns cannot be moved")
        fresh = fresh if isinstance(init.rest, str | None) else init.rest
        is_file = "File" in init.source(self.name)
        return dataclasses.replace(init, rest=None if is_file else REPEAT), fresh

    def _part(self, name: str, shape: tuple[int, ...], dtype: str, init: int = 0) -> sw.Variable:
        shards = min(self.weight.shards, shape[0]) if shape else 1
        with self.graph.place(near=self.weight):
            return self.graph.variable(
                f"{self.name}/{name}", shape, dtype, init, shards, False, self.weight.copies
            )

    def _trained(self) -> list[sw.Variable]:
        """The values, and whatever state optimizers keep for each row."""
        own = {it.name for it in (self.keys, self._used, self._sightings)}
        state = (it for name, it in self.graph.variables.items() if name.startswith(f"{self.name}/"))
        return [self.weight, *(it for it in state if it.shape[:1] == (self.capacity,) and it.name not in own)]

    def _upkeep(self, lookups: list[_Lookup], changes: list[Change]) -> list[sw.Update]:
        """The updates that follow an optimizer's `changes`, so that none reaches a row's next key."""
        keys = _together([it.keys for it in lookups])
        ones = (keys == keys).astype("int32")
        absent, times, homes = emit_all(encode({"AbsentKeys": self.keys._index}), [keys, ones])
        none = self.graph.constant(np.zeros((0, 0), "int32"))
        used = none if self.evict_idle is None else self._used[homes[:, None] * WAYS + np.arange(WAYS)]
        sightings = none if self.admit_after == 1 else self._sightings[homes]
        rule = spec(
            "admit_keys",
            buckets=self._buckets,
            admit_after=self.admit_after,
            evict_idle=self.evict_idle or 0,
            halve_every=self.halve_every,
        )
        changed, keys, sightings, taken, reused, evicted, refused = emit_all(
            rule, [absent, times, homes, self.keys[homes], used, sightings, self._step]
        )
        now = self._step.astype("int32")
        # A sparse update's ids are at the shards already. A dense one may have changed rows that had no key.
        sparse = [it.ids for it in changes if it.ids is not None]
        is_dense = len(sparse) < len(changes)
        trained = [_joined(it.slots) for it in lookups] if is_dense else dict.fromkeys(sparse)
        # So may a dense one of another step.
        has_dense = any(it.ids is None for variable in self._trained() for it in variable._changes)
        stale = taken if has_dense else reused
        return [
            self._step.add(1),
            self.keys.scatter_assign(changed, keys),
            *([] if self.admit_after == 1 else [self._sightings.scatter_assign(homes, sightings)]),
            *(self._used.scatter_assign(ids, sw.where(ids < 0, now, now)) for ids in (*trained, taken)),
            *(it.add(sw.size(x, 0)) for it, x in zip(self._counts, (taken, evicted, refused), strict=True)),
            *(it.scatter_assign(stale, self._fresh_rows(it, sw.size(stale, 0))) for it in self._trained()),
        ]

    def _fresh_rows(self, variable: sw.Variable, count: Any) -> Any:
        init = self._fresh if variable is self.weight else self.graph._warm_starts.own.get(variable.name)
        if init is None:
            raise graph_error(
                self._operation,
                f"{variable.name!r} needs a number or a random initializer, for new keys' rows",
            )
        if not isinstance(init, Initializer):
            return init
        draw = sw.random.uniform if init.distribution == "Uniform" else sw.random.normal
        seed = zlib.crc32(init.encode(variable.name, variable.shape).encode())
        shape, parameters = (count, *variable.shape[1:]), init.parameters(variable.shape).values()
        return draw(shape, *parameters, seed=seed, counter=self._step, dtype=variable.computed_dtype)


class _Upkeep(Implied):
    """A step that trains a table also counts, admits and evicts the keys that it trains with."""

    def __init__(self, table: KeyedEmbedding) -> None:
        self._table = table
        self._made: dict[tuple[int, ...], list[sw.Update]] = {}
        self._own: set[int] = set()
        """The nodes of those updates."""

    def _changes(self) -> list[Change]:
        made = (change for variable in self._table._trained() for change in variable._changes)
        return [change for change in made if change.node not in self._own]

    def spans(self) -> list[range]:
        return [range(change.node, change.node + 1) for change in self._changes()]

    def effects(self, used: Sequence[int]) -> list[Any]:
        table, nodes, every = self._table, self._table.graph._nodes, self._changes()
        changes = [every[position] for position in used]
        roots = [change.node for change in changes]
        if (key := (len(table._trained()), *roots)) not in self._made:
            spans = [(it.slots._node, it.slots._node + 1) for it in table._lookups]
            is_used = nodes.native.uses([], roots, spans)
            lookups = [it for it, trains in zip(table._lookups, is_used, strict=True) if trains]
            with nodes.scoped(**Scope()._asdict()):
                self._made[key] = (
                    contextvars.Context().run(table._upkeep, lookups, changes) if lookups else []
                )
            self._own.update(node for update in self._made[key] for node in update._members)
        return self._made[key]


class _Strays(Implied):
    """Refuses a step that keeps a table's gradients by row in a variable that is not named after it.

    Such a step would admit no key, and a row's next key would get what was kept for its last.
    """

    def __init__(self, table: KeyedEmbedding) -> None:
        self._table = table

    def _changes(self) -> list[tuple[str, Change]]:
        graph, rows = self._table.graph, (self._table.capacity,)
        alike = {name: it for name, it in graph.variables.items() if it.shape[:1] == rows}
        # Clipping takes one table's gradient into the updates of all.
        others = (it for it in alike.values() if it.name not in graph._state_writers)
        others = (it for it in others if it not in graph._gradient_nodes)
        loose = (it for it in others if not any(it.name.startswith(f"{name}/") for name in alike))
        return [(it.name, change) for it in loose for change in it._changes]

    def spans(self) -> list[range]:
        return [range(change.node, change.node + 1) for _, change in self._changes()]

    def effects(self, used: Sequence[int]) -> list[Any]:
        table, every = self._table, self._changes()
        gradients = [(node, node + 1) for node in table.graph._gradient_nodes[table.weight]]
        for name, change in (every[position] for position in used):
            if any(table.graph._nodes.native.uses([], [change.node], gradients)):
                raise graph_error(
                    table._operation,
                    f"{name!r} keeps its gradients by row, and rows change keys. Name that variable "
                    f"'{table.name}/...', so that it is kept with the table's rows",
                )
        return []


def _joined(x: sw.Tensor) -> sw.Tensor:
    return x.ravel() if x.replicas is None else replicas.join(x.ravel())


def _together(keys: list[sw.Tensor]) -> sw.Tensor:
    """A lone lookup keeps its very keys, so that they travel to their shards only once."""
    if len(keys) == 1:
        return keys[0]
    are_alike = len({it.replicas for it in keys}) == 1
    return sw.concatenate([it.ravel() if are_alike else _joined(it) for it in keys])


def _as_keys(keys: Any, operation: str) -> np.ndarray:
    """An unsigned key keeps its 64 bits."""
    array = np.asarray(keys)
    if array.dtype.kind not in "iu" and array.size:
        raise graph_error(operation, f"keys are 64-bit integers, not {array.dtype}: use sw.data.key_ids")
    return array.astype(dtypes.int64)


def key_slots(held: Any, keys: Any) -> np.ndarray:
    """The row of each key, or -1 if it has none, for serving. `held` is the value of `NAME/keys`."""
    held, keys = np.asarray(held), _as_keys(keys, "key_slots")
    x = keys.ravel().view("uint64") + np.uint64(0x9E37_79B9_7F4A_7C15)
    for shift, factor in ((30, 0xBF58_476D_1CE4_E5B9), (27, 0x94D0_49BB_1331_11EB)):
        x = (x ^ x >> np.uint64(shift)) * np.uint64(factor)
    homes = (x ^ x >> np.uint64(31)).view("int64") % len(held)
    hits = (held[homes] == keys.reshape(-1, 1)) & (keys.reshape(-1, 1) != NO_KEY)
    return np.where(hits.any(axis=1), homes * WAYS + hits.argmax(axis=1), -1).reshape(keys.shape)
