"""A workspace as of one step, read a chunk at a time."""

from __future__ import annotations

import math
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Iterator, Mapping
from concurrent.futures import Future, ThreadPoolExecutor

import numpy as np

from stepwise._session.records import VariableInfo

CHUNK_BYTES = 1 << 20
"""A task copies a chunk between two steps, so it must be too small to hold them up."""
STRIPES = 4
"""A sharded variable is read at this many places at once, so that several machines share the work."""
THREADED_BYTES = 32 << 20
"""A read of this size fills its array on several threads."""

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
        # Left to one thread, getting the new array's pages is most of a large read's time.
        with ThreadPoolExecutor(STRIPES) as threads:
            copying: deque[Future[None]] = deque()
            for start, chunk in self.chunks(info, ids):
                if values.nbytes < THREADED_BYTES:
                    values[start : start + len(chunk)] = chunk
                    continue
                copying.append(threads.submit(np.copyto, values[start : start + len(chunk)], chunk))
                if len(copying) > 4 * STRIPES:
                    copying.popleft().result()
            for copy in copying:
                copy.result()
        return shaped(values, info, rows)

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
