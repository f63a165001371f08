"""One curve for each scalar in a TensorBoard folder, however many loops, programs and nights add to it.

TensorBoard forgets every point from a step on when it is told that training has gone back there, and some
of its readers follow only the newest file. So writers take turns to add to one file, each loop's points
follow those that the folder has, and a small file beside the events says where that is.
"""

from __future__ import annotations

import contextlib
import fcntl
import json
import os
import re
import secrets
import threading
import time
import weakref
from collections.abc import Iterator, Mapping
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import ClassVar, NamedTuple

from stepwise._fit.events import EventFile

FLUSH_SECONDS = 2.0
PLACE_FILE = "stepwise-curves.json"
LOCK_FILE = ".stepwise-curves.lock"


@dataclass
class _Place:
    """Where the curves end, and which loop wrote their last stretch."""

    loop: str = ""
    start: int = 0
    """The first step of that stretch."""
    offset: int = 0
    """What is added to the index of one of its batches to give the step."""
    end: int = 0
    """The step after the last point."""
    file: str = ""
    """The name of the file that has that point."""
    size: int = 0
    """Its length, unless a crash has cut it short."""

    def step_of(self, loop: str, index: int) -> int:
        """Where a loop's batch goes. That is before the end if the loop has gone back."""
        if loop != self.loop:
            self.loop, self.start, self.offset = loop, self.end, self.end - index
        self.offset = max(self.offset, self.start - index)
        return self.offset + index


class _Points(NamedTuple):
    batch: tuple[str, int] | None
    """A loop and an index, or None if they go with the last batch so far."""
    values: Mapping[str, float]
    wall_time: float


class Curves:
    """This process's points for one folder. Get it with `Curves.of`, so that they keep their order."""

    _open: ClassVar[weakref.WeakValueDictionary[Path, Curves]] = weakref.WeakValueDictionary()
    _lock = threading.RLock()

    @classmethod
    def of(cls, folder: str | os.PathLike[str]) -> Curves:
        # A `Path` keeps only one of an address's two slashes.
        if re.match(r"[a-z][a-z0-9]+:/", os.fspath(folder)):
            raise ValueError("logdir must be a local folder, not the address of a bucket or a server")
        with cls._lock:
            path = Path(folder).resolve()
            return cls._open.get(path) or cls._open.setdefault(path, cls(path))

    def __init__(self, folder: Path) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self._folder, self._flushed = folder, 0.0
        self._unwritten: list[_Points] = []

    def add(self, loop: str, index: int, values: Mapping[str, float]) -> None:
        """The points of a loop's batch. If it has gone back, they replace its own from that batch on."""
        with self._lock:
            self._unwritten.append(_Points((loop, index), values, time.time()))
            if time.monotonic() - self._flushed >= FLUSH_SECONDS:
                self.flush()

    def add_at_end(self, values: Mapping[str, float]) -> None:
        """Points that belong with the last batch so far, such as an evaluation's."""
        with self._lock:
            self._unwritten.append(_Points(None, values, time.time()))
            self.flush()

    def flush(self) -> None:
        """Until this, nothing is written."""
        with self._lock:
            points, self._unwritten = self._unwritten, []
            if points:
                with _turn_in(self._folder):
                    _write(self._folder, points)
            self._flushed = time.monotonic()


@contextlib.contextmanager
def _turn_in(folder: Path) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        # Some file systems have no locks, and one writer needs none.
        with contextlib.suppress(OSError):
            lock = stack.enter_context((folder / LOCK_FILE).open("a"))
            fcntl.flock(lock, fcntl.LOCK_EX)
            # A fork may have the file open, so closing it is not enough.
            stack.callback(fcntl.flock, lock, fcntl.LOCK_UN)
        yield


def _write(folder: Path, points: list[_Points]) -> None:
    place = _read(folder / PLACE_FILE)
    if (events := EventFile.reopen(folder / Path(place.file).name, place.size)) is None:
        events = EventFile.begin(folder)
        # Some readers take the first of these for the start of training, and forget nothing.
        events.restart(place.end)
    for batch, values, wall_time in points:
        step = max(place.end - 1, 0) if batch is None else place.step_of(*batch)
        if batch is not None:
            if step < place.end:
                events.restart(step)
            place.end = step + 1
        events.scalars(step, values, wall_time)
    # The place goes first, so that a crash leaves no point beyond it.
    place.file, place.size = events.path.name, events.size
    draft = folder / f".{secrets.token_hex(4)}.{PLACE_FILE}"
    draft.write_text(json.dumps(asdict(place)))
    draft.replace(folder / PLACE_FILE)
    events.flush()


def _read(path: Path) -> _Place:
    """A folder may hold events and no sound record of their end: another program's, or after a power cut."""
    try:
        return _Place(**json.loads(path.read_text()))
    except (FileNotFoundError, ValueError, TypeError):
        return _Place(end=EventFile.end_of(path.parent))
