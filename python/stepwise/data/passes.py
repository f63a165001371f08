"""Decides which files a dataset reads next, from what its workspace has read. Only a `Sampler` does I/O.

Rule: no file is read a second time, and no position is taken into other data, unless the program says so.
"""

from __future__ import annotations

import collections
import math
from collections.abc import Callable, Collection, Container
from typing import NamedTuple

import numpy as np

from stepwise.data.heritage import Heritage
from stepwise.data.ledger import (
    LOCATION,
    OLD_SAMPLES,
    RUN_WORDS,
    Entry,
    Ledger,
    Status,
    hash_of,
    kind_in,
    match,
)
from stepwise.data.samples import Sampler
from stepwise.data.state import Pass, State
from stepwise.data.survey import File, Survey, is_mendable, mismatch

MOST_CHOSEN_FILES = 65_536
"""A dataset with `only_new` has two bits for each file, in a variable whose shape cannot change."""
_TAG = 0x5703
"""The top 16 bits of `Pass.contents`. Release 0.2 had a plain hash there, and kept no ledger."""
_PART_BITS = 24
FOLLOWED = _TAG << 2 * _PART_BITS
"""The `Pass.contents` of a followed dataset."""
_SAY_WHICH = (
    "If they are copies, or have only been mended, call its resume(session), or pass compare_data=False for "
    "copies. If they are new, call its restart(session)"
)
_UNRECORDED = (
    "follows files of which an earlier release kept no record, or that were read with follow=True, so some "
    "may have been read"
)
SAY_WHAT_WAS_READ = (
    "Say once which of its files hold rows that have been trained on, with its resume(session, "
    "already_read=[PATTERN, ...]), or with resume(session) if none do"
)


class Refusal(Exception):
    """The files cannot be read on from where the workspace is. Its text follows the dataset's name."""


class Wanted(NamedTuple):
    """A dataset as the program has made it."""

    survey: Survey
    this: Pass
    layout: int
    steps_for: Callable[[int], int]
    """The batches in all epochs of so many rows."""
    only_new: bool
    files_expire: bool
    compare_data: bool
    sampler: Sampler


class Plan(NamedTuple):
    """New values for those variables."""

    position: int | None
    """None leaves it where it is."""
    this: Pass
    ledger: Ledger
    chosen: np.ndarray | None = None
    """`Ledger.switch`, and then in turn a word of the bits that choose each pass's files."""
    notice: str = ""


Planner = Callable[[Wanted, State], Plan | None]


def contents_of(footers: object, files: list[File]) -> int:
    """A tag, a hash of the footers and the small files' bytes, and one of the large files' times or ETags."""
    known = hash_of([footers, [file.digest for file in files]]) % 2**_PART_BITS
    stamps = hash_of([file.stamp for file in files if file.digest is None]) % 2**_PART_BITS
    return (_TAG << _PART_BITS | known) << _PART_BITS | stamps


def is_alike(last: Pass, this: Pass, compare_data: bool) -> bool:
    """Whether the files agree in all that is known of both."""
    if is_old(last):
        return last.order == this.order
    ignored = 0 if compare_data else _PART_BITS
    return last.contents >> ignored == this.contents >> ignored


def is_old(last: Pass) -> bool:
    """Whether release 0.2 counted the position."""
    return last.contents >> 2 * _PART_BITS != _TAG


