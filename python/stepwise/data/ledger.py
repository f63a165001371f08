"""What a workspace remembers of the files that it has read under one dataset's name.

It is kept in the variables `NAME/files0`, `NAME/files1` and so on, and is written only by the step that takes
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
"""The int64 words in each of the variables. A file takes six, and its sample."""
SAMPLE_WORDS = 16
"""The most rows in a sample. The list of its columns has as much room."""
_SAMPLE_WORDS_BY_FORMAT = {1: 0, 2: SAMPLE_WORDS}
"""A ledger without samples has format 1."""
_HEADER = 8

Sample = tuple[int, ...]
"""A hash of each of a file's first rows, and then of its rarest."""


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


class Entry(NamedTuple):
    """One file, mostly as hashes."""

    path: int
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

    @staticmethod
    def pages_in(first_page: np.ndarray) -> int:
        return -(-int(first_page[1]) // PAGE)

    def encode(self) -> np.ndarray:
        """A row for each page. The files come last, and new ones after old, so that few pages change."""
        version = 2 if self.sampled_columns else 1
        zeroes = (0,) * _SAMPLE_WORDS_BY_FORMAT[version]
        columns = self.sampled_columns + zeroes[len(self.sampled_columns) :]
        entries = (it[:-1] + it.sample + zeroes[len(it.sample) :] for it in self.entries)
        body = [word for row in (*self.meanings.items(), columns, *entries) for word in row]
        words = [version, _HEADER + len(body), *self[:4], len(self.meanings), self.is_planned, *body]
        return np.array(words + [0] * (-len(words) % PAGE), np.int64).reshape(-1, PAGE)

    @staticmethod
    def meanings_in(first_page: np.ndarray) -> dict[int, int]:
        """Those of the first 508 columns."""
        count = int(first_page[_HEADER - 2]) if first_page[0] in _SAMPLE_WORDS_BY_FORMAT else 0
        return dict(first_page[_HEADER:].reshape(-1, 2)[:count].tolist())

    @staticmethod
    def decode(pages: np.ndarray) -> Ledger | None:
        words = pages.ravel()
        version, length, order, contents, layout, switch, count, is_planned = words[:_HEADER].tolist()
        if (sampled := _SAMPLE_WORDS_BY_FORMAT.get(version)) is None:
            return None
        meanings, columns, entries = np.split(words[_HEADER:length], [2 * count, 2 * count + sampled])
        fixed = len(Entry._fields) - 1
        rows = [
            Entry._make([*row[:fixed], tuple(filter(None, row[fixed:]))])
            for row in entries.reshape(-1, fixed + sampled).tolist()
        ]
        kinds = dict(meanings.reshape(-1, 2).tolist())
        sampled_columns = tuple(filter(None, columns.tolist()))
        return Ledger(order, contents, layout, switch, kinds, rows, bool(is_planned), sampled_columns)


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

    pair(0, 2, range(len(wanted)))
    pair(1, 3, range(len(wanted)))
    pair(1, 2, (at for at, is_small in enumerate(are_small) if not is_small))
    return found
