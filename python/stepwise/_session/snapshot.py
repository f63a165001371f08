"""A workspace as of one step, read a chunk at a time."""

from __future__ import annotations

import math
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import Future, ThreadPoolExecutor

import numpy as np

from stepwise._session.records import VariableInfo

CHUNK_BYTES = 1 << 20
"""A task copies a chunk between two steps, so it must be too small to hold them up."""
STRIPES = 4
"""A sharded variable is read at this many places at once, so that several machines share the work."""
THREADED_BYTES = 32 << 20
"""The chunks of a read of this size are used on several threads."""
THREADS = 8
"""How many those are."""

Rows = range | np.ndarray
"""Consecutive rows, or int64 ids. A scalar is row 0."""
Scope = Mapping[str, range]
"""The rows that a snapshot is to keep, by their variables' names."""
ALL_ROWS = range(2**62)


def span_of(rows: Rows) -> range:
    if isinstance(rows, range):
        return rows
    return range(int(rows.min()), int(rows.max()) + 1) if rows.size else range(0)


def row_cost(info: VariableInfo) -> int:
    """The bytes that reading a row moves. An id takes eight, which may be more than its row."""
    return max(8, math.prod(info.shape[1:]) * info.dtype.itemsize)


def shaped(values: np.ndarray, info: VariableInfo, rows: Rows) -> np.ndarray:
    """A list of rows, in the shape in which they were asked for."""
    if isinstance(rows, range):
        return values if info.shape else values.reshape(())
    return values.reshape((*rows.shape, *info.shape[1:]))


class Snapshot(ABC):
    """Holds still while steps go on."""

    variables: list[VariableInfo]

    def read(self, info: VariableInfo, rows: Rows) -> np.ndarray:
        ids = rows if isinstance(rows, range) else rows.ravel()
        values = np.empty((len(ids), *info.shape[1:]), info.dtype)
        self.hand_out(info, ids, lambda start, chunk: np.copyto(values[start : start + len(chunk)], chunk))
        return shaped(values, info, rows)

    def hand_out(
        self,
        info: VariableInfo,
        rows: Rows,
        use: Callable[[int, np.ndarray], None],
        count: Callable[[int], object] = int,
    ) -> None:
        """Calls `use` with each of the `chunks`, on any thread, and `count` with its size."""
        is_large = len(rows) * row_cost(info) >= THREADED_BYTES
        # Left to one thread, getting an array's pages or waiting for a disk is most of the time.
        with ThreadPoolExecutor(THREADS) as threads:
            running: deque[Future[None]] = deque()
            for start, chunk in self.chunks(info, rows):
                if is_large:
                    running.append(threads.submit(use, start, chunk))
                else:
                    use(start, chunk)
                count(chunk.nbytes)
                if len(running) > 2 * THREADS:
                    running.popleft().result()
            for call in running:
                call.result()

    def chunks(self, info: VariableInfo, rows: Rows) -> Iterator[tuple[int, np.ndarray]]:
        """The values of a range or a vector of rows, in no order, and where each chunk starts among them."""
        count = max(1, CHUNK_BYTES // row_cost(info))
        starts = range(0, len(rows), count)
        stripe = -(-len(starts) // min(STRIPES, info.shards))
        striped = (start for first in range(stripe) for start in starts[first::stripe])
        return self._fetch(info, ((start, rows[start : start + count]) for start in striped))

    @abstractmethod
    def _fetch(
        self, info: VariableInfo, chunks: Iterator[tuple[int, Rows]]
    ) -> Iterator[tuple[int, np.ndarray]]: ...
