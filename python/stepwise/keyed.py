"""Embedding tables by key: a row of its own for each raw 64-bit id, with admission and eviction.

A table is ordinary variables, so it commits, saves and rolls back as any other does.
"""

from __future__ import annotations

import dataclasses
import hashlib
import json
import math
from typing import Any, NamedTuple

import numpy as np

import stepwise as sw
from stepwise._graph import conditions, dtypes
from stepwise._graph.arguments import as_int
from stepwise._graph.lock import exclusive
from stepwise._graph.nodes import encode, watchers
from stepwise._graph.origin import graph_error
from stepwise._graph.tables import NO_KEY, WAYS, homes_of
from stepwise._graph.tensor import emit_all
from stepwise._graph.upkeep import Lookup, Strays, Upkeep
from stepwise.init import REPEAT, Columns, Import, Initializer, Warm

__all__ = ["KeyCounts", "Keyed", "KeyedEmbedding", "key_slots"]

_SIGHTING_WORDS = 16
_MOST_SIGHTINGS = 4095
_MOST_RESERVED_ROWS = 2**26
"""A table with a larger capacity has room only for the rows that have been written."""
_INSERTED_BYTES = 16 << 20
"""The most rows that one step of an insertion takes."""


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


class KeyedEmbedding:
    """A row for each key that has been admitted. Any other key gives zeroes, and gets no gradient.

    Only a step that trains the table counts, admits and evicts. A key is found from the next step on.

    Args:
        graph: Where its variables go. The values are `name`, and the rest are `name/...`.
        name: The table's name.
        capacity: Its rows, rounded up to a multiple of 8. Keep it under half full, or some keys find no room.
            Above 2**26, only the rows that have been written take any memory.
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

    @exclusive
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
        if self.capacity > _MOST_RESERVED_ROWS:
            graph._nodes.native.make_elastic(self.weight._index)
            graph._elastic_rows[name] = (self.capacity, self._buckets)
        self.keys = self._part("keys", (self._buckets, WAYS), "int64", NO_KEY)
        """The key of each row, a bucket to a line."""
        self._used = self._part("used", (self.capacity,), "int32")
        self._sightings = self._part("sightings", (self._buckets, _SIGHTING_WORDS), "int32")
        self._step, *self._counts = (self._part(it, (), "int64") for it in ("step", *KeyCounts._fields))
        self._taken = self._part("taken", (2,), "int64")
        """How many rows have been reset for new keys: in all, and of those that had a key before."""
        # Not the table, which a step that only looks keys up makes without any of these.
        graph._warm_starts.counts_for[self._taken.name] = self._step.name
        for record in (self._used, self._sightings, self._step, self._taken, *self._counts):
            record._used_as("State")
        graph._warm_starts.attached[self.keys.name] = True
        graph._gradient_nodes[self.weight] = []
        self._began_frozen = self._has_trained_rows = False
        """Of the module that it is for. Either way it needs keys before any lookup."""
        self._upkeep = Upkeep(self)
        graph._implied += [self._upkeep] if graph._upkeeps else [Strays(graph), self._upkeep]
        graph._upkeeps[name] = self._upkeep

    def __repr__(self) -> str:
        return f"KeyedEmbedding({self.name!r}, capacity={self.capacity}, width={self.width})"

    @property
    def variables(self) -> list[sw.Variable]:
        """Those that can be trained."""
        return [self.weight] if self.weight._is_to_train() else []

    @property
    def ndim(self) -> int:
        """As for a variable, so that `sw.nn.embedding_bag` takes the table."""
        return 2

    @property
    def dtype(self) -> np.dtype:
        """The type of its values."""
        return self.weight.dtype

    @exclusive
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
        self._upkeep.lookups.append(Lookup(slots, keys))
        return self.weight._lookup(slots)

    __getitem__ = __call__

    def top_k(self, queries: Any, k: int) -> tuple[sw.Tensor, sw.Tensor]:
        """The `k` greatest inner products of each query with the keys' rows, and those keys, the best first.

        If the table has fewer keys, the rest have the score -inf, and a key that always gives zeroes.
        """
        k = as_int(k, self._operation, "k", range(self.capacity + 1))
        scores, slots = self.weight._best_rows(queries, k, self.keys, self.padding)
        is_found, slots = slots >= 0, sw.maximum(slots, 0)
        keys = sw.take_along_axis(self.keys[slots // WAYS], slots[..., None] % WAYS, -1)[..., 0]
        return sw.where(is_found, scores, -np.inf), sw.where(is_found, keys, NO_KEY)

    def insert(self, session: sw.Session, keys: Any, rows: Any, *, key: str | None = None) -> None:
        """Gives each key its row, as when a table starts from trained vectors. Of duplicates the last wins.

        A new key is admitted at once, with fresh optimizer state, and evicts none. It takes a step for each
        16 MiB of `rows`, which may be a `numpy.memmap`. If a key has no room, its step raises `StepFailed`
        and changes nothing. After any error, the whole call can be repeated.

        A named run makes each insertion once, so a program that is run again keeps what it has trained since.
        If a later session of the run has other rows for the same keys, that raises `KeyConflict`, unless the
        call has a new `key`.
        """
        keys, rows = _as_keys(keys, self._operation), np.asarray(dtypes.from_dlpack(rows))
        if keys.ndim != 1 or rows.shape != (len(keys), self.width):
            problem = (
                f"a vector of keys and a row of {self.width} for each, not {keys.shape} and {rows.shape}"
            )
            raise graph_error(self._operation, f"insert takes {problem}")
        distinct, from_the_end = np.unique(keys[::-1], return_index=True)
        places = len(keys) - 1 - from_the_end
        is_blank = np.isin(distinct, [NO_KEY, NO_KEY if self.padding is None else self.padding])
        if rows[places[is_blank]].any():
            raise graph_error(
                self._operation, f"key {distinct[is_blank][0]} is padding, so its row must be 0"
            )
        places = np.sort(places[~is_blank])
        inputs, effects = self._upkeep.insertion()
        step, count = session.compile(updates=effects), max(1, _INSERTED_BYTES // (8 * (self.width + 1)))
        what = self._insertion_name(session, distinct) if key is None and session._is_named else None
        key = key if what is None else f"insert-{what}-{session._insertions[what]}"
        for first in range(0, len(places), count):
            some = places[first : first + count]
            some = some[np.argsort(keys[some])]
            step.run(dict(zip(inputs, (keys[some], rows[some]), strict=True)), key=key and f"{key}/{first}")
        if what is not None:
            session._insertions[what] += 1

    def _insertion_name(self, session: sw.Session, keys: np.ndarray) -> str:
        """A table that has been dropped and made again is another."""
        [info] = (it for it in session.variables() if it.name == self.name)
        return hashlib.sha256(f"{self.name} {info._id} ".encode() + keys.tobytes()).hexdigest()[:24]

    def counts(self, session: sw.Session) -> KeyCounts:
        """How many keys it has admitted, evicted and turned away."""
        return KeyCounts(*map(int, session.compile(self._counts).run().value))

    def _first_values(self, init: Any) -> tuple[Any, Any]:
        """What the variable is declared with, and what a row starts as when it is taken."""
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

    def _part(self, name: str, shape: tuple[int, ...], dtype: str, init: float = 0) -> sw.Variable:
        shards = min(self.weight.shards, shape[0]) if math.prod(shape) >= WAYS else 1
        with self.graph.place(near=self.weight):
            return self.graph.variable(
                f"{self.name}/{name}", shape, dtype, init, shards, False, self.weight.copies
            )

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
        seed = json.loads(init.encode(variable.name, variable.shape))[init.distribution]["seed"]
        parameters = [
            self._measured(name, value).astype(variable.computed_dtype) if init.is_measured else value
            for name, value in init.parameters(variable.shape).items()
        ]
        shape = (count, *variable.shape[1:])
        return draw(shape, *parameters, seed=seed, counter=self._step, dtype=variable.computed_dtype)

    def _measured(self, name: str, value: float) -> sw.Variable:
        """Such a number differs in each process. As a constant, it would make a resumed step other work."""
        if (full := f"{self.name}/fresh_{name}") not in self.graph.variables:
            self._part(f"fresh_{name}", (), "float64", value)._used_as("State")
            self.graph._warm_starts.unsteady.add(full)
        return self.graph.variables[full]


def _as_keys(keys: Any, operation: str) -> np.ndarray:
    """An unsigned key keeps its 64 bits."""
    array = np.asarray(keys)
    if array.dtype.kind not in "iu" and array.size:
        raise graph_error(operation, f"keys are 64-bit integers, not {array.dtype}: use sw.data.key_ids")
    return array.astype(dtypes.int64)


def key_slots(held: Any, keys: Any, padding: int | None = None) -> np.ndarray:
    """The row of each key, or -1 if it has none, for serving. `held` is the value of `NAME/keys`.

    `padding` is the table's. That key may still have a row from before it became the padding.
    """
    held = held if isinstance(held, sw.serving.ListedRows) else np.asarray(held)
    keys = _as_keys(keys, "key_slots")
    keys = keys if padding is None else np.where(keys == _as_keys(padding, "key_slots"), NO_KEY, keys)
    homes = homes_of(keys, len(held))
    hits = (held[homes] == keys.reshape(-1, 1)) & (keys.reshape(-1, 1) != NO_KEY)
    return np.where(hits.any(axis=1), homes * WAYS + hits.argmax(axis=1), -1).reshape(keys.shape)
