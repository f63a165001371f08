"""Which tables a graph looks up by hashed ids, and a record in the workspace of how those were hashed.

A table means nothing under another hash, and its shape need not show the change. So each table that hashed
ids feed has a variable `NAME/hashed`, which no step uses, and which each compile compares.
"""

from __future__ import annotations

import contextvars
from typing import TYPE_CHECKING, NamedTuple

import numpy as np

from stepwise._graph.origin import graph_error
from stepwise.errors import Denied, GraphError

if TYPE_CHECKING:
    from stepwise._graph.graph import Graph
    from stepwise._graph.variable import Variable
    from stepwise._session.base import Session
    from stepwise._session.built import BuiltStep
    from stepwise._session.snapshot import Snapshot

RECORD = "/hashed"
_MOST_HASHES = 16
"""A record has a row of three numbers for each way of hashing. Those beyond so many are not compared."""
_UNUSED, _COLUMN, _OPERATION = range(3)


class Hash(NamedTuple):
    """As in `sw.data.hashed`, or else `sw.hash(x) % buckets`."""

    buckets: int
    reserve: int
    is_column: bool

    def __str__(self) -> str:
        column = f"sw.data.hashed({self.buckets}, reserve={self.reserve})"
        return column if self.is_column else f"sw.hash(x) % {self.buckets}"


def hashes_of(table: Variable) -> tuple[bool, set[Hash]]:
    """Whether a table's ids are hashed, and in which ways, as far as the graph shows."""
    nodes = table.graph._nodes
    has_hash, moduli, values = nodes.native.id_sources(table._index)
    if f"{table.name}/keys" in table.graph.variables:
        return has_hash, set()
    columns = {
        Hash(column.buckets, column.reserve, True)
        for data in table.graph._datasets
        for name, read in (data._batch or {}).items()
        if (column := data.columns[name]).buckets is not None
        and nodes.value(read[0] if isinstance(read, tuple) else read) in values
    }
    return has_hash or bool(columns), columns | {Hash(it, 0, False) for it in moduli if it > 0}


def _encode(hashes: list[Hash], rows: int) -> np.ndarray:
    """It counts the rows that no id is hashed to, which stay none when the table's rows are repeated."""
    record = [[_COLUMN if it.is_column else _OPERATION, rows - it.buckets, it.reserve] for it in hashes]
    return np.array(record + [[_UNUSED, 0, 0]] * (_MOST_HASHES - len(record)), np.int64)


def hashes_in(record: np.ndarray, rows: int) -> list[Hash]:
    """Given the value of `NAME/hashed`, and the table's rows."""
    used = (it for it in record.tolist() if it[0] != _UNUSED)
    return [Hash(rows - spare, reserve, kind == _COLUMN) for kind, spare, reserve in used]


def refuse_other_hashes(session: Session, step: BuiltStep, _: object) -> None:
    """Refuses a step that hashes ids to a table otherwise than its rows were trained with."""
    graph = step.graph
    if graph is None or not any(name in ("read_batch", "hash") for name, _ in step.native.operations()):
        return
    wanted = contextvars.Context().run(_declare_records, graph, set(step.native.read_variables()))
    if not wanted:
        return

    def read(snapshot: Snapshot) -> dict[str, np.ndarray]:
        infos = (info for info in snapshot.variables if info.name in wanted)
        return {info.name: snapshot.read(info, range(_MOST_HASHES)) for info in infos}

    if missing := sorted(wanted.keys() - {info.name for info in session.variables()}):
        _create_records(session, graph, {name: wanted[name] for name in missing})
    for name, record in session._with_snapshot(read).items():
        table = graph.variables[name.removesuffix(RECORD)]
        if not set(wanted[name]).issubset(before := hashes_in(record, len(table))):
            raise graph_error(
                f"variable {table.name!r}",
                f"its rows are for {' and '.join(map(str, before))}, so under another hash nearly every id "
                f"would get another's row. Keep that hash. If you start the table afresh, or have only added "
                f"a feature to it, call session.drop({name!r}) and compile again",
            )


def _create_records(session: Session, graph: Graph, wanted: dict[str, list[Hash]]) -> None:
    """Each follows its table's warm start, unless the program has dropped it or the source cannot give it."""

    def follow(names: list[str]) -> bool:
        try:
            session.compile([graph.variables[name] for name in names])
        except (GraphError, Denied):
            return False
        return True

    fresh = [name for name in wanted if name in session._notes.drops]
    kept = [name for name in wanted if name not in fresh]
    if kept and not follow(kept):
        fresh += [name for name in kept if not follow([name])]
    if fresh:
        cold = type(graph)()
        for name in fresh:
            contextvars.Context().run(
                _declare, cold, graph.variables[name.removesuffix(RECORD)], wanted[name]
            )
        session.compile(list(cold.variables.values()))


def _declare(graph: Graph, table: Variable, hashes: list[Hash]) -> None:
    name, record = table.name + RECORD, _encode(hashes, len(table))
    with graph.place():
        graph.variable(name, record.shape, "int64", record, trainable=False, copies=table.copies)
    graph._warm_starts.attached[name] = False
    graph._side_effects.add(name)


def _declare_records(graph: Graph, names: set[str]) -> dict[str, list[Hash]]:
    """Gives the hashes that each record should have."""
    wanted = {}
    for table in (graph.variables[name] for name in sorted(names)):
        hashes = hashes_of(table)[1] if table.ndim and table.trainable else set()
        if fitting := sorted(it for it in hashes if it.buckets <= len(table))[:_MOST_HASHES]:
            wanted[table.name + RECORD] = fitting
            if table.name + RECORD not in graph.variables:
                _declare(graph, table, fitting)
    return wanted