class _Past:
    """The files that have been read, in whole or in part, and which of the wanted ones they are."""

    def __init__(self, wanted: Wanted, state: State | None) -> None:
        self._wanted, self.files = wanted, wanted.survey.files
        self.entries = [Entry.of(wanted.survey.folder, file, Status.FIRST) for file in self.files]
        ledger = None if state is None else Ledger.decode(state.pages)
        self.ledger = ledger if ledger and state and ledger[:2] == state.last[:2] else None
        is_followed = state is not None and state.last.contents == FOLLOWED
        self._meanings = ledger.meanings if ledger and (self.ledger or is_followed) else {}
        self._is_used = state is not None and not state.is_new()
        has_read = state is not None and (bool(state.position) or is_old(state.last))
        self.is_partial = self.ledger.is_partial if self.ledger else has_read
        """Whether other files than the known ones may have been read."""
        self.known: list[Entry] = []
        """Those of a pass that is under way are `FIRST`."""
        self._foreign: list[Entry] = []
        """Those that the model has had under other datasets' names."""
        self.position = 0
        """How far that pass has come."""
        if state and self.ledger:
            self._settle(self.ledger, state.position, math.inf if state.last.steps < 0 else state.last.steps)
        self.found = self._match(self.known)
        self._missing = {index for index, it in enumerate(self.known) if it.rows}.difference(self.found)
        """The known files that are not among the wanted."""
        self._gone = self._find_gone(self.known, self._missing)
        """Those that have left a folder that has just been listed, or that the program lets go."""

    def _match(self, entries: list[Entry]) -> list[int | None]:
        return match(entries, self.entries, [file.digest is not None for file in self.files])

    def adopt(self, states: Collection[State]) -> None:
        """Remembers the files of other datasets' records, for any later night that names them."""
        known = (it for state in states for it in _Past(self._wanted, state).ever_read())
        held = {it[:3] for it in self._foreign}
        adopted = {
            it[:3]: it._replace(status=Status.FOREIGN, sample=()) for it in known if it[:3] not in held
        }
        self._foreign += adopted.values()
        self.is_partial |= any(it.last.contents == FOLLOWED and it.position for it in states)

    def with_foreign(self, entries: list[Entry]) -> list[Entry]:
        return self._foreign + [it for it in entries if it.status != Status.FOREIGN]

    def ever_read(self) -> list[Entry]:
        return [it for it in (*self.known, *self._foreign) if it.rows]

    def review_foreign(self, is_vouched: bool) -> None:
        """Refuses those files, and new ones that may be a compaction of them, until the program speaks."""
        found = self._match(self._foreign)
        gone = self._find_gone(self._foreign, set(range(len(self._foreign))).difference(found))
        if is_vouched or self._wanted.files_expire:
            self._foreign = [
                it._replace(folder=0) if at in gone else it for at, it in enumerate(self._foreign)
            ]
            gone.clear()
        for at, file in () if is_vouched else enumerate(self.files):
            if self.found[at] is None and (found[at] is not None or (gone and file.rows)):
                raise Refusal(
                    f"has files such as {file.name} that are, or stand in the place of, files that its "
                    f"model's source has read under another dataset's name. {SAY_WHAT_WAS_READ}"
                )

    def _find_gone(self, entries: list[Entry], missing: set[int]) -> set[int]:
        present = self._wanted.survey.present if missing else ()
        folders = set(map(hash_of, {path.rpartition("/")[0] for path in present}))
        # What is at a wanted file's path has been written over.
        paths = set(map(hash_of, present)) - {it.path for it in self.entries}
        return {at for at in missing if entries[at].folder in folders and entries[at].path not in paths}

    def keep_missing(self) -> None:
        """Lets none go, since the file that they were merged into may be still to come."""
        self._gone = set()

    def count_as_read(self, positions: Collection[int]) -> None:
        """Takes these wanted files for finished, and for all that is left of the missing ones."""
        if self._wanted.only_new:
            self._gone, self.is_partial = self._missing, False
        begun = set(self.among(Status.FIRST))
        # Rule: a position belongs to one order of one set of files, so no file leaves a pass that goes on.
        if (taken := begun.intersection(positions)) and taken != begun:
            raise Refusal(
                f"cannot count {self.files[min(taken)].name} as read, since the pass that is under way has "
                f"{len(begun) - len(taken)} other file(s) in one order with it, such as "
                f"{self.files[min(begun - taken)].name}. Restore a checkpoint from before the pass, and "
                "then leave it out; or read on, with a default for a column that has nulls; or name all "
                "the files of the pass, which gives up their other rows"
            )
        for at in (at for at in positions if self.files[at].rows):
            if (index := self.found[at]) is None:
                index = self.found[at] = len(self.known)
                self.known.append(self.entries[at])
            self.known[index] = self.known[index]._replace(status=Status.FINISHED)

    def progress(self) -> list[tuple[int, int] | None]:
        """How far each wanted file has been read."""
        known = (None if index is None else self.known[index] for index in self.found)
        return [
            (it.status, self.position * (it.status == Status.FIRST)) if it and it.rows else None
            for it in known
        ]

    def new(self) -> list[int]:
        """The wanted files that have rows, and are not known."""
        return [at for at, index in enumerate(self.found) if index is None and self.files[at].rows]

    def refuse_rewritten(self) -> None:
        """Refuses new files that seem to hold the rows of gone ones, as after a compaction."""
        gone, new = collections.defaultdict(list), collections.defaultdict(list)
        for entry in (self.known[index] for index in self._gone):
            gone[entry.folder].append(entry.rows)
        for at in self.new():
            new[self.entries[at].folder].append(self.files[at])
        advice = SAY_WHAT_WAS_READ if self._wanted.only_new else "If they are new, call its restart(session)"
        for folder in sorted(gone.keys() & new.keys()):
            before, now = sorted(gone[folder]), sorted(file.rows for file in new[folder])
            # Files of one fixed size may come and go.
            if before != now and (sum(before) == sum(now) or (before[1:] and sum(before) in now)):
                raise Refusal(
                    f"has new files such as {new[folder][0].name} in place of {len(before)} that have been "
                    f"read, so they may be a compaction or a rewrite of those. {advice}"
                )

    def refuse_replaced(self) -> None:
        """Refuses any new file while a known one is unaccounted for: no evidence could rule out a merge."""
        missing, new = sum(self.known[index].folder != 0 for index in self._missing), self.new()
        if missing and new and self.ledger and self.ledger.sampled_columns == OLD_SAMPLES:
            raise Refusal(
                f"has new files such as {self.files[new[0]].name} in place of {missing} that an earlier "
                f"release read, and cannot check them for a compaction of those. {SAY_WHAT_WAS_READ}"
            )
        if missing and new and not self._wanted.files_expire:
            raise Refusal(
                f"has new files such as {self.files[new[0]].name} in place of {missing} that have been read, "
                f"so they may be a compaction of those. {SAY_WHAT_WAS_READ}. If old files are only deleted "
                "or left out, and never merged into others, pass files_expire=True to `sw.data.parquet`"
            )

    def refuse_missing(self) -> None:
        """For a dataset that is to be followed, and will seek only the rows of the files that are here."""
        missing = [self.known[index] for index in self._missing if self.known[index].folder]
        is_replaced = not {it.path for it in missing}.isdisjoint(it.path for it in self.entries)
        if is_replaced or (missing and not self._wanted.files_expire):
            raise Refusal(
                f"lacks {len(missing)} file(s) that have been read, so others may be a compaction or a "
                f"rewrite of those. {SAY_WHAT_WAS_READ}"
            )

    def refuse_copies(self) -> None:
        """Refuses new files that hold the rows of known ones, or of each other."""
        sampler, new, columns = self._wanted.sampler, self.new(), self._sampled_columns()
        known = [it for it in self._sampled(self.known, columns) if it.sample]
        copy = sampler.find_copy(columns, new, [it.sample for it in known]) if new else None
        # However few or alike its rows are, a file is a copy if it has another's footer too.
        seen = {(it.footer, it.sample[1:]): (len(new) + index, it) for index, it in enumerate(known)}
        for index, (at, sample) in enumerate(zip(new, sampler.sample(columns, new), strict=True)):
            own = self.entries[at]._replace(sample=sample)
            first, other = seen.setdefault((own.footer, sample[1:]), (index, own))
            is_large = self.files[at].digest is None
            if first != index and (
                other.sample[0] in (0, sample[0]) if is_large else other.contents == own.contents
            ):
                copy = copy or (index, first)
        if copy and copy[1] < len(new):
            raise Refusal(
                f"has new files with the same rows, such as {self.files[new[copy[0]]].name} and "
                f"{self.files[new[copy[1]]].name}, as during a compaction. Leave one out, or call its "
                "resume(session) if both are to be trained on"
            )
        if copy:
            raise Refusal(
                f"has new files such as {self.files[new[copy[0]]].name} with rows of a file that has been "
                f"read, as after a compaction. {SAY_WHAT_WAS_READ}. If new days repeat nearly all rows, "
                "also read a column that has the day"
            )

    def refuse_merged(self) -> None:
        """Refuses new files that hold rows of known ones which have left the place where they were read."""
        if self.ledger is None or self._wanted.files_expire or not (new := self.new()):
            return
        gone, columns = [self.known[at] for at in self._displaced(self.ledger)], self._sampled_columns()
        advice = (
            "To read them all, call its restart(session); or to pass over some, use only_new=True. If each "
            "night's files may repeat rows, pass files_expire=True"
        )
        has_samples = any(it.sample for it in self.known if it.status == Status.FIRST)
        if (
            LOCATION in self.ledger.meanings
            and not has_samples
            and Status.FIRST in {it.status for it in gone}
        ):
            raise Refusal(
                f"has new files such as {self.files[new[0]].name} in place of those of a pass that was cut "
                f"short before it had sampled them, so they may be a compaction of those. {advice}"
            )
        known = [it.sample for it in self._sampled(gone, columns, ()) if it.sample[1:]]
        if len(gone) == 1 and gone[0].path in {it.path for it in self.entries}:
            # One file that is written anew each night merges no others, so it is refused only if it has been
            # appended to. Its rows may well recur otherwise.
            known = [it[:RUN_WORDS] for it in known]
        if known and (holder := self._wanted.sampler.find_holder(columns, new, known)) is not None:
            raise Refusal(
                f"has new files such as {self.files[holder].name} with rows of a file that has been read and "
                f"is gone, as after a compaction. {advice}"
            )

    def _displaced(self, ledger: Ledger) -> list[int]:
        """The known files that have been written over, or have left the location, even with their folders."""
        survey, paths = self._wanted.survey, {it.path for it in self.entries}
        is_same_place = ledger.meanings.get(LOCATION) == hash_of(survey.folder) and bool(survey.present)
        present = set(map(hash_of, survey.present)) if is_same_place and self._missing else set()

        def has_left(entry: Entry) -> bool:
            return entry.path in paths or (is_same_place and present.isdisjoint((entry.path, entry.folder)))

        return sorted(at for at in self._missing if at in self._gone or has_left(self.known[at]))

    def with_samples(self, ledger: Ledger, files: Container[int] | None = None) -> Ledger:
        """The ledger with a sample of each wanted file in it, or of those at these positions."""
        columns = self._sampled_columns()
        return ledger._replace(entries=self._sampled(ledger.entries, columns, files), sampled_columns=columns)

    def _sampled_columns(self) -> tuple[int, ...]:
        return self._wanted.sampler.choose_columns(self.ledger.sampled_columns if self.ledger else ())

    def _sampled(
        self, entries: list[Entry], columns: tuple[int, ...], files: Container[int] | None = None
    ) -> list[Entry]:
        """With samples of these columns. Any entry that lacks one gets it, if it is among the `files`."""
        is_alike = self.ledger is not None and columns == self.ledger.sampled_columns
        entries = [it if is_alike else it._replace(sample=()) for it in entries]
        wanted = {entry[:3]: at for at, entry in enumerate(self.entries)}
        wanted |= {self.known[index][:3]: at for at, index in enumerate(self.found) if index is not None}
        lacking = {
            index: wanted[it[:3]]
            for index, it in enumerate(entries)
            if it.rows
            and not it.sample[1:]
            and it[:3] in wanted
            and (files is None or wanted[it[:3]] in files)
        }
        samples = self._wanted.sampler.sample(columns, list(lacking.values()))
        for index, sample in zip(lacking, samples, strict=True):
            entries[index] = entries[index]._replace(sample=sample)
        return entries

    def _settle(self, ledger: Ledger, position: int, end: float) -> None:
        switch = end if ledger.switch < 0 else ledger.switch
        spans: dict[int, tuple[float, float]] = {Status.FIRST: (0, switch), Status.SECOND: (switch, end)}
        for entry in ledger.entries:
            if entry.status == Status.FOREIGN:
                self._foreign.append(entry)
            elif entry.status not in spans:
                self.known.append(entry)
            elif position >= spans[entry.status][1]:
                self.known.append(entry._replace(status=Status.FINISHED))
            elif position > (start := spans[entry.status][0]):
                self.known.append(entry._replace(status=Status.FIRST))
                self.position = position - int(start)

    def among(self, *statuses: Status) -> list[int]:
        """The wanted files that have rows, and are known with one of these statuses."""
        pairs = ((at, it) for at, it in enumerate(self.found) if it is not None and self.files[at].rows)
        return [at for at, index in pairs if self.known[index].status in statuses]

    def settle_lookalikes(self) -> None:
        """A finished file has needed no mending, so one with other bytes is new. Any other is refused."""
        for at in self.among(*Status):
            known, is_small = self.known[self.found[at] or 0], self.files[at].digest is not None
            if known.contents == self.entries[at].contents or not (is_small or self._wanted.compare_data):
                continue
            if is_small and known.status == Status.FINISHED:
                self.found[at] = None
            else:
                advice = _SAY_WHICH.partition(". If they are new")[0] if self._wanted.only_new else _SAY_WHICH
                raise Refusal(
                    f"has files such as {self.files[at].name} with the footers of files that have been read, "
                    f"but with other times or bytes. {advice}"
                )

    def written(self, statuses: dict[int, Status], switch: int = -1) -> Ledger:
        """The ledger in which these wanted files have these statuses, and no other pass is under way."""
        replaced = {self.found[at] for at in statuses}
        paths = {self.entries[at].path for at in statuses}
        others = [
            entry._replace(
                status=Status.LEFT if entry.status == Status.FIRST else entry.status,
                # One that has been written over may have been moved away first, and may come back.
                path=0 if entry.path in paths else entry.path,
                folder=0 if index in self._gone or entry.path in paths else entry.folder,
            )
            for index, entry in enumerate(self.known)
            if entry.rows and index not in replaced
        ]
        samples = [() if index is None else self.known[index].sample for index in self.found]
        own = [self.entries[at]._replace(status=statuses[at], sample=samples[at]) for at in sorted(statuses)]
        entries = self.with_foreign(others + own)
        ledger = Ledger(*self._wanted.this[:2], self._wanted.layout, switch, self.meanings(), entries)
        last = self.ledger or ledger
        return ledger._replace(
            sampled_columns=last.sampled_columns, is_partial=self.is_partial, followed=last.followed
        )

    def meanings(self) -> dict[int, int]:
        """Those of the ledger, with those of the wanted columns."""
        return with_meanings(self._meanings, self._wanted.survey, self._is_used)

    def whole(self, position: int | None, notice: str = "") -> Plan:
        """A pass over all the files."""
        ledger = self.written(dict.fromkeys(range(len(self.files)), Status.FIRST))
        ledger = ledger._replace(meanings=ledger.meanings | {LOCATION: hash_of(self._wanted.survey.folder)})
        return Plan(position, self._wanted.this, ledger, notice=notice)


