"""Which tables a graph looks up by hashed ids, and a record in the workspace of how those were hashed.

A table means nothing under another hash, and its shape need not show the change. So each table that hashed
ids feed has a variable `NAME/hashed`, which no step uses, and which each compile compares. If that
lists several hashes, then each feature has a record of the same form too, `NAME/hashed/DIGEST`, of its own.
Hashes that ids go through before the one that gives their rows are in `NAME/hashed/earlier`.
"""

from __future__ import annotations

import contextvars
import hashlib
from collections import defaultdict
from collections.abc import Iterable
from typing import TYPE_CHECKING, NamedTuple

import numpy as np

from stepwise._graph.lock import exclusive
from stepwise._graph.offsets import Offsets, refuse_other_offsets
from stepwise._graph.origin import graph_error
from stepwise._graph.tables import is_by_key
from stepwise.errors import Denied, GraphError

if TYPE_CHECKING:
    from stepwise._graph.graph import Graph
    from stepwise._graph.variable import Variable
    from stepwise._session.base import Session
    from stepwise._session.built import BuiltStep
    from stepwise._session.records import VariableInfo
    from stepwise._session.snapshot import Snapshot

RECORD = "/hashed"
_EARLIER = f"{RECORD}/earlier"
_MOST_HASHES = 16
"""A record has a row of three numbers for each way of hashing. Those beyond so many are not compared."""
_UNUSED, _COLUMN, _OPERATION, _REMAINDER, _FIXED = range(5)


class Hash(NamedTuple):
    """As in `sw.data.hashed`, or else `sw.hash(x) % buckets`, or just `reserve + x % (buckets - reserve)`."""

    buckets: int
    reserve: int
    is_column: bool
    is_bare: bool = False

    def __str__(self) -> str:
        column = f"sw.data.hashed({self.buckets}, reserve={self.reserve})"
        remainder = f"{'x' if self.is_bare else 'sw.hash(x)'} % {self.buckets - self.reserve}"
        return column if self.is_column else f"{self.reserve} + {remainder}" if self.reserve else remainder

    def is_fixed(self, rows: int) -> bool:
        """Whether it is a remainder for only some rows, as of an hour. It stays as it is when they grow."""
        return self.is_bare and self.buckets != rows

    def entry(self, rows: int) -> list[int]:
        if self.is_fixed(rows):
            return [_FIXED, self.buckets, 0]
        kind = _COLUMN if self.is_column else _REMAINDER if self.is_bare else _OPERATION
        return [kind, rows - self.buckets, self.reserve]


class _Record(NamedTuple):
    """The hashes that a graph has for a table, or for one of its features."""

    table: Variable
    hashes: list[Hash]
    feature: str | None = None
    is_absolute: bool = False
    is_fed: bool = False
    """Whether its ids may have been hashed outside the graph, so that a remainder may be only a guard."""

    @property
    def rows(self) -> int:
        """What its counts are relative to. Absolute ones stay as they are when the table grows."""
        return 0 if self.is_absolute else len(self.table)


def hashes_of(table: Variable) -> tuple[bool, set[Hash]]:
    """Whether a table's ids are hashed, and in which ways, as far as the graph shows."""
    is_hashed, features = _features(table, by_source=False) if table.ndim else (False, set())
    return is_hashed, {it for _, it in features}


class _Sources(NamedTuple):
    has_hash: bool
    """Whether there is a `sw.hash`."""
    hashes: set[tuple[str, Hash, int]]
    """Each on the way to the table, with what it is of and its offset."""
    ranges: set[tuple[str, int, tuple[int, int] | None, int, int]]
    """The same by column: what it is of, that one's width, the columns, the count and the offset."""


