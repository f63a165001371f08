"""What a step gets by training a table by key: it counts, admits and evicts keys, and resets their rows.

A step can reset only the state that its graph has. So each variable of state counts the rows that were reset
in it, in `STATE/resets`, and a step that would use one which has missed some fails.
"""

from __future__ import annotations

import contextvars
import functools
import operator
from collections.abc import Callable, Iterable, Sequence
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np

import stepwise as sw
from stepwise._graph import conditions, delays, insertion, replicas
from stepwise._graph.graph import Graph, Implied
from stepwise._graph.lock import exclusive
from stepwise._graph.nodes import Scope, encode, setting
from stepwise._graph.origin import graph_error
from stepwise._graph.tables import NO_KEY, WAYS, parts_of
from stepwise._graph.tensor import Tensor, emit_all
from stepwise._graph.variable import Change, Variable
from stepwise._ops.base import spec

if TYPE_CHECKING:
    from stepwise.keyed import KeyedEmbedding


class Lookup(NamedTuple):
    slots: Tensor
    """That of an absent key is `NO_KEY`, which as a slot reads zeroes and writes nothing."""
    keys: Tensor
    conditions: Sequence[Tensor | None] = ()
    """Those of the updates by which a step trains it."""


class Upkeep(Implied):
    """That of one table. It follows the step's other updates, so that none reaches a row's next key."""

    def __init__(self, table: KeyedEmbedding) -> None:
        self.table = table
        self.lookups: list[Lookup] = []
        self._made: dict[tuple[Any, ...], list[Any]] = {}
        self._own: set[int] = set()
        """The nodes of those effects."""

    def state(self) -> list[Variable]:
        """What is kept for each row. That is no weight of its own, nor a table that other ids look up."""
        table, nodes = self.table, self.table.graph._nodes
        parts = parts_of(table.name, table.graph._named_after[table.name])
        alike = [it for it in parts.values() if it.shape[:1] == (table.capacity,) and it is not table._used]
        slots = {nodes.value(it.slots) for it in self.lookups}

        def stands_alone(variable: Variable) -> bool:
            if variable._role is not None:
                return variable._role == "Weight"
            ids = nodes.native.id_sources(variable._index, {})[-1]
            return bool(ids) and slots.isdisjoint(ids)

        others = tuple(f"{it.name}/" for it in alike if stands_alone(it) and not self.has_gradients(it))
        return [it for it in alike if not f"{it.name}/".startswith(others)]

    def has_gradients(self, variable: Variable, changes: Iterable[Change] | None = None) -> bool:
        """Whether the table's gradients are put in a variable. Clipping takes them to any weight."""
        graph = self.table.graph
        gradients = [(node, node + 1) for node in graph._gradient_nodes[self.table.weight]]
        roots = [it.node for it in (variable._changes if changes is None else changes)]
        roots = [it for it in roots if it not in self._own and variable._role != "Weight"]
        return any(graph._nodes.native.uses([], roots, gradients))

    def _changes(self) -> list[tuple[Variable, Change]]:
        variables = [self.table.weight, *self.state()]
        return [(it, change) for it in variables for change in it._changes if change.node not in self._own]

    def spans(self) -> list[range]:
        return [range(change.node, change.node + 1) for _, change in self._changes()]

    def effects(self, used: Sequence[int]) -> list[Any]:
        every, state = self._changes(), self.state()
        changes = [every[position] for position in used]
        key = (*(it.name for it in state), *(it.node for _, it in changes))
        return self._once(key, lambda: self._make(changes, state))

    @exclusive
    def insertion(self) -> tuple[tuple[Tensor, Tensor], list[Any]]:
        """The inputs, keys and rows, and the effects of a step that inserts them."""
        table, state = self.table, self.state()
        keys = table.graph.input(table.name + insertion.INSERTED_KEYS, (None,), "int64")
        rows = table.graph.input(
            f"{table.name}/inserted rows", (None, table.width), table.weight.computed_dtype
        )
        key = (None, *(it.name for it in state))
        return (keys, rows), self._once(key, lambda: insertion.effects(self, state, keys, rows))

    def _once(self, key: tuple[Any, ...], make: Callable[[], list[Any]]) -> list[Any]:
        """Makes effects of its own, outside every block."""
        if key not in self._made:
            nodes = self.table.graph._nodes
            first = len(nodes.native)
            try:
                with nodes.scoped(**Scope()._asdict()):
                    self._made[key] = contextvars.Context().run(make)
            finally:
                self._own.update(range(first, len(nodes.native)))
        return self._made[key]

    def _make(self, changes: list[tuple[Variable, Change]], state: list[Variable]) -> list[Any]:
        table, made = self.table, [change for _, change in changes]
        effects, gained = self._admit(keys, made, state) if (keys := self._trained_keys(made)) else ([], None)
        before = sw.identity(table._taken)
        for variable in state:
            own = [change for it, change in changes if it is variable]
            if own or gained is not None:
                effects += self.count_resets(variable, own, before, 0 if gained is None else gained)
        return effects

    def _trained_keys(self, changes: list[Change]) -> list[Lookup]:
        """The lookups that these changes depend on. Each has no key in a step where none applies."""
        native = self.table.graph._nodes.native
        spans = [(it.slots._node, it.slots._node + 1) for it in self.lookups]
        uses = {
            condition: native.uses([], [it.node for it in changes if it.condition is condition], spans)
            for condition in dict.fromkeys(it.condition for it in changes)
        }
        found = []
        for position, lookup in enumerate(self.lookups):
            if own := [condition for condition, used in uses.items() if used[position]]:
                holds = _any_of(own, lookup.keys.replicas)
                slots, keys = (x if holds is None else sw.where(holds, x, NO_KEY) for x in lookup[:2])
                found.append(Lookup(slots, keys, own))
        return found

    def _admit(
        self, lookups: list[Lookup], changes: list[Change], state: list[Variable]
    ) -> tuple[list[Any], Tensor]:
        """The updates, and how many rows they take: in all, and of those that had a key before."""
        table, keys = self.table, _together([it.keys for it in lookups])
        now = table._step.astype("int32")
        # A sparse update's ids are at the shards already. A dense one may have changed rows that had no key.
        sparse = [it.ids for it in changes if it.ids is not None]
        is_dense = len(sparse) < len(changes)
        trained = [_joined(it.slots) for it in lookups] if is_dense else list(dict.fromkeys(sparse))
        ones = (keys == keys).astype("int32")
        absent, times, homes = emit_all(encode({"AbsentKeys": table.keys._index}), [keys, ones])
        none, held = table.graph.constant(np.zeros((0, 0), "int32")), table.keys[homes]
        used = none if table.evict_idle is None else self._stamps(absent, homes, held, trained, now)
        sightings = none if table.admit_after == 1 else table._sightings[homes]
        rule = spec(
            "admit_keys",
            buckets=len(table.keys),
            admit_after=table.admit_after,
            evict_idle=table.evict_idle or 0,
            halve_every=table.halve_every,
        )
        changed, keys, sightings, taken, reused, evicted, refused = emit_all(
            rule, [absent, times, homes, held, used, sightings, table._step]
        )
        counts = [sw.size(it, 0) for it in (taken, evicted, refused, reused)]
        gained = sw.stack([counts[0], counts[-1]])
        with setting(conditions.current, _any_of([each for it in lookups for each in it.conditions], None)):
            tick = table._step.add(1)
        return [
            tick,
            table.keys.scatter_assign(changed, keys),
            *([] if table.admit_after == 1 else [table._sightings.scatter_assign(homes, sightings)]),
            *(table._used.scatter_assign(ids, sw.where(ids < 0, now, now)) for ids in (*trained, taken)),
            *(it.add(count) for it, count in zip(table._counts, counts[:-1], strict=True)),
            table._taken.add(gained),
            *(it.scatter_assign(taken, table._fresh_rows(it, counts[0])) for it in (table.weight, *state)),
        ], gained

    def _stamps(
        self, absent: Tensor, homes: Tensor, held: Tensor, trained: list[Tensor], now: Tensor
    ) -> Tensor:
        """When each row of these buckets was last trained, if a key may have to leave it, and else now."""
        table, count = self.table, sw.size(homes, 0)
        # The keys come in order of bucket.
        _, buckets = sw.unique(sw.hash(absent) % len(table.keys), return_inverse=True)
        wanting = sw.segment_sum(sw.ones_like(buckets), buckets, count)
        crowded = sw.flatnonzero(wanting > (held == NO_KEY).astype(wanting.dtype).sum(axis=1))
        rivals = homes[crowded][:, None] * WAYS + np.arange(WAYS)
        is_trained = _is_among(rivals, [self._idle(ids, now) for ids in trained])
        return now - sw.segment_sum(sw.where(is_trained, 0, now - table._used[rivals]), crowded, count)

    def _idle(self, slots: Tensor, now: Tensor) -> Tensor:
        """Those of these slots whose keys could be evicted. Stamps wrap around, as in the kernel."""
        idle = now - self.table._used[slots]
        return slots.ravel()[sw.flatnonzero((idle < 0) | (idle > self.table.evict_idle))]

    def count_resets(
        self, variable: Variable, changes: list[Change], before: Tensor, gained: Any
    ) -> list[Any]:
        """Keeps `STATE/resets`, and checks it if the step makes these `changes` to the state."""
        graph = variable.graph
        with graph.place(near=self.table._taken):
            record = graph.variable(f"{variable.name}/resets", 2, "int64", -1, 1, False, variable.copies)
            counted = sw.identity(record._used_as("State"))
            counted = sw.where((counted < 0) | delays.is_empty_stage(variable), before, counted)
        graph._warm_starts.counts_for[record.name] = variable.name
        effects: list[Any] = [record.assign(counted + gained)]
        if changes:
            # Only a dense update reaches a row that has never had a key.
            is_right = (counted == before) | np.array([all(it.ids is not None for it in changes), False])
            message = (
                f"another step has given rows of {self.table.name!r:.100} to new keys, and its graph lacked "
                f"{variable.name!r:.100}, which still has the old keys' values. Drop that and "
                f"{record.name!r:.100}, and make all of the table's optimizers in every graph that trains "
                "it. After a warm start, also name that state in new=, or it comes from the source again"
            )
            effects.append(sw.check(is_right, message))
        return effects