def with_meanings(
    known: dict[int, int], survey: Survey, is_used: bool, place: str = "these"
) -> dict[int, int]:
    """A ledger's meanings, with those of these files' columns."""
    meanings = dict(known)
    for (source, role), (kind, is_stated) in survey.meanings.items():
        before = kind_in(meanings, (source, role)) or kind
        if before != kind and (not is_stated or (role == "hashed" and is_used)):
            why = mismatch(source, role, (before, "the files before"), (kind, place))
            raise Refusal(f"cannot follow the files that were read under its name: {why}")
        meanings[hash_of([source, role])] = int.from_bytes(kind.encode(), "little")
    return meanings


def first_pass(wanted: Wanted) -> Plan:
    """What the variables are made with."""
    past = _Past(wanted, None)
    plan = _new_files(wanted, past, is_vouched=False) if wanted.only_new else past.whole(0)
    return plan._replace(ledger=plan.ledger._replace(is_planned=False))


def afresh(wanted: Wanted, state: State, position: int) -> Plan:
    """All the files, whether or not they have been read."""
    return _Past(wanted, state).whole(position)


def check_meanings(survey: Survey, first_pages: Collection[tuple[np.ndarray, bool]]) -> None:
    """Refuses a column that has meant something else in the ledgers of a model's training.

    Each page comes with whether it is of the same dataset, which decides. Others may be of other models.
    """
    ledgers = [(Ledger.meanings_in(page), is_same) for page, is_same in first_pages]
    for (source, role), (kind, is_stated) in survey.meanings.items():
        kinds = [(it, is_same) for meanings, is_same in ledgers if (it := kind_in(meanings, (source, role)))]
        kinds = [it for it in kinds if it[1]] or kinds
        others = [it for it, is_same in kinds if it != kind and (is_same or is_mendable(role, it, kind))]
        # `ids=` settles which of several records is the model's, but cannot overrule its own.
        is_overruled = role == "hashed" and kind not in dict(kinds) and any(dict(kinds).values())
        if others and (not is_stated or is_overruled):
            why = mismatch(source, role, (others[0], "the files before"), (kind, "these"))
            if kind in dict(kinds):
                why = (
                    f"earlier datasets differ in what column {source!r} holds. Give this one the name of the "
                    "model's own, or say with `ids=` what the model was trained on"
                )
            raise Refusal(f"does not suit the model that it starts from: {why}")


