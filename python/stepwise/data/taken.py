"""What a workspace remembers of the files that a followed dataset has taken.

It is a log of JSON lines, in the variables `NAME/taken-0`, `NAME/taken-1` and so on. `NAME/taken` has its
length and a hash of all of it, so a step that adds a record can check that it knew every one before.
`NAME/queue` repeats the few records that have batches left, which is all that a training step reads.
"""

from __future__ import annotations

import bisect
import hashlib
import itertools
import json
from collections.abc import Iterable, Iterator
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np

from stepwise.data.survey import File
from stepwise.errors import InvalidRequest

if TYPE_CHECKING:
    from stepwise._session.base import Session

QUEUE_WORDS = 8192
"""The int64 words in a followed dataset's queue. A step sends only those that are in use."""
_FIRST_PAGE_WORDS, _LARGEST_PAGE_WORDS = 1 << 14, 1 << 22
"""Each page of a followed dataset's log is four times as long as the one before, between these."""
_FORMAT = 1


Spelling = tuple[str, str, tuple[str, ...]]
"""A column's name in the program, its name in a file, and all there that differ from that only in case."""


class Record(NamedTuple):
    """With batches it is a *segment*: files that are shuffled and read together, as an epoch's are."""

    first: int
    """The position of its first batch, which is the end of the record before."""
    batches: int = 0
    files: tuple[File, ...] = ()
    """Without batches, these are passed over. Each one's digest is of its partitions, footer and ends."""
    excused: tuple[str, ...] = ()
    """Known files that are no longer there, and are not missed."""
    meanings: tuple[tuple[int, int], ...] = ()
    """Those that it adds to a ledger's."""
    sampled: tuple[int, ...] = ()
    """If any, the columns that all later samples are of. Earlier ones are void. It then has no batches."""
    samples: tuple[tuple[int | None, str], ...] = ()
    """Files' digests, each with its sample in Base64."""
    folder: str = ""
    """If any, the folder that is now followed, from which names are paths. It then has no batches."""
    nightly: tuple[tuple[int, int, bool], ...] = ()
    """A ledger's files that the folder lacked: each one's footer and contents, and if it was finished."""
    spellings: tuple[Spelling, ...] = ()
    """Those that no earlier record has."""
    source: tuple[Any, ...] = ()
    """If any, how far a table's log has been followed, as a `Source`."""

    @property
    def end(self) -> int:
        return self.first + self.batches

    @staticmethod
    def decode(line: bytes) -> Record:
        first, batches, files, *rest = json.loads(line)
        return Record(first, batches, tuple(map(File._make, files)), *map(_frozen, rest))


def _frozen(value: Any) -> Any:
    return tuple(map(_frozen, value)) if isinstance(value, list) else value


class Head(NamedTuple):
    """The variable `NAME/taken` holds these numbers."""

    words: int = 0
    chain: int = 0
    format: int = _FORMAT


def _line(value: object) -> bytes:
    """JSON that fills whole words."""
    text = json.dumps(value, separators=(",", ":")).encode()
    return text + b" " * (-(len(text) + 1) % 8) + b"\n"


def pages(start: int, stop: int) -> Iterator[tuple[str, int, range]]:
    """Those that hold these words: the end of each one's name, its length, and which of its own they are."""
    first = 0
    for number in itertools.count():
        if first >= stop or start >= stop:
            return
        length = min(_FIRST_PAGE_WORDS << 2 * number, _LARGEST_PAGE_WORDS)
        if first + length > start:
            yield f"taken-{number}", length, range(max(start - first, 0), min(stop - first, length))
        first += length


class Log:
    """Records in order. One thread may append while another reads those before."""

    def __init__(self) -> None:
        self.records: list[Record] = []
        self.heads = [Head()]
        """That of the first so many records."""

    def append(self, record: Record, line: bytes | None = None) -> None:
        assert not self.records or record.first == self.records[-1].end, "records leave no gap"
        line, (words, chain, _) = line or _line(record), self.heads[-1]
        digest = hashlib.sha256(chain.to_bytes(8, "little", signed=True) + line).digest()
        self.heads.append(Head(words + len(line) // 8, int.from_bytes(digest[:8], "little", signed=True)))
        self.records.append(record)

    def with_tail(self, count: int, tail: Iterable[Record] = ()) -> Log:
        """Its first so many records, and then these."""
        log = Log()
        log.records, log.heads = self.records[:count], self.heads[: count + 1]
        for record in tail:
            log.append(record)
        return log

    def count_at(self, head: Head) -> int | None:
        """How many of its records a log with this head has, if it has no others."""
        count = bisect.bisect_left(self.heads, head)
        return count if self.heads[count : count + 1] == [head] else None

    def end(self, count: int | None = None) -> int:
        """The position after the last batch of the first so many records, or of all."""
        count = len(self.records) if count is None else count
        return self.records[count - 1].end if count else 0

    def unread_from(self, position: int) -> int:
        """How many records have no batch from this position on, and come before all that do."""
        return bisect.bisect_right(self.records, position, key=lambda it: it.end)

    def words(self, start: int, stop: int) -> np.ndarray:
        """Those of these records."""
        return np.frombuffer(b"".join(map(_line, self.records[start:stop])), "<i8")

    def queue(self, count: int, position: int, compare_times: bool) -> np.ndarray:
        """The end of the first so many records, the length of the rest, and their segments that are left."""
        parts = []
        for record in (it for it in self.records[self.unread_from(position) : count] if it.batches):
            files = _line([[*it[:3], it.stamp if compare_times else None] for it in record.files])
            parts += [np.array([record.first, record.end, len(files) // 8]), np.frombuffer(files, "<i8")]
        return np.concatenate([[self.end(count), sum(map(len, parts))], *parts], dtype=np.int64)

    @staticmethod
    def read(session: Session, folder: str, known: Log | None = None) -> Log:
        """That of the variables under a name. Nothing more is read if it is the start of a known one."""
        last = None
        while (head := Head(*session.read(f"{folder}/taken").tolist())) != last:
            if head.format != _FORMAT:
                raise InvalidRequest(f"{folder}/taken was written by a later release, so use that one")
            if known and (count := known.count_at(head)) is not None:
                return known.with_tail(count)
            parts = (session.read(f"{folder}/{it}", slice(rows.stop)) for it, _, rows in pages(0, head.words))
            log = Log()
            try:
                for line in b"".join(it.tobytes() for it in parts).splitlines(keepends=True):
                    log.append(Record.decode(line), line)
            except (ValueError, TypeError):
                pass
            if log.heads[-1] == head:
                return log
            # Another session may have put files back meanwhile.
            last = head
        raise InvalidRequest(
            f"the variables {folder}/taken-N do not agree with {folder}/taken, so it is not known which "
            "files have been trained on. Restore a checkpoint"
        )
