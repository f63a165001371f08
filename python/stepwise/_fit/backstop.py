"""Saves while the loop cannot, because its thread is waiting in the program's own code."""

from __future__ import annotations

import contextlib
import math
import threading
import time
from collections.abc import Callable, Iterator

from stepwise._session.base import Session
from stepwise._session.records import Checkpoint
from stepwise.errors import Error

LOOKS_A_PERIOD = 4
"""How often in each period between saves it looks whether the loop is waiting."""
SHORTEST_LOOK_SECONDS = 0.05
"""It looks no more often than this, however short the period."""


class Backstop:
    """That of one call of `sw.fit`, which is inside it while it waits for a batch or a callback.

    Batches are drawn on the loop's own thread, since an iterator may depend on that. The backstop's saves are
    like those of any other thread of the program, and the loop meets any failure of theirs in its own.
    """

    def __init__(self, session: Session, seconds: float, on_saved: Callable[[Checkpoint], None]) -> None:
        self._session, self._seconds, self._on_saved = session, seconds, on_saved
        self._waiting_since = math.inf
        self._ended = threading.Event()
        self.submitted = 0
        """It grows whenever the loop may have more steps to save."""

    def __enter__(self) -> None:
        self._waiting_since = time.monotonic()

    def __exit__(self, *_: object) -> None:
        self._waiting_since = math.inf

    @contextlib.contextmanager
    def watching(self) -> Iterator[None]:
        thread = threading.Thread(target=self._watch, name="stepwise-fit-saves", daemon=True)
        if self._seconds < math.inf:
            thread.start()
        try:
            yield
        finally:
            self._ended.set()

    def _watch(self) -> None:
        look = min(max(self._seconds / LOOKS_A_PERIOD, SHORTEST_LOOK_SECONDS), threading.TIMEOUT_MAX)
        saved, tried_at = 0, -math.inf
        while not self._ended.wait(look):
            submitted, now = self.submitted, time.monotonic()
            if submitted > saved and now - max(self._waiting_since, tried_at) >= self._seconds:
                tried_at = now
                with contextlib.suppress(Error):
                    self._on_saved(self._session.start_save().result())
                    saved = submitted