def has_finished(wanted: Wanted, state: State) -> bool:
    past = _Past(wanted, state)
    return len(past.among(Status.FINISHED)) == sum(file.rows > 0 for file in past.files)


def finished(
    wanted: Wanted, state: State | None, heritage: Heritage, already_read: Collection[int] | None
) -> tuple[list[int], list[Entry]]:
    """The files that a dataset passes over when it begins to follow them, and the read ones that it lacks.

    The others must be new.
    """
    past, is_vouched = _Past(wanted, state), already_read is not None
    past.adopt(heritage.renamed)
    past.review_foreign(is_vouched)
    if past.is_partial and not is_vouched:
        raise Refusal(f"{_UNRECORDED}. {SAY_WHAT_WAS_READ}")
    _reviewed(past, already_read)
    for at in past.among(Status.FIRST, Status.LEFT):
        raise Refusal(
            f"has a file, {past.files[at].name}, of a pass that has not ended. End that without follow=True, "
            "or give up its other rows with its resume(session, already_read=[PATTERN, ...])"
        )
    if not is_vouched and past.known:
        past.refuse_missing()
        if past.new():
            past.refuse_copies()
    here = set(past.found)
    elsewhere = [it for index, it in enumerate(past.known) if it.rows and index not in here]
    return past.among(Status.FINISHED), elsewhere


