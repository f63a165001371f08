"""The threads that settle a connection's futures, and that run their callbacks."""

from __future__ import annotations

import logging
import queue
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any

from stepwise import _core
from stepwise._session.cancellable import POLL_SECONDS

STUCK_SECONDS = 2.0
"""After settling one future for this long, a session's thread is taken to wait for a signal's handler."""

Callbacks = list[Callable[[Future], object]]


class Settler:
    """Settles futures in order on one thread. Users' callbacks run on another, so they may wait for any call.

    The first thread needs each future's lock. A signal's handler may interrupt the code that holds that lock,
    and then make a call of its own. So a future whose lock is not to be had is left to a thread of its own.
    The handler may keep a waiter's lock too, so whoever waits for a call settles it if the first is stuck.
    """

    def __init__(self, native: _core.Connection) -> None:
        self._native = native
        self._busy_since: float | None = None
        self._set_aside: list[threading.Thread] = []
        self._callbacks: queue.SimpleQueue[tuple[Future, Callbacks] | None] = queue.SimpleQueue()
        self._settling = threading.Thread(target=self._settle_all, name="stepwise-futures", daemon=True)
        self._calling = threading.Thread(target=self._call_all, name="stepwise-callbacks", daemon=True)
        self._settling.start()
        self._calling.start()

    def call_back(self, future: Future, callbacks: Callbacks) -> None:
        self._callbacks.put((future, callbacks))

    def stand_in(self, call: Future) -> bool:
        """Settles a call on this thread, if its outcome has come and is held up. Says whether it did."""
        return self._is_stuck() and self._settle(self._native.take(call))

    def join(self) -> None:
        """Waits for the calls of a sealed connection, and then for their callbacks."""
        while self._settling.is_alive():
            if self._is_stuck() and self._native.has_ended():
                return
            self._settling.join(POLL_SECONDS)
        if threading.current_thread() is not self._calling:
            self._calling.join()

    def _is_stuck(self) -> bool:
        since = self._busy_since
        return since is not None and time.monotonic() - since >= STUCK_SECONDS

    # No loop below names a future, which would keep its session alive during the next wait.
    def _settle_all(self) -> None:
        while self._settle_in_turn(self._native.finished()):
            pass
        self._busy_since = time.monotonic()
        for thread in self._set_aside:
            thread.join()
        self._busy_since = None
        self._callbacks.put(None)

    def _settle_in_turn(self, finished: tuple[Any, ...] | None) -> bool:
        if finished is None:
            return False
        self._busy_since, lock = time.monotonic(), finished[0]._condition
        if lock.acquire(timeout=STUCK_SECONDS):
            try:
                self._settle(finished)
            finally:
                lock.release()
        else:
            self._set_aside.append(threading.Thread(target=self._settle, args=(finished,), daemon=True))
            self._set_aside[-1].start()
        self._busy_since = None
        return True

    def _settle(self, finished: tuple[Any, ...] | None) -> bool:
        if finished is not None:
            finished[0]._settle(*finished[1:])
        return finished is not None

    def _call_all(self) -> None:
        while _call(self._callbacks.get()):
            pass


def _call(due: tuple[Future, Callbacks] | None) -> bool:
    if due is None:
        return False
    future, callbacks = due
    for callback in callbacks:
        try:
            callback(future)
        except BaseException:  # Even `sys.exit` must not keep later callbacks from running.
            logging.getLogger("concurrent.futures").exception("exception calling callback for %r", future)
    return True
