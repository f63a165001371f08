"""What a workspace remembers of the files that it has read under one dataset's name.

It is in the variables `NAME/files0`, `NAME/files-1` and so on, and is written only by the step that takes
the position to other files. How far the last files were read follows from the position, which commits with
the weights.
"""

from __future__ import annotations

import collections
import enum
import hashlib
import json
from collections.abc import Iterable
from typing import Any, NamedTuple

import numpy as np

from stepwise.data.survey import File

PAGE = 1024
"""The int64 words in the first of the variables. Each later one has twice as many as the one before."""
_LARGEST_PAGE = 128 * PAGE
"""They stop growing at this many. A file takes seven, and its sample."""
_FORMAT, _HEADER = 3, 13
_GUARD = [1, 9]
"""The first two words. Release 0.3 takes an unknown format there for no ledger, but fails on these."""
OLD_SAMPLES = (0,)
"""Stands for the sampled columns of a ledger whose samples were those of release 0.3."""
_SAMPLE_WORDS_BY_OLD_FORMAT, _OLD_HEADER = {1: 0, 2: 16}, 8
"""Release 0.3 wrote these, in pages of one size. Its samples cannot be compared with today's."""

LOCATION = 0
"""Among a ledger's meanings, the key of a hash of the folder of its last pass over all the files."""

Sample = tuple[int, ...]
"""The sum of the hashes of a file's rows or else 0, and then hashes of its first and its rarest."""
RUN_WORDS = 3
"""How much of a sample comes before the rarest rows."""


def hash_of(value: Any) -> int:
    return int.from_bytes(hashlib.sha256(json.dumps(value).encode()).digest()[:8], "little", signed=True)


class Status(enum.IntEnum):
    FINISHED = 0
    FIRST = 1
    """In the pass that the position counts from 0."""
    SECOND = 2
    """In the pass that follows that one."""
    LEFT = 3
    """In a pass that was given up part of the way through."""
    FOREIGN = 4
    """Read under another dataset's name, by the source of a warm start."""


class Entry(NamedTuple):
    """One file, mostly as hashes."""

    path: int
    """It is 0 once another file has been read there."""
    footer: int
    """With the partitions in its path, which are part of its rows."""
    contents: int
    """Of its bytes if it is small, or else of its time or ETag."""
    status: int
    folder: int
    """That which it is in, or 0 once a pass has accepted that it is gone from there."""
    rows: int
    sample: Sample = ()

    @staticmethod
    def of(folder: str, file: File, status: Status) -> Entry:
        path = f"{folder}/{file.name}"
        partitions = [part for part in path.split("/")[:-1] if "=" in part]
        contents = file.stamp if file.digest is None else file.digest
        known = hash_of(path), hash_of([partitions, file.footer]), hash_of(contents)
        return Entry(*known, status, hash_of(path.rpartition("/")[0]), file.rows)