@exclusive
def _sources(
    table: Variable, by_source: bool, through_hashes: bool, indirectly: bool | None = None
) -> _Sources:
    """Unless it is told, it looks `indirectly` only if no other hash gives the rows."""
    graph, nodes = table.graph, table.graph._nodes
    names, columns = {nodes.value(it): name for name, it in graph.inputs.items()}, {}
    for data in graph._datasets:
        for name, read in (data._batch or {}).items():
            column, value = data.columns[name], nodes.value(read[0] if isinstance(read, tuple) else read)
            names[value] = (column.source or name) if by_source else name
            if column.buckets is not None:
                columns[value] = Hash(column.buckets, column.reserve, True)

    def follow(indirectly: bool) -> _Sources:
        found = nodes.native.id_sources(table._index, names, through_hashes, indirectly)
        has_hash, moduli, ranges, named, _ = found
        if is_by_key(table.name, graph.variables):
            return _Sources(has_hash, set(), set())
        own = {(names[value], columns[value], offset) for value, offset in named if value in columns}
        others = {(of, Hash(n, 0, False, is_bare), offset) for n, of, is_bare, offset in moduli if n > 0}
        whole = {(of, 1, None, it.buckets, offset) for of, it, offset in own}
        return _Sources(has_hash, own | others, ranges | whole)

    # What comes indirectly is an earlier hash beside any that gives rows: older records have only those.
    found = follow(bool(indirectly))
    return found if indirectly is not None or _gives_rows(table, found) else follow(True)


def _gives_rows(table: Variable, found: _Sources) -> bool:
    return any(not it.is_bare and it.buckets <= len(table) for _, it, _ in found.hashes)


def is_directly_hashed(table: Variable) -> bool:
    """Whether a hashed column or `sw.hash(x) % n` gives its rows, with no mask, floats or `one_hot`."""
    return _gives_rows(table, _sources(table, False, False, False))


def _features(table: Variable, by_source: bool) -> tuple[bool, set[tuple[str, Hash]]]:
    """As `hashes_of`, with what each hash is of. A column goes by its name in the files, or in the batch."""
    (has_hash, sources, _), rows = _sources(table, by_source, through_hashes=False), len(table)
    found = {(of, it) for of, it, _ in sources if not it.is_bare}
    is_hashed = has_hash or bool(found)
    remainders = [(of, it.buckets, offset) for of, it, offset in sources if it.is_bare and it.buckets <= rows]
    # A bare remainder of a feature is its hash, unless the table has a proper one that gives its rows.
    if remainders and all(it.buckets > rows for _, it in found):
        # If every one fills the rows after a few, as `1 + x % n` does after padding, those are reserved.
        reserves = all(0 <= offset < n == rows - offset for _, n, offset in remainders)
        found = {
            (of, Hash(n + offset * reserves, offset * reserves, False, True)) for of, n, offset in remainders
        }
    return is_hashed or any(it.buckets == rows for _, it in found), found


def _earlier_hashes(table: Variable) -> list[Hash]:
    """Those that the table's own record lacks. One that fills the table grows with it, and has no count."""

    def found(through_hashes: bool, indirectly: bool) -> set[Hash]:
        return {it for _, it, _ in _sources(table, False, through_hashes, indirectly or None).hashes}

    if not (every := found(True, True)):
        return []
    own, near = found(False, False), found(False, True)
    earlier = (it for it in every if it not in own or it.buckets > len(table))
    filling = {it: it._replace(buckets=0) for it in near if it.buckets == len(table)}
    return sorted(filling.get(it, it) for it in earlier)[:_MOST_HASHES]


def _encode(hashes: list[Hash], rows: int) -> np.ndarray:
    """It counts the rows that no id is hashed to, which stay none when the table's rows are repeated."""
    record = [it.entry(rows) for it in hashes]
    return np.array(record + [[_UNUSED, 0, 0]] * (_MOST_HASHES - len(record)), np.int64)


def hashes_in(record: np.ndarray, rows: int) -> list[Hash]:
    """Given the value of `NAME/hashed`, and the table's rows."""
    used = (it for it in record.tolist() if it[0] != _UNUSED)
    return [
        Hash(count if kind == _FIXED else rows - count, reserve, kind == _COLUMN, kind >= _REMAINDER)
        for kind, count, reserve in used
    ]


def note_found(session: Session, declared: Iterable[Variable]) -> None:
    """Call it before a compile. Any of its weights may be looked up later, and is older if it exists now."""
    found = session._notes.found
    if new := [
        it.name for it in declared if it.ndim and it._role in (None, "Weight") and it.name not in found
    ]:
        held = {it.name for it in session._catalog()}
        for name in new:
            found.setdefault(name, name in held)


