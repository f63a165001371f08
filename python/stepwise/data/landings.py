"""Decides what becomes of each file that lands in a followed folder. It plans records, and commits none.

Rule: a file is trained on once, or is passed over because its rows have been, or is named in an error.
"""

from __future__ import annotations

import heapq
import time
from collections import deque
from typing import NamedTuple

from stepwise import _core
from stepwise.data import listing, survey, tables
from stepwise.data.evidence import Evidence
from stepwise.data.known import SURVEYED_AHEAD, Known, Terms, Whole, changed_among, group_of, survey_each
from stepwise.data.ledger import Entry, Status
from stepwise.data.links import Links
from stepwise.data.listing import BadFiles
from stepwise.data.passes import SAY_WHAT_WAS_READ, Refusal
from stepwise.data.survey import File, Survey
from stepwise.data.taken import Log, Record
from stepwise.errors import StepFailed

LINGER_SECONDS = 0.5
"""Followed files that would not fill a batch wait this long for others."""
SETTLING_SECONDS = 0.05
"""A followed local file is surveyed this long after it was seen, and taken if its time is still the same."""
GRACE_SECONDS = 2.0
"""A followed file that seems to be a copy, or to replace others, is given so long to turn out to be moved."""
LONGEST_RETRY_SECONDS = 1.0
"""A followed file with no footer is opened again this often at least."""
_EMPTY = "it is empty, so it may be a mark, or may have yet to be written"
_SAY_WHICH = (
    "If its rows have been trained on, delete it, or name it in the dataset's resume(session, "
    "already_read=[...]). To train on it, give it to the dataset's take(session, [...])"
)


class _Doubt(NamedTuple):
    """A file that cannot be taken as it is."""

    since: float
    tried: float
    limit: float
    reason: str
    stamp: int | None