class Strays(Implied):
    """Refuses a step that keeps a table's gradients by row in a variable that is not named after it.

    Such a step would admit no key, and a row's next key would get what was kept for its last.
    """

    def __init__(self, graph: Graph) -> None:
        self._graph = graph

    def _changes(self) -> list[tuple[Variable, Change]]:
        graph, variables = self._graph, self._graph.variables
        capacities = {(it.table.capacity,) for it in graph._upkeeps.values()}
        alike = [it for it in variables.values() if it.shape[:1] in capacities]
        followers = {
            part.name
            for it in alike
            for part in graph._named_after[it.name].values()
            if part.shape[:1] == it.shape[:1]
        }
        # Clipping takes one table's gradient into the updates of all.
        others = (
            it for it in alike if it.name not in graph._state_writers and it not in graph._gradient_nodes
        )
        return [(it, change) for it in others if it.name not in followers for change in it._changes]

    def spans(self) -> list[range]:
        return [range(change.node, change.node + 1) for _, change in self._changes()]

    def effects(self, used: Sequence[int]) -> list[Any]:
        every = self._changes()
        for variable, change in (every[position] for position in used):
            for upkeep in self._graph._upkeeps.values():
                if len(variable) == upkeep.table.capacity and upkeep.has_gradients(variable, [change]):
                    raise graph_error(
                        upkeep.table._operation,
                        f"{variable.name!r} keeps its gradients by row, and rows change keys. Name that "
                        f"variable '{upkeep.table.name}/...', so that it is kept with the table's rows",
                    )
        return []