def next_new_pass(
    wanted: Wanted, state: State, heritage: Heritage, already_read: Collection[int] | None
) -> Plan | None:
    """Like `next_pass`, for `only_new`."""
    past, is_vouched = _Past(wanted, heritage.state or state), already_read is not None
    past.adopt(heritage.renamed)
    past.is_partial |= heritage.is_partial
    is_under_way = state.last[:2] == wanted.this[:2] and state.position < state.last.steps
    goes_on = is_under_way and not (already_read or heritage.state)
    if not is_vouched:
        _refuse_doubtful(wanted, past, heritage)
    # A pass that has been planned has been checked, or vouched for.
    if heritage.renamed or not goes_on:
        past.review_foreign(is_vouched)
    if goes_on:
        if past.ledger is None:
            return None
        entries = past.with_foreign(past.ledger.entries)
        ledger = past.ledger._replace(meanings=past.meanings(), entries=entries, is_planned=True)
        ledger = ledger._replace(is_partial=past.is_partial)
        # The variables are made without samples, since a graph cannot know that they will be new.
        if not ledger.sampled_columns:
            if not is_vouched:
                past.refuse_copies()
            ledger = past.with_samples(ledger)
        plan = Plan(None, state.last, ledger._replace(followed=heritage.token or ledger.followed))
        return None if plan.ledger == past.ledger else plan
    if past.is_partial and past.new() and not is_vouched:
        raise Refusal(f"{_UNRECORDED}. {SAY_WHAT_WAS_READ}")
    plan = _next_new_files(wanted, _reviewed(past, already_read), is_vouched)
    return plan._replace(ledger=plan.ledger._replace(followed=heritage.token or plan.ledger.followed))


