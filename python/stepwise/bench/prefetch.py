"""Feeds made ahead of need."""

from __future__ import annotations

from collections.abc import Callable
from concurrent.futures import Executor, Future

from stepwise.bench.job import Feeds


class Prefetcher:
    """`make`, with the next few indices under way on other threads. They may be asked for in any order."""

    def __init__(self, make: Callable[[int], Feeds], pool: Executor, depth: int) -> None:
        self._make, self._pool, self._depth = make, pool, depth
        self._ahead: dict[int, Future[Feeds]] = {}

    def __call__(self, index: int) -> Feeds:
        wanted = range(index, index + self._depth + 1)
        self._ahead = {n: self._ahead.get(n) or self._pool.submit(self._make, n) for n in wanted}
        return self._ahead.pop(index).result()
