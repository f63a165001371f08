"""A workspace as of one step, read a chunk at a time."""

from __future__ import annotations

import contextlib
import math
import mmap
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from stepwise._session.records import VariableInfo

# Reads pass through the leader, in chunks small enough not to hold up other clients' steps.
CHUNK_BYTES = 1 << 20
PAGING_THREADS = 6
PAGING_BYTES = 16 << 20

Rows = range | np.ndarray
"""Consecutive rows, or int64 ids. A scalar is row 0."""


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
        if isinstance(rows, range):
            return values if info.shape else values.reshape(())
        return values.reshape((*rows.shape, *info.shape[1:]))

    def chunks(self, info: VariableInfo, rows: Rows) -> Iterator[np.ndarray]:
        """The values of a range or a vector of rows, in order."""
        # An id takes eight bytes, which may be more than its row.
        count = max(1, CHUNK_BYTES // max(8, math.prod(info.shape[1:]) * info.dtype.itemsize))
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
