"""A workspace as of one step, read a chunk at a time."""

from __future__ import annotations

import contextlib
import math
import mmap
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from stepwise._session.records import VariableInfo

CHUNK_BYTES = 1 << 20
"""A task copies a chunk between two steps, so it must be too small to hold them up."""
PAGING_THREADS = 6
PAGING_BYTES = 16 << 20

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
        values, start = np.empty((len(ids), *info.shape[1:]), info.dtype), 0
        with _paged_in(values) as await_pages:
            for chunk in self.chunks(info, ids):
                await_pages(start + len(chunk))
                values[start : start + len(chunk)] = chunk
                start += len(chunk)
        return shaped(values, info, rows)

    def chunks(self, info: VariableInfo, rows: Rows) -> Iterator[np.ndarray]:
        """The values of a range or a vector of rows, in order."""
        count = max(1, CHUNK_BYTES // row_cost(info))
        return self._fetch(info, (rows[start : start + count] for start in range(0, len(rows), count)))

    @abstractmethod
    def _fetch(self, info: VariableInfo, chunks: Iterable[Rows]) -> Iterator[np.ndarray]: ...


@contextlib.contextmanager
def _paged_in(values: np.ndarray) -> Iterator[Callable[[int], None]]:
    """Touches a new array's pages on several threads, and gives a function that awaits so many rows.

    Left to the one thread that fills it, getting those pages is most of a large read's time.
    """
    if values.nbytes < 2 * PAGING_BYTES:
        yield lambda _: None
        return
    flat, threads = values.reshape(-1).view(np.uint8), ThreadPoolExecutor(PAGING_THREADS)
    touching = deque(
        (start, threads.submit(np.copyto, flat[start : start + PAGING_BYTES : mmap.PAGESIZE], np.uint8(0)))
        for start in range(0, len(flat), PAGING_BYTES)
    )

    def await_pages(rows: int) -> None:
        while touching and touching[0][0] < rows * values.strides[0]:
            touching.popleft()[1].result()

    try:
        yield await_pages
    finally:
        threads.shutdown(cancel_futures=True)