def _refuse_doubtful(wanted: Wanted, past: _Past, heritage: Heritage) -> None:
    """Refuses to go by a record that may not be that of all the model's weights."""
    if heritage.is_unknown:
        raise Refusal(f"trains weights that came with no whole record of their files. {SAY_WHAT_WAS_READ}")
    own = past.progress()
    others = _Past(wanted, heritage.rival).progress() if heritage.rival or heritage.is_cold else own
    for at in (at for at, it in enumerate(others) if it != own[at]):
        raise Refusal(
            "trains weights that were made apart from its record of files, and have had "
            f"{'less' if own[at] else 'more'} of {past.files[at].name} than that says. To go by its record, "
            "call its resume(session) after the compile, with already_read=[PATTERN, ...] for any other "
            f"files to pass over{'. To read all the files, give it another name' if own[at] else ''}"
        )


def _reviewed(past: _Past, already_read: Collection[int] | None) -> _Past:
    if already_read is None:
        past.settle_lookalikes()
        past.refuse_rewritten()
    else:
        past.count_as_read(already_read)
    return past


def _next_new_files(wanted: Wanted, past: _Past, is_vouched: bool) -> Plan:
    if not is_vouched and not wanted.files_expire:
        past.keep_missing()
    plan = _new_files(wanted, past, is_vouched)
    if not is_vouched:
        past.refuse_replaced()
        past.refuse_copies()
    if not plan.this.steps and not is_vouched:
        raise Refusal(
            "has no new files, or too few rows in them for a batch, so there is nothing to train on"
        )
    return plan._replace(ledger=past.with_samples(plan.ledger))