class Landings:
    """Each call may raise `TimeoutError` or `Unavailable`, and be made again. Any other error is final."""

    def __init__(self, terms: Terms, log: Log, patience: float) -> None:
        self.log = log
        """What has been committed, and then what has been planned."""
        self._terms, self._patience, self._known = terms, patience, Known(log.records)
        self._watch = _core.Watch(terms.place.reader, terms.place.folder)
        self._evidence, self._links = Evidence(terms.columns), Links(terms.place, self._known)
        for record in log.records:
            self._evidence.add(record)
        self._marks: set[str] = set()
        """Names that show a table's log."""
        self._unchecked: list[tuple[str, int | None]] | None = None
        self._has_checked_above = False
        self._stamps: dict[str, int] = {}
        """The files that are to be surveyed, with the stamps that they were last seen with."""
        self._settling: deque[tuple[float, str]] = deque()
        """Those that have just been seen, and when. A copy may set its file's time after its last byte."""
        self._waiting: list[tuple[list[str | int], str]] = []
        """The others, as a heap."""
        self._doubts: dict[str, _Doubt] = {}
        self._ready: dict[str, tuple[Whole, float]] = {}
        """The new files, in order, and when each was found to be so."""
        self._ready_names: dict[int | None, str] = {}
        self._passed: list[tuple[File, str | None]] = []
        """Files to pass over, each with the name that it has left."""
        self._gone: dict[str, float] = {}
        self.landed_at = time.monotonic()
        """When a file was last seen to come or change."""

    def look(self) -> None:
        """Takes in what has changed in the folder."""
        if self._unchecked is None:
            self._unchecked, is_all = self._watch.look()
            if is_all:
                present, known = dict(self._unchecked), (*self._known.files, *self._ready, *self._doubts)
                self._unchecked += [(it, None) for it in known if it not in present]
        self._refuse_tables([name for name, stamp in self._unchecked if stamp is not None])
        changes, self._unchecked, now = self._unchecked, None, time.monotonic()
        for name, stamp in changes:
            self._note(name, stamp, now)
        due = [name for name, it in self._doubts.items() if now - it.tried >= _retry_after(it)]
        self._survey(due[:SURVEYED_AHEAD])

    def plan(self, linger: float = LINGER_SECONDS) -> bool:
        """Adds a record to the log, if there is any to add."""
        while self._settling and time.monotonic() - self._settling[0][0] >= SETTLING_SECONDS:
            name = self._settling.popleft()[1]
            heapq.heappush(self._waiting, (survey.naturally(name), name))
        # Any of the files that wait may be one that has gone.
        while self._waiting and not self._passed and (len(self._ready) < SURVEYED_AHEAD // 2 or self._gone):
            batch = [heapq.heappop(self._waiting) for _ in range(min(SURVEYED_AHEAD, len(self._waiting)))]
            try:
                self._survey([name for name in dict.fromkeys(it[1] for it in batch) if name in self._stamps])
            except TimeoutError:
                self._settling += ((time.monotonic(), it[1]) for it in batch)
                raise
        if (record := self._passing() or self._segment(linger)) is not None:
            self._known.add(record)
            self._evidence.add(record)
            self.log.append(record)
        return record is not None

    def leftovers(self) -> list[str] | None:
        """Why each file that is left cannot be taken; or None if some still may be, as things are."""
        is_pressing = any(it.limit <= GRACE_SECONDS for it in self._doubts.values())
        rows = sum(it.file.rows for it, _ in self._ready.values())
        if self._stamps or self._passed or is_pressing or rows >= self._terms.lanes:
            return None
        few = f"it has too few rows to give one to each of {self._terms.lanes} replicas"
        reasons = {it: few for it in self._ready} | {name: it.reason for name, it in self._doubts.items()}
        return [
            f"{self._terms.place.folder}/{name}: {reason}"
            for name, reason in reasons.items()
            if reason != _EMPTY
        ]

    def _refuse_tables(self, names: list[str]) -> None:
        place = self._terms.place
        self._marks = {*filter(tables.is_of_log, (f"/{it}" for it in names)), *list(self._marks)[:16]}
        new = [it for it in names if it not in self._known.files and listing.is_wanted(place, it)]
        if new or self._marks or not self._has_checked_above:
            listing.refuse_tables(
                place,
                new,
                {*names, *(it[1:] for it in self._marks)},
                self._terms.plain_files,
                is_first=not self._has_checked_above,
            )
        self._has_checked_above = True

    def _note(self, name: str, stamp: int | None, now: float) -> None:
        place, known = self._terms.place, self._known.files.get(name)
        if place.bucket and name.endswith(".parquet/"):
            # It may be a folder, or else a failed upload, which has no rows to leave out.
            return
        is_known = known is not None and known.stamp == stamp and name not in self._known.excused
        if is_known or stamp is None:
            self._stamps.pop(name, None)
            self._gone.pop(name, None)
            self._doubts.pop(name, None)
            self._unready(name)
            if stamp is None and self._known.is_expected(name) and not self._terms.files_expire:
                self._gone[name] = now
        elif listing.is_wanted(place, name):
            if name in self._ready and self._ready[name][0].file.stamp == stamp:
                return
            self._gone.pop(name, None)
            self._doubts.pop(name, None)
            self._unready(name)
            self._stamps[name], self.landed_at = stamp, now
            if place.bucket:
                heapq.heappush(self._waiting, (survey.naturally(name), name))
            else:
                self._settling.append((now, name))

    def _unready(self, name: str) -> None:
        if (ready := self._ready.pop(name, None)) is not None:
            del self._ready_names[ready[0].file.digest]

    def _survey(self, names: list[str]) -> None:
        place = self._terms.place
        for name, found in zip(
            names, survey_each(place, names, self._terms.columns) if names else (), strict=True
        ):
            if isinstance(found, Whole) and (place.bucket or found.file.stamp == self._stamp_of(name)):
                self._judge(found)
            elif isinstance(found, Whole):
                self._stamps[name] = found.file.stamp
                self._settling.append((time.monotonic(), name))
                self._doubts.pop(name, None)
                continue
            elif isinstance(found, str):
                self._doubt(name, found, self._patience)
            elif survey.holds_no_rows(name) or self._is_readable(survey.as_converted(name)):
                self._doubts.pop(name, None)
            else:
                is_begun = not place.bucket and listing.is_shorter(f"{place.folder}/{name}", 4)
                reason = (
                    _EMPTY
                    if is_begun and listing.is_shorter(f"{place.folder}/{name}", 1)
                    else survey.NOT_PARQUET
                )
                self._doubt(name, reason, self._patience if is_begun else GRACE_SECONDS)
            self._stamps.pop(name, None)

    def _stamp_of(self, name: str) -> int | None:
        return self._doubts[name].stamp if name in self._doubts else self._stamps.get(name)

    def _judge(self, whole: Whole) -> None:
        file, known = whole.file, self._known
        name, twin = file.name, self._ready_names.get(file.digest) or known.names.get(file.digest)
        was_read = self._was_read_by_night(whole)
        # Only the ends of a large file have been compared.
        is_unsure = self._terms.compare_data and not whole.is_small and file.rows > 0
        is_unsure = is_unsure and known.stamps.get(file.digest, file.stamp) != file.stamp
        if self._links.is_second_path(file, self._unready):
            self._doubts.pop(name, None)
        elif is_unsure and (twin == name or not self._is_there(twin or name)):
            self._doubt(
                name,
                f"it has the footer and the ends of {twin}, but another time. {_SAY_WHICH}",
                GRACE_SECONDS,
            )
        elif name in known.files and known.files[name].digest == file.digest:
            has_moved_back = name in known.excused and twin is not None and not self._is_there(twin)
            self._pass_over(file, twin if has_moved_back else None)
        elif known.is_expected(name):
            reason = (
                f"it has been rewritten since it was taken, so its rows may not be new. {SAY_WHAT_WAS_READ}"
            )
            self._doubt(name, reason, GRACE_SECONDS)
        elif not file.rows:
            self._pass_over(file, None)
        elif twin is not None and self._is_there(twin):
            self._doubt(name, f"it is a copy of {twin}. {_SAY_WHICH}", GRACE_SECONDS)
        elif file.digest in known.names or was_read:
            self._pass_over(file, twin)
        elif was_read is None:
            reason = "it has the footer of a file that was read before the folder was followed"
            self._doubt(name, f"{reason}, in part or with another time. {_SAY_WHICH}", GRACE_SECONDS)
        else:
            self._unready(twin or name)
            self._doubts.pop(name, None)
            self._ready[name], self._ready_names[file.digest] = (whole, time.monotonic()), name

    def _was_read_by_night(self, whole: Whole) -> bool | None:
        """None if that cannot be told, or if only some of its rows were."""
        if not self._known.nightly:
            return False
        file = whole.file._replace(digest=whole.surveyed["digest"])
        entry = Entry.of(self._terms.place.folder, file, Status.FINISHED)
        alike = self._known.nightly.get(entry.footer, {})
        if entry.contents in alike:
            return alike[entry.contents] or None
        if not alike or whole.is_small:
            return False
        return None if self._terms.compare_data or not all(alike.values()) else True

    def _is_there(self, name: str) -> bool:
        return name not in self._known.excused and not name.startswith("../") and self._is_readable(name)

    def _is_readable(self, name: str) -> bool:
        return tables.is_readable(self._terms.place.reader, self._terms.place.folder, name)

    def _pass_over(self, file: File, left: str | None) -> None:
        self._doubts.pop(file.name, None)
        self._gone.pop(left or file.name, None)
        if left or self._known.files.get(file.name) != file or file.name in self._known.excused:
            self._passed.append((file, left))

    def _doubt(self, name: str, reason: str, limit: float) -> None:
        now, last = time.monotonic(), self._doubts.get(name)
        since = last.since if last and last.limit == limit else now
        if now - since >= limit and reason == _EMPTY:
            # The sweep would see it change.
            self._doubts.pop(name, None)
            return
        if now - since >= limit:
            waited = f", and it has not changed for {now - since:.0f} s. Mend or delete it" * (
                limit > GRACE_SECONDS
            )
            raise BadFiles(f"{self._terms.place.folder}/{name}: {reason}{waited}")
        self._doubts[name] = _Doubt(since, now, limit, reason, self._stamp_of(name))

    def _passing(self) -> Record | None:
        some, self._passed = self._passed[:SURVEYED_AHEAD], self._passed[SURVEYED_AHEAD:]
        left = tuple(name for _, name in some if name)
        for name in left:
            self._gone.pop(name, None)
        return Record(self.log.end(), 0, tuple(file for file, _ in some), left) if some else None

    def _segment(self, linger: float) -> Record | None:
        if not self._ready:
            return None
        terms, now = self._terms, time.monotonic()
        first, (_, since) = next(iter(self._ready.items()))
        if self._gone:
            if now - max(min(self._gone.values()), since) < GRACE_SECONDS:
                return None
            raise Refusal(
                f"has new files such as {first} while {len(self._gone)} that it has taken are "
                f"gone, such as {min(self._gone)}, so they may be a compaction of those. "
                f"{SAY_WHAT_WAS_READ}. If old files are only deleted, and never merged into others, pass "
                "files_expire=True"
            )
        if not (group := group_of(terms, [it[0] for it in self._ready.values()], now - since >= linger)):
            return None
        record, found = self._known.segment(terms, self.log.end(), group)
        if not terms.files_expire:
            if (sampling := self._sampling(found)) is not None:
                return sampling._replace(first=self.log.end())
            try:
                record = self._without_copied_rows(record, found)
            except StepFailed:
                if not (changed := changed_among(terms.place, record.files)):
                    raise
                for file in changed:
                    self._unready(file.name)
                    self._note(file.name, file.stamp, now)
                return None
        for whole in group:
            self._unready(whole.file.name)
        return record

    def _sampling(self, found: Survey) -> Record | None:
        """What must come before a segment, for every known file to have a sample."""
        if columns := self._evidence.other_columns(found):
            return Record(0, sampled=columns)
        if not (lacking := self._evidence.lacking(self._known.expects, SURVEYED_AHEAD)):
            return None
        surveyed = survey_each(self._terms.place, [self._known.names[it] for it in lacking], {})
        files = [it.file for it in surveyed if isinstance(it, Whole) and it.file.digest in lacking]
        return self._evidence.sample(found, files, lacking)

    def _without_copied_rows(self, segment: Record, found: Survey) -> Record:
        """It has its files' samples."""
        segment, copy = self._evidence.search(found, segment, self._known.expects)
        if copy is not None:
            other = self._ready_names.get(copy[1]) or self._known.names[copy[1]]
            raise Refusal(
                f"has a new file, {copy[0].name}, with rows of {other}, as after a compaction. "
                f"{SAY_WHAT_WAS_READ}. If files may repeat rows, and are never merged, pass files_expire=True"
            )
        return segment


def _retry_after(doubt: _Doubt) -> float:
    return min(doubt.tried - doubt.since, LONGEST_RETRY_SECONDS)
