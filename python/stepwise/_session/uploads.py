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
from concurrent.futures import Executor, Future
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, NamedTuple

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
"""It gives up once no piece has become durable for this long, and it has tried again since one did."""
RETRY_SECONDS = 0.25
PROBE_AFTER_SECONDS = 1
"""A piece may honestly be slow. So after this long with none done, its agent is connected to again."""
PROBE_SECONDS = 2
"""If that takes this long, the upload counts as stalled."""

Part = dict[str, Any]


class Route(NamedTuple):
    send: Callable[[range | np.ndarray, np.ndarray], Part]
    """Sends a piece, and gives its part once that is durable."""
    answers: Callable[[], bool]
    """Whether the other end can be reached now."""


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

    def check_values(self) -> None:
        """Refuses values that do not convert. It reads them only if their type leaves a doubt."""
        source = getattr(self.values, "dtype", None)
        if not isinstance(source, np.dtype):
            return
        is_rounded = source.kind in "iu" and self.dtype in (dtypes.float32, dtypes.float64)
        if not (is_rounded or np.can_cast(source, self.dtype)) or np.ma.is_masked(self.values):
            for which in self.slices():
                self.piece(which)


class Upload:
    """Arrays in the store. Once it is closed, only the parts that a variable has taken are kept."""

    def __init__(self, connection: Connection) -> None:
        self._connection, self._id = connection, secrets.randbits(64)
        self._failed: set[str] = set()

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
        silence = _Silence(self._connection)
        folder, progress_at, has_failed = None, silence.now(), False
        with bytes_bar("Sending", total, progress) as bar:
            while len(parts) < len(pieces):
                targets = control.begin_upload(self._connection, self._id, total + id_bytes)
                if targets.folder != folder:
                    # The masters have lost their record of the upload, and so may delete what it has sent.
                    folder, parts = targets.folder, {}
                    bar.reset()
                before = len(parts)
                sender = _Sender(assignments, pieces, parts, bar, silence)
                silence.begin()
                failure = sender.run(self._routes(targets.addresses))
                if len(parts) > before:
                    progress_at, has_failed = sender.progress_at, False
                if failure and len(parts) < len(pieces):
                    # One silent agent can use up all of the patience, before another has been tried.
                    is_hopeless = has_failed and silence.now() - progress_at >= PATIENCE_SECONDS
                    if is_hopeless or silence.is_too_long():
                        raise failure
                    has_failed = True
                    time.sleep(RETRY_SECONDS)
                    silence.charge()
        grouped: list[list[Part]] = [[] for _ in assignments]
        for index, (at, _) in enumerate(pieces):
            grouped[at].append(parts[index])
        return grouped

    def _routes(self, addresses: list[str]) -> list[Route]:
        """One for each piece in flight: to the agents that answer, or else to the leader.

        An agent that has failed a piece is passed over until all have. It alone may be cut from the store.
        """
        native = self._connection.native
        if self._failed.issuperset(addresses):
            self._failed.clear()
        addresses = [it for it in addresses if it not in self._failed]

        def connect(address: str) -> Route | None:
            link = native.upload_link(address, self._id)
            if not link.connect():
                return None

            def send(rows: range | np.ndarray, values: np.ndarray) -> Part:
                try:
                    return link.send(rows, values)
                except Unavailable:
                    self._failed.add(address)
                    raise

            # On a thin link a new connection would wait behind the pieces.
            return Route(send, lambda: link.has_moved() or connect(address) is not None)

        with concurrent.futures.ThreadPoolExecutor(PIECES_IN_FLIGHT) as pool:
            routes = pool.map(connect, itertools.islice(itertools.cycle(addresses), PIECES_IN_FLIGHT))
            if reached := [route for route in routes if route is not None]:
                return reached
        warnings.warn(
            f"no agent answers at {', '.join(addresses)}, so a large array is going by way of the leader. "
            "Let clients reach the agents' --upload-port",
            stacklevel=1,
        )
        return [Route(functools.partial(native.upload_piece, self._id), lambda: True)] * PIECES_IN_FLIGHT


class _Silence:
    """The time since a piece became durable. The user's call is charged once that proves to be a stall."""

    def __init__(self, connection: Connection) -> None:
        self._native, self._has_stalled = connection.native, False
        self.begin()

    def now(self) -> float:
        return self._native.awake_seconds()

    def begin(self) -> None:
        self._since = self.now()

    def seconds(self) -> float:
        return self.now() - self._since

    def charge(self) -> None:
        self._native.note_stall(self.seconds())
        self._has_stalled = True
        self.begin()

    def is_too_long(self) -> bool:
        # Until then the values may only be slow to read.
        return self._has_stalled and self._native.is_spent(self.seconds())


class _Sender:
    """One pass over the pieces that are not yet in `parts`. Each route takes the next until it fails."""

    def __init__(
        self,
        assignments: Sequence[Assignment],
        pieces: list[tuple[int, slice]],
        parts: dict[int, Part],
        bar: Any,
        silence: _Silence,
    ) -> None:
        self._assignments, self._pieces, self._parts, self._bar = assignments, pieces, parts, bar
        self._left = [index for index in reversed(range(len(pieces))) if index not in parts]
        self._lock, self._silence = threading.Lock(), silence
        self.progress_at = silence.now()

    def run(self, routes: list[Route]) -> Unavailable | None:
        """Gives a route's failure, if any failed."""
        pool = concurrent.futures.ThreadPoolExecutor(2 * len(routes), "stepwise-upload")
        if self._silence.seconds() >= PROBE_AFTER_SECONDS + PROBE_SECONDS:
            # Some agent did not answer when the routes were found.
            self._silence.charge()
        try:
            failures = self._await(pool, {pool.submit(self._carry, route): route for route in routes})
        finally:
            # After Ctrl-C or bad values, the other threads stop with the pieces in hand.
            with self._lock:
                self._left.clear()
            pool.shutdown(wait=False)
        return next(filter(None, failures), None)

    def _await(self, pool: Executor, carrying: dict[Future, Route]) -> list[Unavailable | None]:
        """Charges the call for the time in which no piece became durable and an agent did not answer."""
        failures: list[Unavailable | None] = []
        probes: dict[Future, Future[bool]] = {}
        probed_at = -math.inf
        while carrying:
            for ended in concurrent.futures.wait(
                carrying, RETRY_SECONDS, concurrent.futures.FIRST_COMPLETED
            ).done:
                del carrying[ended]
                failures.append(ended.result())
                if failures[-1] is not None:
                    self._silence.charge()
            now, unanswered = (
                self._silence.now(),
                [it for it in probes if not (probes[it].done() and probes[it].result())],
            )
            if self.progress_at < probed_at <= now - PROBE_SECONDS and not carrying.keys().isdisjoint(
                unanswered
            ):
                self._silence.charge()
            if carrying and self._silence.is_too_long():
                raise Unavailable("the agents did not take the values, and the call has waited for too long")
            if now >= max(self.progress_at, probed_at) + PROBE_AFTER_SECONDS and all(
                it.done() for it in probes.values()
            ):
                probes, probed_at = {it: pool.submit(route.answers) for it, route in carrying.items()}, now
        return failures

    def _carry(self, route: Route) -> Unavailable | None:
        while True:
            with self._lock:
                if not self._left:
                    return None
                index = self._left.pop()
            at, which = self._pieces[index]
            rows, values = self._assignments[at].piece(which)
            try:
                part = route.send(rows, values)
            except Unavailable as failure:
                return failure
            with self._lock:
                self._parts[index], self.progress_at = part, self._silence.now()
                self._silence.begin()
                self._bar.update(values.nbytes)
