"""What the records of a followed dataset add up to, and the files that it judges by them."""

from __future__ import annotations

import collections
import json
import posixpath
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any, NamedTuple

from stepwise.data import survey
from stepwise.data.columns import Column
from stepwise.data.delta_table import DeltaTable
from stepwise.data.evidence import Digest
from stepwise.data.ledger import hash_of, kind_in
from stepwise.data.listing import BadFiles, Place
from stepwise.data.passes import with_meanings
from stepwise.data.survey import File, Survey
from stepwise.data.taken import Record, Spelling

SURVEYED_AHEAD = 256
"""A loop that follows a folder reads the footers of so many files before their turn."""
SEGMENT_BYTES = 12 << 10
"""Files join a segment until their entries take this much of the queue."""
_ENTRY_BYTES = 64
"""What a file takes in the queue beside its name."""


class Terms(NamedTuple):
    """A followed dataset as the program has made it."""

    place: Place
    columns: Mapping[str, Column]
    batch_size: int
    lanes: int
    window: int
    files_expire: bool
    compare_data: bool
    plain_files: bool
    table: DeltaTable | None
    """Its log says which files are new, if there is one."""
    check: Callable[[Survey], None]
    """Refuses meanings that other datasets, or the model's sources, have otherwise."""


class Whole(NamedTuple):
    file: File
    """As a `Record` has it."""
    surveyed: dict[str, Any]

    @property
    def is_small(self) -> bool:
        """Whether its digest is of all its bytes."""
        return self.surveyed["digest"] is not None


def survey_each(
    place: Place, names: Sequence[str], columns: Mapping[str, Column]
) -> list[Whole | str | None]:
    """For each file, its footer; or why it has none; or None if it is not Parquet."""
    wanted = json.dumps([kind._encode(name) for name, kind in columns.items()])
    found: list[Whole | str | None] = []
    for landed in json.loads(place.reader.survey_each(place.folder, names, wanted)):
        if landed == "other" or "unreadable" in landed:
            found.append(None if landed == "other" else landed["unreadable"])
            continue
        surveyed, ends = landed["whole"]
        file = File(**surveyed["file"], digest=None)
        partitions = [it for it in f"{place.folder}/{file.name}".split("/")[:-1] if "=" in it]
        found.append(Whole(file._replace(digest=hash_of([partitions, file.footer, ends])), surveyed))
    return found


def group_of(terms: Terms, ready: Sequence[Whole], has_lingered: bool) -> Sequence[Whole]:
    """The first files, as far as each replica has them in one window; or none, if they are to wait for more.

    So the first batch reads them all, and a bad one fails it before any of the others is trained on.
    """
    rows = size = 0
    for at, whole in enumerate(ready):
        size += len(json.dumps(whole.file.name)) + _ENTRY_BYTES
        is_full = rows + whole.file.rows > terms.lanes * terms.window and rows >= terms.lanes
        if rows and (is_full or size > SEGMENT_BYTES):
            return ready[:at]
        rows += whole.file.rows
    return ready if rows >= (terms.lanes if has_lingered else max(terms.lanes, terms.batch_size)) else []


def changed_among(place: Place, files: Sequence[File]) -> list[File]:
    """Those that are no longer there as they were."""
    now = survey_each(place, [it.name for it in files], {}) if files else []
    return [old for old, it in zip(files, now, strict=True) if not isinstance(it, Whole) or it.file != old]


class Known:
    """What some records add up to."""

    def __init__(self, records: Iterable[Record]) -> None:
        self.files: dict[str, File] = {}
        self.names: dict[int | None, str] = {}
        """Where the file with each digest was last."""
        self.stamps: dict[Digest, int] = {}
        """And its stamp there."""
        self.excused: set[str] = set()
        self.nightly: dict[int, dict[int, bool]] = {}
        """As in a `Record`."""
        self._folder, self._spellings = "", set[Spelling]()
        self.meanings: dict[int, int] = {}
        for record in records:
            self.add(record)

    def add(self, record: Record) -> None:
        if record.folder:
            self._go_to(record.folder)
        for footer, contents, is_finished in record.nightly:
            self.nightly.setdefault(footer, {})[contents] = is_finished
        self.excused.update(record.excused)
        self.meanings.update(record.meanings)
        self._spellings.update(record.spellings)
        for file in record.files:
            self.files[file.name] = file
            self.excused.discard(file.name)
            if file.rows:
                self.names[file.digest], self.stamps[file.digest] = file.name, file.stamp

    def _go_to(self, folder: str) -> None:
        """A file outside it has a name that begins with `..`."""
        names = {it: posixpath.relpath(f"/{self._folder}/{it}", f"/{folder}") for it in self.files}
        self.files = {names[name]: it._replace(name=names[name]) for name, it in self.files.items()}
        self.names = {digest: names[it] for digest, it in self.names.items()}
        self.excused, self._folder = {names.get(it, it) for it in self.excused}, folder

    def is_expected(self, name: str) -> bool:
        """Whether a file with rows should be there."""
        return name in self.files and self.files[name].rows > 0 and name not in self.excused

    def expects(self, digest: Digest) -> bool:
        """Whether the file with this digest should be there."""
        name = self.names.get(digest)
        return name is not None and self.is_expected(name) and self.files[name].digest == digest

    def segment(self, terms: Terms, first: int, group: Sequence[Whole]) -> tuple[Record, Survey]:
        """The record of these files, if their columns suit. Raises `BadFiles` or `Refusal`."""
        seen = {name for name, it in terms.columns.items() if self._has_meaning(name, it)}
        found = survey.settle(terms.place, {it.file.name: it.surveyed for it in group}, terms.columns, seen)
        terms.check(found)
        meanings = (
            with_meanings(self.meanings, found, True, group[0].file.name).items() - self.meanings.items()
        )
        batches = -(-sum(it.file.rows for it in group) // terms.batch_size)
        record = Record(first, batches, tuple(it.file for it in group), meanings=tuple(sorted(meanings)))
        return record._replace(spellings=self._new_spellings(terms, group)), found

    def _new_spellings(self, terms: Terms, group: Sequence[Whole]) -> tuple[Spelling, ...]:
        """A name may differ in case from file to file, unless some file has both."""
        new, sources = set[Spelling](), [it.source or name for name, it in terms.columns.items()]
        for whole in group:
            alike = collections.defaultdict(list)
            for name in whole.surveyed["names"]:
                alike[name.lower()].append(name)
            names = zip(sources, (it[1] for it in whole.surveyed["columns"]), strict=False)
            new |= {(source, it, tuple(alike[it.lower()])) for source, it in names if it}
        every = self._spellings | new
        for source, _, together in (it for it in every if it[2][1:]):
            if len(read := {name for own, name, _ in every if own == source and name in together}) > 1:
                raise BadFiles(
                    f"{terms.place.folder}/{group[0].file.name}: column {source!r} would be read from "
                    f"different columns of the files: {' and '.join(map(repr, sorted(read)))}"
                )
        return tuple(sorted(new - self._spellings))

    def _has_meaning(self, name: str, column: Column) -> bool:
        return kind_in(self.meanings, ((column.source or name).lower(), survey.role_of(column))) is not None
