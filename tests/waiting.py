"""Waiting for a cluster to get somewhere."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

T = TypeVar("T")

PATIENCE_SECONDS = 120
"""Only a guard against hangs."""


def eventually(probe: Callable[[], T], seconds: float = PATIENCE_SECONDS, interval: float = 0.05) -> T:
    """The first true value of `probe`."""
    deadline = time.monotonic() + seconds
    while not (value := probe()):
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(interval)
    return value


def in_a_thread(action):
    """Waits for it. A loop takes it for another client's work, and not for its own callback's."""
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(action).result()