def _any_of(each: list[Tensor | None], count: int | None) -> Tensor | None:
    """Whether one of these conditions holds, in each of `count` replicas. None stands for always."""
    given = [it for it in dict.fromkeys(each) if it is not None]
    if any(it is None for it in each):
        return None
    return functools.reduce(
        operator.or_, (it if it.replicas in (None, count) else _joined(it).any() for it in given)
    )


def _is_among(x: Tensor, vectors: list[Tensor]) -> Tensor:
    others = sw.concatenate(vectors)
    distinct, places = sw.unique(sw.concatenate([x.ravel(), others]), return_inverse=True)
    theirs = places[x.size + sw.arange(others.size)]
    counts = sw.segment_sum(sw.ones_like(theirs), theirs, sw.size(distinct, 0))
    return counts[places[sw.arange(x.size)]].reshape(sw.shape(x)) > 0


def _joined(x: Tensor) -> Tensor:
    return x.ravel() if x.replicas is None else replicas.join(x.ravel())


def _together(keys: list[Tensor]) -> Tensor:
    """A lone lookup keeps its very keys, so that they travel to their shards only once."""
    if len(keys) == 1:
        return keys[0]
    are_alike = len({it.replicas for it in keys}) == 1
    return sw.concatenate([it.ravel() if are_alike else _joined(it) for it in keys])
