"""Which tables a graph looks up by hashed ids, and a record in the workspace of how those were hashed.

A table means nothing under another hash, and its shape need not show the change. So each table that one kind
of hashed column feeds has a variable `NAME/hashed`, which no step uses, and which each compile compares.
"""

from __future__ import annotations

import contextvars
from typing import TYPE_CHECKING, NamedTuple

from stepwise._graph.origin import graph_error

if TYPE_CHECKING:
    from stepwise._graph.graph import Graph
    from stepwise._graph.variable import Variable
    from stepwise._session.base import Session
    from stepwise._session.built import BuiltStep
    from stepwise._session.snapshot import Snapshot

RECORD = "/hashed"
_SPARE_BITS = 40
"""The low bits of a record hold the rows that no id is hashed to, and the rest the reserved ids.

Repeating a table's rows changes neither.
"""


class Hash(NamedTuple):
    """As in `sw.data.hashed`."""

    buckets: int
    reserve: int


def hashes_of(table: Variable) -> tuple[bool, set[Hash]]:
    """Whether a table's ids are hashed, and how by each column that gives them."""
    nodes = table.graph._nodes
    has_hash, values = nodes.native.id_sources(table._index)
    columns = {
        Hash(column.buckets, column.reserve)
        for data in table.graph._datasets
        for name, read in (data._batch or {}).items()
        if (column := data.columns[name]).buckets is not None
        and nodes.value(read[0] if isinstance(read, tuple) else read) in values
    }
    return has_hash or bool(columns), columns


def reserve_in(record: int) -> int:
    """The reserved ids, given the value of `NAME/hashed`."""
    return record >> _SPARE_BITS


def refuse_other_hashes(session: Session, step: BuiltStep, _: object) -> None:
    """Refuses a step that hashes ids to a table otherwise than its rows were trained with."""
    graph = step.graph
    if graph is None or all(it.buckets is None for data in graph._datasets for it in data.columns.values()):
        return
    if not any(name == "read_batch" for name, _ in step.native.operations()):
        return
    wanted = contextvars.Context().run(_declare_records, graph, set(step.native.read_variables()))
    if not wanted:
        return

    def read(snapshot: Snapshot) -> dict[str, int]:
        infos = (info for info in snapshot.variables if info.name in wanted)
        return {info.name: int(snapshot.read(info, range(1))) for info in infos}

    session.compile([graph.variables[name] for name in wanted])
    for name, record in session._with_snapshot(read).items():
        if record != wanted[name]:
            table = graph.variables[name.removesuffix(RECORD)]
            before = Hash(len(table) - record % 2**_SPARE_BITS, reserve_in(record))
            raise graph_error(
                f"variable {table.name!r}",
                f"its rows are for sw.data.hashed({before.buckets}, reserve={before.reserve}), so under "
                "another hash nearly every id would get another's row. Keep that hash, or start the table "
                f"afresh and session.drop({name!r})",
            )


def _declare_records(graph: Graph, names: set[str]) -> dict[str, int]:
    """Gives the value that each record should have."""
    wanted = {}
    for table in (graph.variables[name] for name in sorted(names)):
        hashes = hashes_of(table)[1] if table.ndim and table.trainable else set()
        if len(hashes) != 1 or f"{table.name}/keys" in graph.variables:
            continue
        ((buckets, reserve),) = hashes
        if 0 <= len(table) - buckets < 2**_SPARE_BITS and reserve < 2 ** (63 - _SPARE_BITS):
            name = table.name + RECORD
            wanted[name] = reserve << _SPARE_BITS | len(table) - buckets
            with graph.place():
                graph.variable(name, (), "int64", wanted[name], trainable=False, copies=table.copies)
            graph._warm_starts.attached[name] = False
            graph._side_effects.add(name)
    return wanted
