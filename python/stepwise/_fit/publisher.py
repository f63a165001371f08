"""Ships a loop's saves on a thread and a session of its own, so that no step waits for them.

A delta needs the checkpoint of the shipment before. So each checkpoint is given a name before it is shipped,
and loses that once the next is finished. The name has the shipment's number, by which a later program finds
its place without listing the folder.
"""

from __future__ import annotations

import contextlib
import hashlib
import logging
import re
import threading
import time
import warnings
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

from stepwise import serving
from stepwise._fit.publication import Publication
from stepwise._session.base import Session
from stepwise._session.records import Checkpoint
from stepwise.errors import CheckpointError, Denied, Error, InvalidRequest, StepsLost

RETRY_SECONDS = 0.5
"""The pause before a shipment that has failed is made again."""
FOLDERS_KEPT = 7
"""A workspace keeps the last checkpoint of so many publications. The next shipment to any other is whole."""
_LOG = logging.getLogger("stepwise.fit")
_NAME = re.compile(r"published-[0-9a-f]{8}-\d+")


class _Last(NamedTuple):
    """The folder's last shipment."""

    number: int
    step: int | None = None
    """That of its checkpoint, if it is of this workspace."""
    is_named: bool = False
    """Whether that still has its name, so that a delta can follow."""


class _Offer(NamedTuple):
    checkpoint: Checkpoint
    may_be_first: bool


