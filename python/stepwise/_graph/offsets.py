"""A record of where each feature's rows begin, for a table of which features have only some.

The offsets that a table is trained with are kept whenever they change, in `NAME/hashed/offsets-0` and so on.
A feature is known by its name, and a column of a matrix by its place in that. If the matrix has gained or
lost columns, places mean nothing, and the rest must only be in the same order.
"""

from __future__ import annotations

import contextlib
import contextvars
import functools
import itertools
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np

from stepwise._graph.origin import graph_error
from stepwise.errors import CheckpointError, Denied, GraphError, InvalidRequest
from stepwise.init import from_checkpoint, from_file

if TYPE_CHECKING:
    from stepwise._graph.variable import Variable
    from stepwise._session.base import Session
    from stepwise._session.records import VariableInfo
    from stepwise._session.snapshot import Snapshot

_STEM = "/offsets-"
_MOST_COLUMNS = 1 << 14


class Range(NamedTuple):
    """The rows that some columns of a feature are hashed to."""

    feature: int
    width: int
    first: int
    last: int
    buckets: int
    offset: int

    @property
    def rows(self) -> tuple[int, int]:
        return self.offset, self.offset + self.buckets - 1


class Offsets:
    """Those that a graph has for a table."""

    def __init__(
        self,
        table: Variable,
        found: Iterable[tuple[str, int, tuple[int, int] | None, int, int]],
        is_scored: bool,
    ) -> None:
        self.table, self.ranges, self._words = table, list[Range](), dict[int, str]()
        for words, width, place, buckets, offset in found:
            self._words[feature := zlib.crc32(words.encode())] = words
            self.ranges.append(Range(feature, width, *(place or (0, width - 1)), buckets, offset))
        self.ranges.sort()
        self.is_kept = not is_scored or len(self._words) > 1
        """Steps that only score may each have one input of the same name, for different features."""

    def check(self, kept: list[list[Range]], record: str) -> bool:
        """Compares them with those that were `kept`, oldest first. Tells whether they are news."""
        earlier, is_news = [_by_feature(it) for it in kept], False
        for feature, now in _by_feature(self.ranges).items():
            history = [it[feature] for it in earlier if feature in it]
            # Columns may have come and gone since the older ones. A scorer of another width may be of any.
            is_as_wide = bool(history) and history[-1][0].width == now[0].width
            rivals = history[-1:] if self.is_kept or is_as_wide else history
            fits = any(_agree(it, now, self.is_kept) for it in rivals)
            is_known = not history or (now in history and not is_as_wide)
            if not (is_known or (fits and all(_keep_order(it, now) for it in history))):
                raise graph_error(
                    f"variable {self.table.name!r}",
                    f"its rows are for other offsets of {self._words[feature]!r:.80}, which had the rows "
                    f"{_listed(history[-1]):.200} and would get {_listed(now):.200}. Keep those offsets, "
                    "and give another feature an input of another name. If you have only moved or replaced "
                    f"columns, or start the table afresh, call session.drop({record!r}) and compile again",
                )
            is_news |= now not in history or _distinct(now) != _distinct(history[-1])
        return is_news and self.is_kept


def _by_feature(ranges: list[Range]) -> dict[int, list[Range]]:
    found = defaultdict(list)
    for it in ranges:
        found[it.feature].append(it)
    return found


def _listed(ranges: list[Range]) -> str:
    return ", ".join("{} to {}".format(*it.rows) for it in ranges)


def _agree(one: list[Range], other: list[Range], counts_columns: bool) -> bool:
    if one[0].width == other[0].width:
        return all(_has_rows_of(it, rest) for own, rest in ((one, other), (other, one)) for it in own)
    fewer, more = sorted(map(_by_column if counts_columns else _distinct, (one, other)), key=len)
    remaining = iter(more)
    return all(it in remaining for it in fewer)


def _keep_order(one: list[Range], other: list[Range]) -> bool:
    """Whether the rows that both have come in the same order."""
    first, second = _distinct(one), _distinct(other)
    common = set(first) & set(second)
    return [it for it in first if it in common] == [it for it in second if it in common]


