"""Sends large arrays to the store by way of agents, a piece at a time, and not through the leader."""

from __future__ import annotations

import concurrent.futures
import contextlib
import functools
import itertools
import math
import secrets
import threading
import time
import warnings
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

import numpy as np

from stepwise._graph import dtypes
from stepwise._session import control
from stepwise._session.progress import bytes_bar
from stepwise.errors import Error, InvalidRequest, Unavailable

if TYPE_CHECKING:
    from stepwise._session.connection import Connection

PIECE_BYTES = 8 << 20
PIECES_IN_FLIGHT = 4
PATIENCE_SECONDS = 12
"""It gives up once no piece has become durable for this long. A last try may take as long again."""
RETRY_SECONDS = 0.25

Part = dict[str, Any]
Route = Callable[[range | np.ndarray, np.ndarray], Part]
"""Sends a piece, and gives its part once that is durable."""


@dataclass(frozen=True)
class Assignment:
    """Values for some rows of a variable. Nothing is read from `values` until a piece is asked for."""

    name: str
    dtype: np.dtype
    values: Any
    """Anything with a `shape` whose first axis can be indexed, such as a `numpy.memmap`."""
    rows: range | np.ndarray
    """They ascend."""
    positions: np.ndarray | None = None
    """Where each row is in `values`, unless they are in order."""

    @property
    def row_bytes(self) -> int:
        return math.prod(self.values.shape[1:]) * self.dtype.itemsize

    @property
    def nbytes(self) -> int:
        return len(self.rows) * self.row_bytes

    def slices(self) -> list[slice]:
        """Divides the rows into pieces."""
        count = max(1, PIECE_BYTES // (self.row_bytes + (0 if isinstance(self.rows, range) else 8)))
        return [slice(first, first + count) for first in range(0, len(self.rows), count)]

    def piece(self, which: slice) -> tuple[range | np.ndarray, np.ndarray]:
        """Some of the rows, and their values."""
        values = self.values[which if self.positions is None else self.positions[which]]
        try:
            return self.rows[which], dtypes.to_array(values, self.dtype)
        except ValueError as error:
            raise InvalidRequest(f"write to '{self.name}': it takes {self.dtype}, but {error}") from None


class Upload:
    """Arrays in the store. Once it is closed, only the parts that a variable has taken are kept."""

    def __init__(self, connection: Connection) -> None:
        self._connection, self._id = connection, secrets.randbits(64)

    def __enter__(self) -> Upload:
        return self

    def __exit__(self, *_: object) -> None:
        # If no leader hears of this, the upload ends with its session.
        with contextlib.suppress(Error):
            control.start_end_upload(self._connection, self._id)

    def send(self, assignments: Sequence[Assignment], progress: bool | None = None) -> list[list[Part]]:
        """Gives each one's parts, in order, once they are all durable."""
        pieces = [(at, which) for at, it in enumerate(assignments) for which in it.slices()]
        total = sum(assignment.nbytes for assignment in assignments)
        id_bytes = sum(8 * len(it.rows) for it in assignments if not isinstance(it.rows, range))
        parts: dict[int, Part] = {}
        folder, progress_at = None, time.monotonic()
        with bytes_bar("Sending", total, progress) as bar:
            while len(parts) < len(pieces):
                targets = control.begin_upload(self._connection, self._id, total + id_bytes)
                if targets.folder != folder:
                    # The masters have lost their record of the upload, and so may delete what it has sent.
                    folder, parts = targets.folder, {}
                    bar.reset()
                before = len(parts)
                sender = _Sender(assignments, pieces, parts, bar)
                failure = sender.run(self._routes(targets.addresses))
                if len(parts) > before:
                    progress_at = sender.progress_at
                if failure and len(parts) < len(pieces):
                    if time.monotonic() - progress_at >= PATIENCE_SECONDS:
                        raise failure
                    time.sleep(RETRY_SECONDS)
        grouped: list[list[Part]] = [[] for _ in assignments]
        for index, (at, _) in enumerate(pieces):
            grouped[at].append(parts[index])
        return grouped

    def _routes(self, addresses: list[str]) -> list[Route]:
        """One for each piece in flight: to the agents that answer, or else to the leader."""
        native = self._connection.native
        links = [
            native.upload_link(addresses[at % len(addresses)], self._id) for at in range(PIECES_IN_FLIGHT)
        ]
        with concurrent.futures.ThreadPoolExecutor(len(links)) as pool:
            reached = list(itertools.compress(links, pool.map(lambda link: link.connect(), links)))
        if reached:
            return [link.send for link in reached]
        warnings.warn(
            f"no agent answers at {', '.join(addresses)}, so a large array is going by way of the leader. "
            "Let clients reach the agents' --upload-port",
            stacklevel=1,
        )
        return [functools.partial(native.upload_piece, self._id)] * PIECES_IN_FLIGHT


class _Sender:
    """One pass over the pieces that are not yet in `parts`. Each route takes the next until it fails."""

    def __init__(
        self,
        assignments: Sequence[Assignment],
        pieces: list[tuple[int, slice]],
        parts: dict[int, Part],
        bar: Any,
    ) -> None:
        self._assignments, self._pieces, self._parts, self._bar = assignments, pieces, parts, bar
        self._left = [index for index in reversed(range(len(pieces))) if index not in parts]
        self._lock = threading.Lock()
        self.progress_at = time.monotonic()

    def run(self, routes: list[Route]) -> Unavailable | None:
        """Gives a route's failure, if any failed."""
        pool = concurrent.futures.ThreadPoolExecutor(len(routes), "stepwise-upload")
        try:
            ended = concurrent.futures.as_completed([pool.submit(self._carry, route) for route in routes])
            failures = [future.result() for future in ended]
        finally:
            # After Ctrl-C or bad values, the other threads stop with the pieces in hand.
            with self._lock:
                self._left.clear()
            pool.shutdown(wait=False)
        return next(filter(None, failures), None)

    def _carry(self, route: Route) -> Unavailable | None:
        while True:
            with self._lock:
                if not self._left:
                    return None
                index = self._left.pop()
            at, which = self._pieces[index]
            rows, values = self._assignments[at].piece(which)
            try:
                part = route(rows, values)
            except Unavailable as failure:
                return failure
            with self._lock:
                self._parts[index], self.progress_at = part, time.monotonic()
                self._bar.update(values.nbytes)
