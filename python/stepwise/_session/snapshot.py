"""A workspace as of one step, read a chunk at a time."""

from __future__ import annotations

import math
from abc import ABC, abstractmethod
from collections.abc import Iterable, Iterator

import numpy as np

from stepwise._session.records import VariableInfo

# Reads pass through the leader, in chunks small enough not to hold up other clients' steps.
CHUNK_BYTES = 1 << 20

Rows = range | np.ndarray
"""Consecutive rows, or int64 ids. A scalar is row 0."""


class Snapshot(ABC):
    """Holds still while steps go on."""

    variables: list[VariableInfo]

    def read(self, info: VariableInfo, rows: Rows) -> np.ndarray:
        ids = rows if isinstance(rows, range) else rows.ravel()
        values, start = np.empty((len(ids), *info.shape[1:]), info.dtype), 0
        for chunk in self.chunks(info, ids):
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