def next_pass(
    wanted: Wanted, state: State, has_moved: bool, already_read: Collection[int] | None
) -> Plan | None:
    """Where a loop is to begin, or None if the variables say so already.

    `has_moved` says that earlier loops read files with another folder or other times. With `already_read` the
    program vouches that those files have been read, that any with a known footer is that file, and that the
    rest are new.
    """
    is_vouched = already_read is not None
    last, this, position = state.last, wanted.this, state.position
    alike, is_same_order = is_alike(last, this, wanted.compare_data), last.order == this.order
    if alike and not is_same_order:
        # In another order of the same files, steps fail and say why.
        return None
    past = _Past(wanted, state)
    if last == this:
        if past.ledger is None:
            return None
        ledger = past.ledger._replace(meanings=past.meanings())
        return None if ledger == past.ledger else Plan(None, last, ledger)
    if past.ledger is None and position and not is_vouched:
        if not is_same_order:
            raise Refusal(f"{_UNRECORDED}. If these are all new, call its restart(session)")
        if has_moved or not alike:
            raise Refusal(f"has the footers of the files that were read last, but other times. {_SAY_WHICH}")
    _reviewed(past, already_read)
    read = past.among(*Status)
    is_all_read = len(read) == sum(file.rows > 0 for file in past.files)
    if is_same_order and (alike or (position and (is_all_read or past.ledger is None))):
        return past.whole(None)
    if read:
        raise Refusal(
            f"has {len(read)} file(s) that this workspace has already read in whole or in part, such as "
            f"{past.files[read[0]].name}. To read only the rest, pass only_new=True to `sw.data.parquet`. To "
            "read them all again, call its restart(session) first"
        )
    notice = f"has new files, and begins at their first batch. The files before were left at batch {position}"
    if not is_vouched:
        past.refuse_merged()
    return past.whole(0, f"{notice} of {last.steps}" if 0 < position < last.steps else "")


