"""Takes a followed Delta table's files in the order of its log. It plans records, and commits none.

One version's files come first, and then those that each later commit adds, so a compaction is passed over.
Each segment says which commit its last file came from, and the names tell the rest.
"""

from __future__ import annotations

import itertools
import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from stepwise.data import survey
from stepwise.data.delta_table import DeltaTable
from stepwise.data.known import SURVEYED_AHEAD, Known, Terms, Whole, group_of, survey_each
from stepwise.data.listing import BadFiles
from stepwise.data.passes import SAY_WHAT_WAS_READ, Refusal
from stepwise.data.survey import File
from stepwise.data.taken import Log, Record


class Source(NamedTuple):
    """Where in a table's log some files come from. All those of earlier sources have been taken."""

    table: str = ""
    """The table's id. There is none if files have been taken by other means."""
    version: int = 0
    is_whole: bool = False
    """Whether they are all that version's files, and not only those that its commit added."""
    vouched: int = -1
    """The program has said which rows are new up to this version, whatever its commits did."""

    @staticmethod
    def last_in(log: Log) -> Source:
        return Source(*next((it.source for it in reversed(log.records) if it.source), ()))


def vouched(table: DeltaTable, log: Log, choose: Callable[[list[str]], set[str]]) -> Record:
    """A record that passes over the chosen files, and accepts every commit so far."""
    last, (own, head), known = Source.last_in(log), table.head(), Known(log.records)
    versions = range(last.version + last.is_whole, head + 1)
    # The whole of a version can be had for as long as its commit can.
    if last.table == own and last.version <= head and table.text_of(last.version) is not None:
        waiting = dict.fromkeys(table.files(last.version) if last.is_whole else (), last)
        for version, commit in zip(versions, map(table.commit, versions), strict=True):
            waiting = dict.fromkeys(commit.added if commit else (), Source(own, version)) | waiting
    else:
        waiting = dict.fromkeys(table.files(head), Source(own, head, is_whole=True))
    passed = choose([*waiting, *known.files]) - known.files.keys()
    left = (it for name, it in waiting.items() if name not in passed and name not in known.files)
    source = min(left, key=lambda it: it.version, default=Source(own, head))._replace(vouched=head)
    return Record(log.end(), 0, tuple(File(it, 0, 0, 0, 0) for it in sorted(passed)), source=source)


class Commits:
    """It is used as `Landings` is."""

    def __init__(self, terms: Terms, table: DeltaTable, log: Log) -> None:
        self.log = log
        self._terms, self._table, self._known = terms, table, Known(log.records)
        self._next = Source.last_in(log)
        self._head: int | None = None
        """The latest version when the table was last opened."""
        self._last_text: bytes | None = None
        """That of the commit before the next. It changes if it is cleaned up, or the table is replaced."""
        self._last_added: Source | None = None
        """The source before the next, if it was a commit that this has read."""
        self._waiting: dict[str, Source] = {}
        self._ready: deque[tuple[Whole, Source, float]] = deque()
        self._obstacle: Exception | None = None
        """Why the next commit cannot be followed. The files before it are trained on first."""
        self._is_level = False
        self.landed_at = time.monotonic()

    def look(self) -> None:
        if self._head is None or self._text_before() != self._last_text:
            own, head = self._table.head()
            if own != self._next.table or head < self._next.version - 1:
                raise Refusal(f"has taken files that did not come from this table's log. {SAY_WHAT_WAS_READ}")
            # A table that is being copied here may have shown only the start of a commit.
            if self._last_added is not None and self._text_before() is not None:
                self._next, self._last_added = self._last_added, None
            self._head, self._last_text = head, self._text_before()
        self._is_level = False
        while len(self._waiting) < SURVEYED_AHEAD and self._obstacle is None and not self._is_level:
            try:
                self._read_next(self._head)
            except (BadFiles, Refusal) as error:
                self._obstacle = error

    def _text_before(self) -> bytes | None:
        return self._table.text_of(self._next.version - 1) if self._next.version else None

    def _read_next(self, head: int) -> None:
        source, version = self._next, self._next.version
        if (commit := self._table.commit(version)) is None:
            if version <= head:
                raise Refusal(
                    f"needs version {version} of its table, which has been cleaned up, so only its "
                    f"present files can be read. {SAY_WHAT_WAS_READ}"
                )
            self._is_level = True
            return
        is_unsure = commit.operation == "RESTORE" or (commit.removes_rows and bool(commit.added))
        is_deletion = commit.removes_rows and not self._terms.files_expire
        if (is_unsure or is_deletion) and not source.is_whole and version > source.vouched:
            raise Refusal(
                f"has come to version {version} of its table, a {commit.operation or 'commit'} that "
                + (
                    f"changes rows, so its files such as {min(commit.added, default='none')} may not be new. "
                    if is_unsure
                    else "deletes rows. If that is to be passed over, pass files_expire=True. "
                )
                + SAY_WHAT_WAS_READ
            )
        for name in self._table.files(version) if source.is_whole else commit.added:
            if name not in self._known.files and all(it[0].file.name != name for it in self._ready):
                self._waiting.setdefault(name, source)
                self.landed_at = time.monotonic()
        self._next, self._last_text = source._replace(version=version + 1, is_whole=False), commit.text
        self._last_added = None if source.is_whole else source

    def plan(self, linger: float) -> bool:
        """Adds a record to the log, if there is any to add."""
        terms = self._terms
        while self._waiting and len(self._ready) < SURVEYED_AHEAD // 2:
            self._survey(list(itertools.islice(self._waiting, SURVEYED_AHEAD)))
        waited = time.monotonic() - self._ready[0][2] if self._ready else 0
        group = group_of(terms, [it[0] for it in self._ready], waited >= linger or self._obstacle is not None)
        if not group:
            if self._obstacle is not None:
                raise self._obstacle
            return False
        record = self._known.segment(terms, self.log.end(), group)[0]
        record = record._replace(source=[self._ready.popleft() for _ in group][-1][1])
        self._known.add(record)
        self.log.append(record)
        return True

    def _survey(self, names: list[str]) -> None:
        place = self._terms.place
        for name, found in zip(names, survey_each(place, names, self._terms.columns), strict=True):
            if not isinstance(found, Whole):
                raise BadFiles(
                    f"{place.folder}/{name}: {found or survey.NOT_PARQUET}. If it has been vacuumed, "
                    "give its rows up with the dataset's resume(session, already_read=[...])"
                )
            source = self._waiting.pop(name)
            self._ready.extend([(found, source, time.monotonic())] if found.file.rows else ())

    def leftovers(self) -> list[str] | None:
        """Why each file that is left cannot be taken; or None if some still may be."""
        lanes, folder = self._terms.lanes, self._terms.place.folder
        if not self._is_level or self._waiting or sum(it[0].file.rows for it in self._ready) >= lanes:
            return None
        return [f"{folder}/{it[0].file.name}: it has too few rows for {lanes} replicas" for it in self._ready]