class Publisher:
    """That of one call of `sw.fit`. If saves come faster than it can ship them, it goes on to the newest."""

    def __init__(self, session: Session, publication: Publication, patience: float) -> None:
        self._session, self._publication, self._patience = session, publication, patience
        self._store = session._store(publication.store)
        variables = publication.variables
        self._variables = [variables] if isinstance(variables, str) else variables
        dtype = getattr(publication.dtype, "__name__", str(publication.dtype))
        patterns = self._variables and [getattr(it, "name", it) for it in self._variables]
        identity = publication._parts()[0], patterns, publication.weights_only, dtype, publication.file_bytes
        self._stem = f"published-{hashlib.sha256(repr(identity).encode()).hexdigest()[:8]}-"
        self._last: _Last | None = None
        self._series = serving.Series()
        self._failing_since: float | None = None
        self._was_refused = False
        self._changed = threading.Condition()
        self._due: deque[_Offer] = deque()
        """An offer of an earlier step waits its turn, since a restore may have undone the later one."""
        self._has_ended = False
        self._failure: BaseException | None = None
        self.shipments: list[str] = []
        """Where it has put each."""

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        """Unless the loop raises, this ends only when its last save has been shipped."""
        thread = threading.Thread(target=self._ship_all, name="stepwise-fit-publisher")
        thread.start()
        try:
            yield
            with self._changed:
                self._changed.wait_for(lambda: not self._due or self._failure is not None)
            self.check()
        except Exception:
            self._end()
            # The program may call fit again, which would find the folder locked.
            thread.join()
            raise
        finally:
            self._end()
        thread.join()

    def offer(self, checkpoint: Checkpoint, may_be_first: bool = True) -> None:
        with self._changed:
            while self._due and self._due[-1].checkpoint.step <= checkpoint.step:
                may_be_first |= self._due.pop().may_be_first
            self._due.append(_Offer(checkpoint, may_be_first))
            self._changed.notify_all()

    def check(self) -> None:
        """Raises what has made it give up."""
        if self._failure is not None:
            raise self._failure

    def _end(self) -> None:
        with self._changed:
            self._has_ended = True
            self._changed.notify_all()

    def _ship_all(self) -> None:
        try:
            while self._await_due(RETRY_SECONDS if self._failing_since else 0):
                try:
                    # A new session has no loss to hear of.
                    with self._session._open_onlooker() as keeper:
                        self._keep_up(keeper)
                except (Error, OSError) as error:
                    self._bear(error)
        except BaseException as error:
            with self._changed:
                self._failure = error
                self._changed.notify_all()

    def _keep_up(self, keeper: Session) -> None:
        while due := self._await_due(0):
            self._ship(keeper, *due)
            self._failing_since, self._was_refused = None, False
            with self._changed:
                if self._due and self._due[0] is due:
                    self._due.popleft()
                self._changed.notify_all()

    def _await_due(self, pause: float) -> _Offer | None:
        """None once the loop has ended."""
        with self._changed:
            self._changed.wait_for(lambda: self._has_ended, pause)
            self._changed.wait_for(lambda: self._has_ended or self._due)
            return None if self._has_ended else self._due[0]

    def _bear(self, error: Exception) -> None:
        """Raises if it is to give up."""
        is_refusal, is_first = isinstance(error, InvalidRequest | Denied), self._failing_since is None
        # One refusal may only mean that another program has shipped to the folder.
        if is_refusal and self._was_refused:
            raise InvalidRequest(f"the loop's saves cannot be published, so it stops: {error}") from error
        if is_first and not is_refusal and not isinstance(error, StepsLost):
            warnings.warn(f"a shipment failed, and will be made again: {error}", RuntimeWarning, stacklevel=1)
        self._failing_since, self._last = self._failing_since or time.monotonic(), None
        self._was_refused = is_refusal
        if (seconds := time.monotonic() - self._failing_since) >= self._patience:
            raise CheckpointError(
                f"every shipment has failed for {seconds:.0f} s, so the loop stops. Call fit again to go on "
                f"once this is mended: {error}"
            ) from error

    def _ship(self, keeper: Session, checkpoint: Checkpoint, may_be_first: bool) -> None:
        publication = self._publication
        last = self._last = self._last or self._find_last(keeper)
        if (last.number < 0 and not may_be_first) or (last.is_named and checkpoint.step == last.step):
            return
        # A program that is run again passes over its finished loops, whose saves are older.
        if last.step is not None and checkpoint.step < last.step and last.step in keeper._outline().steps:
            return
        place, name = publication._place(last.number + 1), f"{self._stem}{last.number + 1}"
        since = f"{self._stem}{last.number}" if last.is_named else None
        began = time.monotonic()
        keeper.keep(checkpoint, name, replace=True)
        named = time.monotonic()
        serving.export(
            self._store,
            keeper.workspace,
            place,
            name,
            since=since,
            variables=self._variables,
            weights_only=publication.weights_only,
            dtype=publication.dtype,
            file_bytes=publication.file_bytes,
            series=self._series,
            progress=False,
        )
        self._last = _Last(last.number + 1, checkpoint.step, is_named=True)
        self.shipments.append(place)
        shipped = time.monotonic()
        if since is not None:
            keeper.release(since)
        seconds = {"naming": named - began, "export": shipped - named, "release": time.monotonic() - shipped}
        _LOG.debug("step %d is in shipment %d", checkpoint.step, last.number + 1, extra={"seconds": seconds})

    def _find_last(self, keeper: Session) -> _Last:
        """Releases the names that an interrupted program has left, too."""
        publication, checkpoints = self._publication, keeper.checkpoints()
        ours = ((name, it) for it in checkpoints for name in it.names if name.startswith(self._stem))
        named, last = {int(name.removeprefix(self._stem)): it for name, it in ours}, None
        for number in sorted(named, reverse=True):
            found = None if last else publication._describe(number)
            is_ours = found and (found.workspace, found.step) == (keeper.workspace, named[number].step)
            if is_ours and not publication._describe(number + 1) and _is_sound(keeper, named[number]):
                last = _Last(number, named[number].step, is_named=True)
            else:
                keeper.release(f"{self._stem}{number}")
        names = (name for it in sorted(checkpoints, key=lambda it: -it.step) for name in it.names)
        others = [it for it in names if _NAME.fullmatch(it) and not it.startswith(self._stem)]
        for name in others[FOLDERS_KEPT - 1 :]:
            keeper.release(name)
        if last is not None:
            return last
        found = (
            None if (number := max(publication._numbers(), default=-1)) < 0 else publication._describe(number)
        )
        return _Last(number, found.step if found and found.workspace == keeper.workspace else None)


def _is_sound(keeper: Session, checkpoint: Checkpoint) -> bool:
    try:
        keeper._check_checkpoint(checkpoint.id)
    except CheckpointError:
        return False
    return True