def _distinct(ranges: list[Range]) -> list[tuple[int, int]]:
    return list(dict.fromkeys(it.rows for it in ranges))


def _has_rows_of(own: Range, others: list[Range]) -> bool:
    """Whether those that take its columns, if any do, have its rows."""
    overlapping = [it for it in others if it.first <= own.last and own.first <= it.last]
    alike = [it for it in overlapping if (it.first, it.last) == (own.first, own.last)] or overlapping
    return not alike or any(it.rows == own.rows for it in alike)


def _by_column(ranges: list[Range]) -> list[tuple[int, int]]:
    return [it.rows for it in ranges for _ in range(min(it.last - it.first + 1, _MOST_COLUMNS))]


def refuse_other_offsets(
    session: Session, wanted: Mapping[str, Offsets], check_first: Callable[[str], None]
) -> None:
    """Given tables' offsets by the names of their records of hashes, which exist. It keeps any new ones.

    `check_first` is given the name of each record that has no offsets yet, and may refuse to begin them.
    """
    held = {info.name: info for info in session.variables()}
    # Another session may have dropped a record meanwhile.
    bare = held.keys() - {name.rpartition(_STEM)[0] for name in held}
    _inherit(session, {held[name]: it.table for name, it in wanted.items() if name in bare})

    def read(snapshot: Snapshot) -> dict[str, dict[int, list[Range]]]:
        found: dict[str, dict[int, list[Range]]] = {name: {} for name in wanted}
        for info in snapshot.variables:
            record, _, number = info.name.rpartition(_STEM)
            if record in found and number.isdecimal():
                rows = snapshot.read(info, range(info.shape[0]))
                found[record][int(number)] = [Range(*it) for it in rows[rows[:, 0] >= 0].tolist()]
        return found

    new = {}
    for record, kept in session._with_snapshot(read).items():
        if (own := wanted[record]).check([kept[it] for it in sorted(kept)], record):
            if not kept:
                check_first(record)
            name = f"{record}{_STEM}{max(kept, default=-1) + 1}"
            new[name] = len(own.ranges), np.array(own.ranges, np.int64), own.table
    _create(session, new)


def _inherit(session: Session, tables: Mapping[VariableInfo, Variable]) -> None:
    """Copies the offsets from wherever each table's record of hashes came from, if that is still there."""
    contents, copies = functools.cache(session._contents), {}
    for record, table in tables.items():
        began, source = record.provenance, table.graph._warm_starts.planned_source(table.name)
        part = record.name.removeprefix(table.name) + _STEM
        with contextlib.suppress(CheckpointError, Denied, GraphError, InvalidRequest):
            if began and (saved := source.get("Checkpoint")) and began.workspace == saved["workspace"]:
                for it in contents(began.workspace, began.version, saved["owner"])[1]:
                    if it.name.startswith(saved["variable"] + part):
                        first = from_checkpoint(
                            saved["workspace"], it.name, began.version, owner=saved["owner"]
                        )
                        copies[table.name + it.name.removeprefix(saved["variable"])] = (
                            it.shape[0],
                            first,
                            table,
                        )
            elif began and (file := source.get("File")):
                # A file cannot be listed from here, so this asks for each in turn, with room to spare.
                for n in itertools.count():
                    first = from_file(file["path"], f"{file['tensor']}{part}{n}", rest=-1)
                    _create(session, {f"{table.name}{part}{n}": (_MOST_COLUMNS, first, table)})
    _create(session, copies)


def _create(session: Session, records: Mapping[str, tuple[int, Any, Variable]]) -> None:
    """Given the length of each, its first value and its table."""
    from stepwise._graph.graph import Graph

    def declare() -> list[Variable]:
        graph, width = Graph(), len(Range._fields)
        return [
            graph.variable(name, (length, width), "int64", first, 1, False, table.copies)._used_as("State")
            for name, (length, first, table) in records.items()
        ]

    if records:
        session.compile(contextvars.Context().run(declare))
