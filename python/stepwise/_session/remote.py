"""Sessions on a cluster."""

from __future__ import annotations

import contextlib
import functools
import math
from collections import deque
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from typing import Any

import numpy as np

from stepwise import _core
from stepwise._session.base import Selector, Session
from stepwise._session.connection import Addresses, Call, Connection, Folder
from stepwise._session.records import Checkpoint, Commit, Explanation, Result, VariableInfo
from stepwise._session.step import Committed
from stepwise._session.trace import Trace
from stepwise.errors import Loss, StepsLost

# Reads pass through the leader, in chunks small enough not to hold up other clients' steps.
CHUNK_BYTES = 4 << 20
CHUNKS_IN_FLIGHT = 8


def connect(
    addresses: Addresses, workspace: str, run: str | None = None, *, credentials: Folder | None = None
) -> RemoteSession:
    """Opens a session on a running cluster, creating the workspace if it is new.

    `addresses` are one or more of its masters, as a list or with commas between. Keys and acknowledged losses
    belong to the `run`, so name it to resume after a crash. A cluster under TLS needs `credentials`, a user's
    folder as `stepwise credentials` makes it; the default is `$STEPWISE_CREDENTIALS`.
    """
    return RemoteSession(addresses, workspace, run, credentials)


class RemoteSession(Session):
    """A session on a cluster. It outlasts any leader: when one dies, calls only pause."""

    def __init__(
        self, addresses: Addresses, workspace: str, run: str | None, credentials: Folder | None
    ) -> None:
        super().__init__(workspace, run)
        self._connection = Connection(addresses, (workspace, self.run), credentials)
        self._native = self._connection.native
        try:
            self._connection.call("Ping")
        except BaseException:
            self.close(wait=False)
            raise

    def status(self) -> dict[str, Any]:
        """The cluster's masters, machines, tasks and workspaces, as `stepwise status --json` gives them."""
        return self._connection.call("Status")

    def trace(self, steps: int = 3) -> Future[Trace]:
        """Traces the workspace's next steps on every process, whoever submits them, waiting up to 10 s."""
        return self._connection.start({"Trace": steps}, lambda texts: Trace(*texts))

    def start_save(self) -> Future[Checkpoint]:
        return self._connection.start("Save", lambda fields: Checkpoint(**fields))

    def acknowledge(self, error: StepsLost | Loss) -> None:
        self._connection.call({"Acknowledge": error.generation})

    def history(self) -> list[Commit]:
        commits: list[Commit] = []
        while page := self._connection.call({"History": commits[-1].step if commits else 0}):
            commits.extend(map(Commit._make, page))
        return commits

    def losses(self) -> list[Loss]:
        return [Loss.from_wire(fields) for fields in self._connection.call("Losses")]

    def checkpoints(self) -> list[Checkpoint]:
        return [Checkpoint(**fields) for fields in self._connection.call("Checkpoints")]

    def variables(self) -> list[VariableInfo]:
        return [VariableInfo.from_wire(fields) for fields in self._connection.call("Variables")]

    def drop_workspace(self) -> None:
        self._connection.call("DropWorkspace")
        self.close()

    def end_run(self) -> None:
        self._connection.call("EndRun")
        self.close()

    def share(self, users: Iterable[str] | str) -> None:
        self._connection.call({"Share": [users] if isinstance(users, str) else list(users)})

    def close(self, wait: bool = True) -> None:
        self._connection.close(wait)

    def _compile(self, step: _core.Step, placer: str) -> tuple[int, Explanation]:
        handle, fields = self._native.compile(step, placer)
        return handle, Explanation(**fields)

    def _release(self, handle: int) -> None:
        self._native.release(handle)

    def _run(self, handle: int, key: str, feeds: _core.Feeds) -> Committed:
        return self._native.run(handle, key, feeds)

    def _submit(
        self, handle: int, key: str, feeds: _core.Feeds, finish: Callable[[Committed], Result]
    ) -> Future[Result]:
        call = Call(self._connection, finish)
        number = self._native.submit(call, handle, key, feeds)
        call._ask_to_stop = functools.partial(self._native.cancel, number)
        return call

    def _restore(self, checkpoint_id: str) -> Loss:
        return Loss.from_wire(self._connection.call({"Restore": checkpoint_id})[-1])

    def _drop(self, name: str) -> None:
        self._connection.call({"DropVariable": name})

    def _read(self, select: Selector) -> np.ndarray:
        while True:
            pinned = self._connection.start("Pin")
            try:
                snapshot, variables = pinned.result()
                # A snapshot goes with its leader. Chunks of two must not mix, so the read starts again.
                with contextlib.suppress(ConnectionResetError):
                    return self._read_chunks(
                        snapshot, *select([VariableInfo.from_wire(v) for v in variables])
                    )
            finally:
                pinned.add_done_callback(self._unpin)

    def _unpin(self, pinned: Future) -> None:
        if Future.exception(pinned) is None:
            self._native.unpin(pinned.result()[0])

    def _read_chunks(self, snapshot: int, info: VariableInfo, rows: range | np.ndarray) -> np.ndarray:
        row_shape = info.shape[1:]
        shape = info.shape if isinstance(rows, range) else (*rows.shape, *row_shape)
        ids = rows if isinstance(rows, range) else rows.ravel()
        values = np.empty((len(ids), *row_shape), info.dtype)
        # An id takes eight bytes, which may be more than its row.
        chunk_rows = max(1, CHUNK_BYTES // max(8, math.prod(row_shape) * info.dtype.itemsize))
        starts = deque(range(0, len(ids), chunk_rows))
        arriving: deque[tuple[int, Call]] = deque()
        while starts or arriving:
            if starts and len(arriving) < CHUNKS_IN_FLIGHT:
                arriving.append((start := starts.popleft(), call := Call(self._connection)))
                self._native.start_read(call, snapshot, info.name, ids[start : start + chunk_rows])
            else:
                start, call = arriving.popleft()
                values[start : start + chunk_rows] = call.result()
        return values.reshape(shape)