def refuse_other_hashes(session: Session, step: BuiltStep, _: object) -> None:
    """Refuses a step that hashes ids to a table otherwise than its rows were trained with."""
    graph = step.graph
    operations = {name.partition(" ")[0] for name, _ in step.native.operations()}
    may_mask = "and" in operations and operations & {"gather", "one_hot"}
    if graph is None or not (may_mask or operations & {"read_batch", "mod"}):
        return
    tables, earlier, offsets = {}, {}, {}
    is_fed, updated = "read_batch" not in operations, set(step.native.updated_variables())
    for table in (graph.variables[name] for name in sorted(set(step.native.read_variables()))):
        is_of_model = table._role in (None, "Weight") and table.name not in graph._tallies
        if not table.ndim or not is_of_model:
            continue
        hashes, before = _fitting(table, hashes_of(table)[1]), _earlier_hashes(table)
        if hashes or before:
            tables[table.name + RECORD] = _Record(table, hashes, is_fed=is_fed and not before)
        if before:
            earlier[table.name + _EARLIER] = _Record(table, before, is_absolute=True)
        if hashes and (own := _offsets(table, is_fed and table.name not in updated)).ranges:
            offsets[table.name + RECORD] = own
    if not tables:
        return
    held = {info.name for info in session.variables()}
    # The features' records go with their table's, which the program has dropped.
    absent = tables.keys() - held
    for name in sorted(it for it in held if it.rpartition("/")[0] in absent):
        session.drop(name)
        held.remove(name)
    _record_unreserved(session, graph, {name: tables[name] for name in sorted(absent)}, held)
    features = dict(earlier)
    for name, recorded in _compare(session, graph, tables, held).items():
        if len(recorded) > 1:
            features |= _feature_records(tables[name].table)
    try:
        for name in sorted(absent - held):
            _require_word(session, tables[name], name)
        if features:
            _compare(session, graph, features, held)
        for name in sorted(earlier.keys() - held):
            _require_word(session, earlier[name], name)
        if offsets:
            refuse_other_offsets(session, offsets, lambda name: _require_word(session, tables[name]))
    except GraphError:
        # A step that is refused must leave no new record, since its hashes may be wrong.
        for info in session.variables():
            if info.name not in held and (info.name in features or _is_fresh(info, tables)):
                session._drop(info.name)
        raise


def _is_fresh(info: VariableInfo, tables: dict[str, _Record]) -> bool:
    return info.name in tables and not info.provenance


def _require_word(session: Session, wanted: _Record, name: str | None = None) -> None:
    """Refuses the first record of a table that is older, unless the record of that `name` came with it."""
    table, notes = wanted.table, session._notes
    if table.graph.hashes_unchanged or not notes.drops.isdisjoint([table.name, table.name + RECORD]):
        return
    began = {info.name: info.provenance for info in session.variables()}
    source, fit = began.get(table.name), table.graph._warm_starts.fit_of(table.name)
    is_copy = source and source.workspace and "Moved" not in (fit or ())
    is_older = is_copy or (notes.found.get(table.name) and _may_have_had_other_ids(session, wanted))
    if wanted.hashes and is_older and not began.get(name or ""):
        raise graph_error(
            f"variable {table.name!r}",
            f"nothing records how ids were {'hashed' if name else 'offset'} to its rows, and this step has "
            f"{' and '.join(str(it._replace(buckets=it.buckets or len(table))) for it in wanted.hashes)}. "
            "Under another hash nearly every id would get another's row. If every count and offset is what "
            "its rows are for, set `graph.hashes_unchanged = True` before the compile, which records them",
        )


def _may_have_had_other_ids(session: Session, wanted: _Record) -> bool:
    """A remainder by all its rows leaves plain ids as they are. Only an earlier release could have used
    another with no record."""
    table = wanted.table
    if not session._history_after(0):
        return False
    if any(it != Hash(len(table), 0, False, True) for it in wanted.hashes) or wanted.is_absolute:
        return True
    return any(it.name == table.name and it._is_of_earlier_release for it in session.variables())


def _record_unreserved(session: Session, graph: Graph, absent: dict[str, _Record], held: set[str]) -> None:
    """Makes the records of tables that would reserve ids, if release 0.2 last ran here. It reserved none."""
    drops = session._notes.drops
    before = {
        name: it._replace(hashes=sorted({each._replace(reserve=0) for each in it.hashes}))
        for name, it in absent.items()
        if any(each.reserve and each.is_column for each in it.hashes)
        and drops.isdisjoint([name, it.table.name])
    }
    if before and any(data.position.name in held and data._is_old(session) for data in graph._datasets):
        held.update(_compare(session, graph, before, held))


