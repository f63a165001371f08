"""Decides which files a dataset reads next, from what its workspace has read. Nothing here does any I/O.

Rule: no file is read a second time, and no position is taken into other data, unless the program says so.
"""

from __future__ import annotations

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from stepwise.data.ledger import Entry, Ledger, Status, hash_of, kind_in, match
from stepwise.data.survey import File, Survey, is_mendable, mismatch

MOST_CHOSEN_FILES = 65_536
"""A dataset with `only_new` has two bits for each file, in a variable whose shape cannot change."""
_TAG = 0x5703
"""The top 16 bits of `Pass.contents`. Release 0.2 had a plain hash there, and kept no ledger."""
_PART_BITS = 24
_SAY_WHICH = (
    "If they are copies, or have only been mended, call its resume(session), or pass compare_data=False for "
    "copies. If they are new, call its restart(session)"
)


class Refusal(Exception):
    """The files cannot be read on from where the workspace is. Its text follows the dataset's name."""


class Pass(NamedTuple):
    """What a position was counted in. The variable `NAME/order` holds these three numbers."""

    order: int
    """A hash of all that decides which examples a position stands for. The files may move, or be copied."""
    contents: int
    """See `contents_of`."""
    steps: int
    """The batches in all epochs, or -1 if they never end."""


class Wanted(NamedTuple):
    """A dataset as the program has made it."""

    survey: Survey
    this: Pass
    layout: int
    steps_for: Callable[[int], int]
    """The batches in all epochs of so many rows."""
    only_new: bool
    compare_data: bool


class State(NamedTuple):
    """The same dataset's variables in the workspace."""

    position: int
    last: Pass
    pages: np.ndarray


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
    if _is_old(last):
        return last.order == this.order
    ignored = 0 if compare_data else _PART_BITS
    return last.contents >> ignored == this.contents >> ignored


def _is_old(last: Pass) -> bool:
    return last.contents >> 2 * _PART_BITS != _TAG


class _Past:
    """The files that have been read, in whole or in part, and which of the wanted ones they are."""

    def __init__(self, wanted: Wanted, state: State | None) -> None:
        self._wanted, self.files = wanted, wanted.survey.files
        self.entries = [Entry.of(wanted.survey.folder, file, Status.FIRST) for file in self.files]
        ledger = None if state is None else Ledger.decode(state.pages)
        self.ledger = ledger if ledger and state and ledger[:2] == state.last[:2] else None
        self.known: list[Entry] = []
        """Those of a pass that is under way are `FIRST`."""
        self.position = 0
        """How far that pass has come."""
        if state and self.ledger:
            self._settle(self.ledger, state.position, math.inf if state.last.steps < 0 else state.last.steps)
        self.found = match(self.known, self.entries, [file.digest is not None for file in self.files])

    def _settle(self, ledger: Ledger, position: int, end: float) -> None:
        switch = end if ledger.switch < 0 else ledger.switch
        spans: dict[int, tuple[float, float]] = {Status.FIRST: (0, switch), Status.SECOND: (switch, end)}
        for entry in ledger.entries:
            if entry.status not in spans:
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
            entry._replace(status=Status.LEFT) if entry.status == Status.FIRST else entry
            for index, entry in enumerate(self.known)
            if index not in replaced and entry.path not in paths
        ]
        own = [
            self.entries[at]._replace(status=statuses[at]) for at in sorted(statuses) if self.files[at].rows
        ]
        return Ledger(*self._wanted.this[:2], self._wanted.layout, switch, self.meanings(), others + own)

    def meanings(self) -> dict[int, int]:
        """Those of the ledger, with those of the wanted columns."""
        meanings = dict(self.ledger.meanings) if self.ledger else {}
        for (source, role), (kind, is_stated) in self._wanted.survey.meanings.items():
            if (before := kind_in(meanings, (source, role)) or kind) != kind and not is_stated:
                why = mismatch(source, role, (before, "the files before"), (kind, "these"))
                raise Refusal(f"cannot follow the files that were read under its name: {why}")
            meanings[hash_of([source, role])] = int.from_bytes(kind.encode(), "little")
        return meanings

    def whole(self, position: int | None, notice: str = "") -> Plan:
        """A pass over all the files."""
        ledger = self.written(dict.fromkeys(range(len(self.files)), Status.FIRST))
        return Plan(position, self._wanted.this, ledger, notice=notice)