def sampled(wanted: Wanted, state: State) -> Plan | None:
    """Adds samples of a few files of the pass that has been begun."""
    past = _Past(wanted, state)
    if past.ledger is None or state.last[:2] != wanted.this[:2] or not state.position:
        return None
    ledger = past.with_samples(past.ledger, set(wanted.sampler.choose_files()))
    return None if ledger == past.ledger else Plan(None, state.last, ledger)


def _new_files(wanted: Wanted, past: _Past, is_vouched: bool) -> Plan:
    """The rest of any pass that is under way, and then one over the files that have not been begun."""
    # An empty file has a place in the shuffle of a pass that it began with.
    pairs = ((at, index) for at, index in enumerate(past.found) if index is not None)
    files, begun = past.files, [at for at, index in pairs if past.known[index].status == Status.FIRST]
    begun = begun if past.among(Status.FIRST) else []
    new, matched = past.new(), set(past.found)
    replaced = {entry.path for index, entry in enumerate(past.known) if entry.rows and index not in matched}
    for at in (at for at in new if past.entries[at].path in replaced and not is_vouched):
        raise Refusal(
            f"has a file, {files[at].name}, that has been rewritten since it was read, so its rows may not "
            f"be new. {SAY_WHAT_WAS_READ}"
        )
    for at in past.among(Status.LEFT):
        raise Refusal(
            f"has a file, {files[at].name}, of a pass that was given up half way. Leave it out, or name it "
            "in its resume(session, already_read=[PATTERN, ...])"
        )
    under_way = [index for index, entry in enumerate(past.known) if entry.status == Status.FIRST]
    if under_way and not begun and not is_vouched:
        raise Refusal(
            f"lacks the files of the last pass, which were left at batch {past.position}. Name them too, or "
            "call its resume(session) to give up their other rows"
        )
    if begun and (
        [past.found[at] for at in begun] != under_way
        or past.ledger is None
        or past.ledger.layout != wanted.layout
    ):
        raise Refusal(
            "must first end the pass that is under way, which takes all of its files, and the same batch "
            "size, replicas, window, order and seed"
        )
    first, second = (wanted.steps_for(sum(files[at].rows for at in part)) for part in (begun, new))
    position = min(past.position, first)
    statuses = dict.fromkeys(past.among(Status.FINISHED), Status.FINISHED) | dict.fromkeys(
        begun, Status.FIRST
    )
    # Files that make no batch wait for more.
    statuses |= dict.fromkeys(new if second else (), Status.SECOND)
    bits = np.zeros((2, MOST_CHOSEN_FILES), bool)
    bits[0, begun] = bits[1, new] = True
    words = np.packbits(bits, axis=1, bitorder="little").view("<i8")
    return Plan(
        position,
        wanted.this._replace(steps=first + second),
        past.written(statuses, first),
        np.concatenate([[first], words.T.ravel()]),
    )
