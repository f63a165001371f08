"""One curve for each scalar in a TensorBoard folder, however many loops and nights add to it.

TensorBoard forgets every point from a step on when it is told that training has gone back there. So each
loop's points follow those that the folder has, and a small file beside the events says where that is.
"""

from __future__ import annotations

import json
import os
import secrets
import threading
import time
import weakref
from collections.abc import Mapping
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import ClassVar

from stepwise._fit.events import EventFile

FLUSH_SECONDS = 2.0
PLACE_FILE = "stepwise-curves.json"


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


class Curves:
    """The writer of one folder. Get it with `Curves.of`, since readers follow only the newest file."""

    _open: ClassVar[weakref.WeakValueDictionary[Path, Curves]] = weakref.WeakValueDictionary()
    _lock = threading.RLock()

    @classmethod
    def of(cls, folder: str | os.PathLike[str]) -> Curves:
        with cls._lock:
            path = Path(folder).resolve()
            return cls._open.get(path) or cls._open.setdefault(path, cls(path))

    def __init__(self, folder: Path) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self._path, self._events = folder / PLACE_FILE, EventFile(folder)
        self._place, self._flushed = _read(self._path), 0.0
        self._has_begun = False

    def add(self, loop: str, index: int, values: Mapping[str, float]) -> None:
        """The points of a loop's batch. If it has gone back, they replace its own from that batch on."""
        with self._lock:
            place = self._place
            if loop != place.loop:
                place.loop, place.start, place.offset = loop, place.end, place.end - index
            place.offset = max(place.offset, place.start - index)
            step = place.offset + index
            if not self._has_begun:
                # Some readers take the first of these for the start of training, and forget nothing.
                self._events.restart(place.end)
                self._has_begun = True
            if step < place.end:
                self._events.restart(step)
            self._events.scalars(step, values)
            place.end = step + 1
            if time.monotonic() - self._flushed >= FLUSH_SECONDS:
                self.flush()

    def add_at_end(self, values: Mapping[str, float]) -> None:
        """Points that belong with the last batch so far, such as an evaluation's."""
        with self._lock:
            self._events.scalars(max(self._place.end - 1, 0), values)
            self.flush()

    def flush(self) -> None:
        """Until this, nothing is written."""
        with self._lock:
            # The place goes first, so that a crash leaves no point beyond it.
            draft = self._path.with_name(f".{secrets.token_hex(4)}.{PLACE_FILE}")
            draft.write_text(json.dumps(asdict(self._place)))
            draft.replace(self._path)
            self._events.flush()
            self._flushed = time.monotonic()


def _read(path: Path) -> _Place:
    """A folder may hold events and no sound record of their end: another program's, or after a power cut."""
    try:
        return _Place(**json.loads(path.read_text()))
    except (FileNotFoundError, ValueError, TypeError):
        return _Place(end=EventFile.end_of(path.parent))
