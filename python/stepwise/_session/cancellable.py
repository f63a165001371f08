"""The future of a submitted step."""

from __future__ import annotations

import contextlib
import math
import os
import threading
import time
import weakref
from collections.abc import Callable
from concurrent.futures import Future, wait
from typing import Any

from stepwise import _core
from stepwise.errors import Cancelled, OutcomeUnknown

_FUTURES: weakref.WeakSet[Cancellable] = weakref.WeakSet()
"""Every future of this process, for a fork to settle."""

POLL_SECONDS = 0.05
"""How often a wait for a future looks at whether the thread that should settle it is stuck."""


class Cancellable(Future):
    """A future whose work has begun, and so can be taken back only by whoever is doing it."""

    _done_callbacks: list[Callable[[Future], object]]

    def __init__(self, key: str | None = None) -> None:
        super().__init__()
        _FUTURES.add(self)
        self._key = key
        self.set_running_or_notify_cancel()
        self._ask_to_stop: Callable[[], None] | None = None

    def result(self, timeout: float | None = None) -> Any:
        self.exception(timeout)
        return super().result()

    def exception(self, timeout: float | None = None) -> BaseException | None:
        ends_within(self, timeout)
        return super().exception(0)

    def cancel(self) -> bool:
        """Takes the step back unless it has committed, and waits to learn which.

        True means that it was not applied, and `result()` raises `sw.Cancelled`. Later steps still run.
        """
        abandon(self)
        if self._ask_to_stop is not None:
            self.exception()
        return self.cancelled()

    def cancelled(self) -> bool:
        return self.done() and isinstance(Future.exception(self), Cancelled)

    def _wait_briefly(self, seconds: float) -> None:
        try:
            with contextlib.suppress(TimeoutError):
                Future.exception(self, seconds)
        except RuntimeError as error:
            # Ctrl-C can keep `Condition.wait` from taking its lock again, whose release then fails.
            if isinstance(error.__context__, KeyboardInterrupt):
                raise error.__context__ from None
            raise

    def _settle_in_fork(self) -> None:
        """Ends the copy that a forked process has, since the thread that would have is not there."""
        # A thread of the parent's may hold the lock, and the waiters and callbacks are the parent's too.
        self._condition, self._waiters = threading.Condition(), []
        self._done_callbacks = []
        self._ask_to_stop = None
        if not self.done():
            message = (
                "the call was made before this process was forked, and only the parent learns its outcome"
            )
            self.set_exception(OutcomeUnknown(message, self._key))


def _settle_all_in_fork() -> None:
    for future in list(_FUTURES):
        future._settle_in_fork()


os.register_at_fork(after_in_child=_settle_all_in_fork)


class Background(Cancellable):
    """A step of the serial session, which runs on a thread of its own once some earlier ones have ended."""

    def __init__(self, work: Callable[[_core.Stop], Any], earlier: list[Background]) -> None:
        super().__init__()
        self._stop, self._claim = _core.Stop(), threading.Lock()
        self._ask_to_stop = self._withdraw
        # Later steps wait for this and not for the future, whose lock a signal's handler may be keeping.
        self._ended = ended = threading.Event()
        self.add_done_callback(lambda _: ended.set())
        threading.Thread(target=self._run, args=(work, earlier), daemon=True).start()

    def _run(self, work: Callable[[_core.Stop], Any], earlier: list[Background]) -> None:
        for future in earlier:
            future._ended.wait()
        if self._claim.acquire(blocking=False):
            try:
                self.set_result(work(self._stop))
            except BaseException as error:  # A native panic is no `Exception`, and must not hang the caller.
                self.set_exception(error)

    def _withdraw(self) -> None:
        self._stop.set()
        if self._claim.acquire(blocking=False):
            self.set_exception(Cancelled("the step was cancelled, and was not applied"))


def ends_within(future: Future, timeout: float | None) -> bool:
    """Waits for a future, without looking at its outcome. Unlike `wait`, it is safe in a signal's handler."""
    if not isinstance(future, Cancellable):
        return not wait([future], timeout).not_done
    deadline = math.inf if timeout is None else time.monotonic() + timeout
    while not future.done():
        left = deadline - time.monotonic()
        future._wait_briefly(max(0, min(left, POLL_SECONDS)))
        if left <= POLL_SECONDS:
            break
    return future.done()


def wait_or_cancel(future: Future, timeout: float | None) -> Any:
    """The future's result. It is cancelled if that takes too long, or if the wait is interrupted."""
    try:
        ends_within(future, timeout)
    finally:
        abandon(future)
    return future.result()


def abandon(future: Future) -> None:
    """Asks for a step to be cancelled, and does not wait."""
    if isinstance(future, Cancellable) and future._ask_to_stop is not None and not future.done():
        future._ask_to_stop()
