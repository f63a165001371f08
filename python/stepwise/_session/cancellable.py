"""The future of a submitted step."""

from __future__ import annotations

import threading
from collections.abc import Callable
from concurrent.futures import Future, wait
from typing import Any

from stepwise import _core
from stepwise.errors import Cancelled


class Cancellable(Future):
    """A future whose work has begun, and so can be taken back only by whoever is doing it."""

    def __init__(self) -> None:
        super().__init__()
        self.set_running_or_notify_cancel()
        self._ask_to_stop: Callable[[], None] | None = None
        self._settled_by: threading.Thread | None = None

    def cancel(self) -> bool:
        """Takes the step back unless it has committed, and waits to learn which.

        True means that it was not applied, and `result()` raises `sw.Cancelled`. Later steps still run.
        In a future's callback it cannot wait, and only asks.
        """
        abandon(self)
        if self._ask_to_stop is not None and threading.current_thread() is not self._settled_by:
            self.exception()
        return self.cancelled()

    def cancelled(self) -> bool:
        return self.done() and isinstance(Future.exception(self), Cancelled)


class Background(Cancellable):
    """A step of the serial session, which runs on a thread of its own once some earlier ones have ended."""

    def __init__(self, work: Callable[[_core.Stop], Any], earlier: list[Future]) -> None:
        super().__init__()
        self._stop, self._claim = _core.Stop(), threading.Lock()
        self._ask_to_stop = self._withdraw
        self._settled_by = threading.Thread(target=self._run, args=(work, earlier), daemon=True)
        self._settled_by.start()

    def _run(self, work: Callable[[_core.Stop], Any], earlier: list[Future]) -> None:
        wait(earlier)
        if self._claim.acquire(blocking=False):
            try:
                self.set_result(work(self._stop))
            except BaseException as error:  # A native panic is no `Exception`, and must not hang the caller.
                self.set_exception(error)

    def _withdraw(self) -> None:
        self._stop.set()
        if self._claim.acquire(blocking=False):
            self.set_exception(Cancelled("the step was cancelled, and was not applied"))


def wait_or_cancel(future: Future, timeout: float | None) -> Any:
    """The future's result. It is cancelled if that takes too long, or if the wait is interrupted."""
    try:
        wait([future], timeout)
    finally:
        abandon(future)
    return future.result()


def abandon(future: Future) -> None:
    """Asks for a step to be cancelled, and does not wait."""
    if isinstance(future, Cancellable) and future._ask_to_stop is not None and not future.done():
        future._ask_to_stop()