class Ledger(NamedTuple):
    order: int
    contents: int
    """These two are as in `NAME/order`, unless that was made or written without the ledger."""
    layout: int
    """A hash of the batch size, the seed and all else that orders the rows of a pass."""
    switch: int
    """The position at which the second pass begins, or -1 if there is only one."""
    meanings: dict[int, int]
    """From a hash of each column's name and role to its kind, as up to eight letters."""
    entries: list[Entry]
    """The files of each pass are in their order."""
    is_planned: bool = True
    """False while it is as the variables were made, when nothing had been read."""
    sampled_columns: tuple[int, ...] = ()
    """The columns of the entries' samples, as a `Sampler` names them."""
    is_partial: bool = False
    """Whether the model had been trained on other files before the ledger began."""
    followed: int = 0
    """The token of the last `Origin` that it has taken into account."""

    @staticmethod
    def page_lengths(first_page: np.ndarray) -> dict[str, int]:
        """By the ends of their variables' names."""
        lengths, left = {"files0": PAGE}, _format_and_length(first_page)[1] - PAGE
        while left > 0:
            if _format_and_length(first_page)[0] == _FORMAT:
                name, length = f"files-{len(lengths)}", min(PAGE << len(lengths), _LARGEST_PAGE)
            else:
                name, length = f"files{len(lengths)}", PAGE
            lengths[name], left = length, left - length
        return lengths

    def encode(self) -> dict[str, np.ndarray]:
        """Its pages. The files come last, and new ones after old, so that few pages change."""
        entries = ((*it[:-1], len(it.sample), *it.sample) for it in self.entries)
        body = [word for row in (*self.meanings.items(), self.sampled_columns, *entries) for word in row]
        header = [*_GUARD, *self[:4], len(self.meanings), self.is_planned, len(self.sampled_columns)]
        header += [self.is_partial, self.followed, _FORMAT, _HEADER + len(body)]
        words = np.array(header + body, np.int64)
        lengths = self.page_lengths(words)
        ends = np.cumsum(list(lengths.values()))
        return dict(zip(lengths, np.split(np.pad(words, (0, ends[-1] - len(words))), ends[:-1]), strict=True))

    @staticmethod
    def meanings_in(words: np.ndarray) -> dict[int, int]:
        """As many as are in these first words. A page has room for 505."""
        start = _header_length(words)
        pairs = words[start : start + 2 * int(words[6])].tolist() if start else []
        return dict(zip(pairs[::2], pairs[1::2], strict=False))

    @staticmethod
    def is_unplanned(first_page: np.ndarray) -> bool:
        return bool(_header_length(first_page) and not first_page[7])

    @staticmethod
    def is_old(first_page: np.ndarray) -> bool:
        """Whether release 0.3 wrote it."""
        return _header_length(first_page) == _OLD_HEADER

    @staticmethod
    def followed_in(first_page: np.ndarray) -> int:
        return int(first_page[10]) if _format_and_length(first_page)[0] == _FORMAT else 0

    @staticmethod
    def decode(pages: dict[str, np.ndarray]) -> Ledger | None:
        """None if there is no ledger, or a page has been dropped."""
        header = _header_length(pages["files0"])
        if not header or not pages.keys() >= (names := Ledger.page_lengths(pages["files0"]).keys()):
            return None
        array = np.concatenate([pages[it] for it in names])
        words = array.tolist()
        version, length = _format_and_length(array)
        order, contents, layout, switch, count, is_planned = words[2:_OLD_HEADER]
        sampled, is_partial, followed = words[_OLD_HEADER:header][:3] or (0, 0, 0)
        unused, fixed = _SAMPLE_WORDS_BY_OLD_FORMAT.get(version, 0), len(Entry._fields) - 1
        at, entries = header + 2 * count, []
        columns, at = tuple(words[at : at + sampled]), at + sampled + unused
        while at < length:
            end = at + fixed + (1 + words[at + fixed] if version == _FORMAT else 0)
            entries.append(Entry._make([*words[at : at + fixed], tuple(words[at + fixed + 1 : end])]))
            at = end + unused
        # Release 0.3 began a ledger after 0.2 with no sign of it. Only `only_new` would have shown that.
        is_partial = is_partial or (version != _FORMAT and switch < 0)
        rest = bool(is_planned), OLD_SAMPLES if unused else columns, bool(is_partial), followed
        return Ledger(order, contents, layout, switch, Ledger.meanings_in(array), entries, *rest)


def _format_and_length(first_page: np.ndarray) -> list[int]:
    start = first_page[:2].tolist()
    return first_page[_HEADER - 2 : _HEADER].tolist() if start == _GUARD else start


def _header_length(first_page: np.ndarray) -> int:
    """0 if the page is of no ledger."""
    version = _format_and_length(first_page)[0]
    return _HEADER if version == _FORMAT else _OLD_HEADER if version in _SAMPLE_WORDS_BY_OLD_FORMAT else 0


def kind_in(meanings: dict[int, int], column: tuple[str, str]) -> str | None:
    """What a column, given by its name and role, was taken for."""
    code = meanings.get(hash_of(column))
    return None if code is None else code.to_bytes(8, "little").rstrip(b"\0").decode()


def match(known: list[Entry], wanted: list[Entry], are_small: list[bool]) -> list[int | None]:
    """For each wanted file, the index of the known one that it is, or that only its data could tell it from.

    Files may have been moved or renamed. A small one with other bytes, at another path, is another file.
    """
    found: list[int | None] = [None] * len(wanted)
    taken: set[int | None] = set()

    def pair(first: int, end: int, candidates: Iterable[int]) -> None:
        free: dict[object, collections.deque[int]] = collections.defaultdict(collections.deque)
        for index, entry in enumerate(known):
            if index not in taken:
                free[entry[first:end]].append(index)
        for at in candidates:
            if found[at] is None and (same := free.get(wanted[at][first:end])):
                found[at] = same.popleft()
                taken.add(found[at])

    pair(0, 3, range(len(wanted)))
    pair(1, 3, range(len(wanted)))
    pair(0, 2, range(len(wanted)))
    pair(1, 2, (at for at, is_small in enumerate(are_small) if not is_small))
    return found