def first_pass(wanted: Wanted) -> Plan:
    """What the variables are made with."""
    past = _Past(wanted, None)
    return _new_files(wanted, past) if wanted.only_new else past.whole(0)


def afresh(wanted: Wanted, state: State, position: int) -> Plan:
    """All the files, whether or not they have been read."""
    return _Past(wanted, state).whole(position)


def check_inherited(survey: Survey, first_page: np.ndarray) -> None:
    """Refuses ids or times that the source of a warm start had otherwise. The page is of its ledger."""
    meanings = Ledger.meanings_in(first_page)
    for (source, role), (kind, is_stated) in survey.meanings.items():
        before = kind_in(meanings, (source, role)) or kind
        if not is_stated and is_mendable(role, before, kind):
            why = mismatch(source, role, (before, "the files before"), (kind, "these"))
            raise Refusal(f"does not suit the model that this one starts from: {why}")


def has_finished(wanted: Wanted, state: State) -> bool:
    past = _Past(wanted, state)
    return len(past.among(Status.FINISHED)) == sum(file.rows > 0 for file in past.files)


def next_pass(wanted: Wanted, state: State, has_moved: bool, is_vouched: bool) -> Plan | None:
    """Where a loop is to begin, or None if the variables say so already.

    `has_moved` says that earlier loops read files with another folder or other times. `is_vouched` says that
    any file with a known footer is that file.
    """
    last, this, position = state.last, wanted.this, state.position
    alike, is_same_order = is_alike(last, this, wanted.compare_data), last.order == this.order
    if not wanted.only_new and alike and not is_same_order:
        # In another order of the same files, steps fail and say why.
        return None
    past = _Past(wanted, state)
    if last[:2] == this[:2] and (position < last.steps if wanted.only_new else last == this):
        if past.ledger is None or (meanings := past.meanings()) == past.ledger.meanings:
            return None
        return Plan(None, last, past.ledger._replace(meanings=meanings))
    if past.ledger is None and position and not is_vouched:
        if wanted.only_new:
            raise Refusal(
                "is new to a workspace that has not recorded which files it has read. If none of these has "
                "been read, call its resume(session); or else name only those that have not"
            )
        if is_same_order and (has_moved or not alike):
            raise Refusal(f"has the footers of the files that were read last, but other times. {_SAY_WHICH}")
    if not is_vouched:
        past.settle_lookalikes()
    if wanted.only_new:
        plan = _new_files(wanted, past)
        if not plan.this.steps and not is_vouched:
            raise Refusal(
                "has no new files, or too few rows in them for a batch, so there is nothing to train on"
            )
        return plan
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
    return past.whole(0, f"{notice} of {last.steps}" if 0 < position < last.steps else "")


def _new_files(wanted: Wanted, past: _Past) -> Plan:
    """The rest of any pass that is under way, and then one over the files that have not been begun."""
    files, begun = past.files, past.among(Status.FIRST)
    new = [at for at, index in enumerate(past.found) if index is None]
    matched = set(past.found)
    replaced = {entry.path for index, entry in enumerate(past.known) if index not in matched}
    for at in (at for at in new if past.entries[at].path in replaced):
        raise Refusal(
            f"has a file, {files[at].name}, that has been rewritten since it was read, so its rows may not "
            "be new. Leave it out, or rename it if they are"
        )
    for at in past.among(Status.LEFT):
        raise Refusal(f"has a file, {files[at].name}, of a pass that was given up half way. Leave it out")
    under_way = [index for index, entry in enumerate(past.known) if entry.status == Status.FIRST]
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
    notice = f"lacks the files of the last pass, which were left at batch {past.position}"
    return Plan(
        position,
        wanted.this._replace(steps=first + second),
        past.written(statuses, first),
        np.concatenate([[first], words.T.ravel()]),
        notice if under_way and not begun else "",
    )
