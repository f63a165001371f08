"""Which batch each of a prediction's steps scores, and which file it asks the writer for. It does no I/O.

The writer may lose what it holds at any time. A file is then scored again, which gives the same rows.
"""

from __future__ import annotations

from collections import Counter, deque
from collections.abc import Iterable
from typing import NamedTuple

MOST_OPEN_FILES = 3
"""A prediction has so many files being scored or written at once."""
_LACKING, _WRITTEN = 0, 2


class Order(NamedTuple):
    """The numbers that a step is fed. See `graph::ops::WriteOrder`."""

    batch: int = -1
    file: int = -1
    first: int = 0
    end: int = 0
    hash: int = 0


class Filing:
    def __init__(self, files: Iterable[int], batches: int, batches_a_file: int) -> None:
        self._unscored, self._batches, self._size = deque(files), batches, batches_a_file
        self._next: deque[int] = deque()
        """The batches of the last file to have been opened, which have yet to be submitted."""
        self._hashes: dict[int, list[int]] = {}
        """Those that have been heard of each open file."""
        self._asked: deque[Order] = deque()
        """For the files that have been accepted, in turn."""
        self.losses = Counter[int]()
        """How often the writer has lost each file, since it last wrote any."""

    def __bool__(self) -> bool:
        """Whether any file is still to be written."""
        return bool(self._unscored or self._hashes)

    def batches_of(self, file: int) -> range:
        return range(file * self._size, min((file + 1) * self._size, self._batches))

    def order(self, is_idle: bool) -> Order | None:
        """The next step's. One that scores nothing goes only when no other is under way."""
        if not self._next and self._unscored and len(self._hashes) < MOST_OPEN_FILES:
            file = self._unscored.popleft()
            self._hashes[file] = []
            self._next.extend(self.batches_of(file))
        if not self._next and not (is_idle and self._asked):
            return None
        self._asked.rotate()
        asked = self._asked[0] if self._asked else Order()
        return asked._replace(batch=self._next.popleft() if self._next else -1)

    def note(self, order: Order, hash: int, state: int) -> tuple[int | None, int | None]:
        """Takes in a step's answer. Gives any file that is now wholly scored, and any that is now written."""
        asked, written = order._replace(batch=-1), None
        if asked in self._asked and state in (_LACKING, _WRITTEN):
            self._asked.remove(asked)
            del self._hashes[asked.file]
            if state == _WRITTEN:
                written = asked.file
                self.losses.clear()
            else:
                self.losses[asked.file] += 1
                self._unscored.appendleft(asked.file)
        if order.batch < 0:
            return None, written
        (hashes := self._hashes[file := order.batch // self._size]).append(hash)
        return file if len(hashes) == len(self.batches_of(file)) else None, written

    def accept(self, file: int) -> None:
        """Has it written, now that its batches are known to have had the right weights."""
        batches, total = self.batches_of(file), (sum(self._hashes[file]) + 2**63) % 2**64 - 2**63
        self._asked.append(Order(-1, file, batches.start, batches.stop, total))
