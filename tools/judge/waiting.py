"""Waiting, for a condition or for a time."""

import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any

from harness.inject import Heal

SETTLE_SECONDS = 180
"""How long a client goes on trying a call that must succeed in the end."""
PATIENCE = SETTLE_SECONDS + 60
"""How long a client may then take to stop."""


def wait_until(holds: Callable[[], object], seconds: float, pause: float = 0.2) -> bool:
    deadline = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > deadline:
            return False
        time.sleep(pause)
    return True


def hold(heal: Heal, seconds: float) -> None:
    time.sleep(seconds)
    heal()


def in_background(work: Callable[[], Any]) -> Future:
    """Unlike an executor's thread, this one may hang for good."""
    future: Future = Future()

    def run() -> None:
        try:
            future.set_result(work())
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    return future