def _fitting(table: Variable, hashes: set[Hash]) -> list[Hash]:
    return sorted(it for it in hashes if it.buckets <= len(table))[:_MOST_HASHES]


def _feature_records(table: Variable) -> dict[str, _Record]:
    """A column with a `source` has a record under each of its names, so that either may change."""
    by_feature = defaultdict(set)
    for feature, it in _features(table, False)[1] | _features(table, True)[1]:
        by_feature[feature].add(it)
    records = {}
    for feature, hashes in sorted(by_feature.items()):
        digest = hashlib.sha256(feature.encode()).hexdigest()[:12]
        if fitting := _fitting(table, hashes):
            records[f"{table.name}{RECORD}/{digest}"] = _Record(table, fitting, feature)
    return records


def _offsets(table: Variable, is_scored: bool) -> Offsets:
    """Of each feature that has only some of the rows. The table's record has those that are reserved."""
    found = _sources(table, False, False).ranges | _sources(table, True, False).ranges
    reserved = {
        (it.buckets - it.reserve, it.reserve) for it in hashes_of(table)[1] if it.is_bare and it.reserve
    }
    partial = (it for it in found if 0 < it[-2] < len(table) and abs(it[-1]) < len(table))
    return Offsets(table, (it for it in partial if it[-2:] not in reserved), is_scored)


def _compare(
    session: Session, graph: Graph, wanted: dict[str, _Record], held: set[str]
) -> dict[str, list[Hash]]:
    """Makes the records that are not `held`, and gives what all say. None may lack a wanted hash."""
    for name in wanted:
        if name not in graph.variables:
            contextvars.Context().run(_declare, graph, name, wanted[name])
    _create_records(session, graph, {name: it for name, it in wanted.items() if name not in held})

    def read(snapshot: Snapshot) -> dict[str, list[Hash]]:
        return {
            info.name: hashes_in(snapshot.read(info, range(_MOST_HASHES)), wanted[info.name].rows)
            for info in snapshot.variables
            if info.name in wanted
        }

    recorded = session._with_snapshot(read)
    for name, before in recorded.items():
        table, hashes, feature, _, is_fed = wanted[name]
        guards = [Hash(it.buckets, 0, False, True) for it in before if it.is_column and is_fed]
        # A full record says nothing of those that come after its last.
        compared = [it for it in hashes if len(before) < _MOST_HASHES or it <= max(before)]
        if not set(compared).issubset(before + guards):
            counted = (it._replace(buckets=it.buckets or len(table)) for it in before)
            listed = " and ".join(map(str, counted)) or "other ids"
            which = f" of {feature!r:.80}" if feature else ""
            raise graph_error(
                f"variable {table.name!r}",
                f"its rows are for {listed}{which}, so under another hash nearly "
                f"every id would get another's row. Keep that hash. If you start the table afresh, or have "
                f"only added a feature to it, call session.drop({table.name + RECORD!r}) and compile again",
            )
    return recorded


def _create_records(session: Session, graph: Graph, wanted: dict[str, _Record]) -> None:
    """Each follows its table's warm start, unless the program has dropped it or the source cannot give it."""

    def follow(names: list[str]) -> bool:
        try:
            session.compile([graph.variables[name] for name in names])
        except (GraphError, Denied):
            return False
        return True

    fresh = [name for name, it in wanted.items() if {name, it.table.name + RECORD} & session._notes.drops]
    kept = [name for name in wanted if name not in fresh]
    if kept and not follow(kept):
        fresh += [name for name in kept if not follow([name])]
    if fresh:
        cold = type(graph)()
        for name in fresh:
            contextvars.Context().run(_declare, cold, name, wanted[name])
        session.compile(list(cold.variables.values()))


def _declare(graph: Graph, name: str, wanted: _Record) -> None:
    table, record = wanted.table, _encode(wanted.hashes, wanted.rows)
    with graph.place():
        graph.variable(name, record.shape, "int64", record, trainable=False, copies=table.copies)._used_as(
            "State"
        )
    graph._warm_starts.attached[name] = False
    graph._side_effects.add(name)
