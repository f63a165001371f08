"""Clients that each work in a thread of their own."""

import contextlib
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from typing import TypeVar

Client = TypeVar("Client")


@contextlib.contextmanager
def at_work(
    clients: Iterable[Client], work: Callable[[Client, threading.Event], None], patience: float | None = None
) -> Iterator[None]:
    """Each works until its event is set, as the block ends. One that outlasts `patience` is left behind."""
    stop = threading.Event()
    threads = [threading.Thread(target=work, args=(client, stop), daemon=True) for client in clients]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        stop.set()
    stopped = time.monotonic()
    for thread in threads:
        thread.join(None if patience is None else max(0, stopped + patience - time.monotonic()))
