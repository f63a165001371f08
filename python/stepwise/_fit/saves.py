"""Checkpoints during a run, written while its steps go on."""

from __future__ import annotations

import contextlib
import datetime
import logging
import math
import numbers
import threading
import time
import warnings
from collections.abc import Callable
from concurrent.futures import Future

from stepwise._fit.backstop import Backstop
from stepwise._fit.publisher import Publisher
from stepwise._session.base import Session
from stepwise._session.outline import Numbers
from stepwise._session.records import Checkpoint
from stepwise.errors import CheckpointError, Error, StepsLost

Period = int | float | datetime.timedelta | None

RETRY_SECONDS = 30.0
"""A save that has failed is tried again after this long at most."""
_LOG = logging.getLogger("stepwise.fit")


class Saver:
    """Starts a save whenever one is due, one at a time."""

    def __init__(
        self,
        session: Session,
        every: Period,
        at_the_end: Callable[[], Checkpoint] | None,
        patience: float,
        publisher: Publisher | None,
    ) -> None:
        self._session, self._at_the_end, self._patience = session, at_the_end, patience
        self._publisher = publisher
        self._every_steps = self._every_seconds = math.inf
        if isinstance(every, numbers.Integral):
            self._every_steps = every
        elif every is not None:
            self._every_seconds = (
                every.total_seconds() if isinstance(every, datetime.timedelta) else float(every)
            )
        if min(self._every_steps, self._every_seconds) <= 0:
            raise ValueError(f"save_every must be positive, not {every!r}")
        self._under_way: tuple[Future[Checkpoint], int] | None = None
        self._last_index, self._last_time = 0, time.monotonic()
        self.count = 0
        self.last: Checkpoint | None = None
        self._failing_since: float | None = None
        self.safe = 0
        """Batches before this index are in a checkpoint."""
        self._has_offered = publisher is None
        """Otherwise the servers may have other weights than the workspace, as after a restore."""
        self._counting = threading.Lock()
        self.backstop = Backstop(session, self._every_seconds, self._count)

    @property
    def failing(self) -> bool:
        """Whether the last save failed."""
        return self._failing_since is not None

    def start_if_due(self, submitted: int, committed: int, hurry: bool) -> None:
        """`submitted` and `committed` count batches from the first."""
        if self.is_due(submitted, hurry):
            began = time.monotonic()

            def offer(save: Future[Checkpoint]) -> None:
                if not save.exception():
                    seconds = {"save": time.monotonic() - began}
                    _LOG.debug("step %d is saved", save.result().step, extra={"seconds": seconds})
                    self._offer(save.result(), may_be_first=submitted > 0)

            self._under_way, self._has_offered = (self._session.start_save(), committed), True
            # The loop may be waiting for a batch by the time that it is done.
            self._under_way[0].add_done_callback(offer)
            self._last_index, self._last_time = submitted, time.monotonic()

    def start_if_unsaved(self, done: int) -> None:
        """For a loop that is waiting for files, with no batch under way."""
        if done > self.safe or not self._has_offered:
            self.start_if_due(done, done, hurry=False)

    def is_due(self, submitted: int, hurry: bool) -> bool:
        seconds = time.monotonic() - self._last_time
        due = submitted - self._last_index >= self._every_steps or seconds >= self._every_seconds
        due |= self.failing and seconds >= RETRY_SECONDS
        # A failing store must not be asked again after every step.
        return self._under_way is None and (due or (hurry and seconds >= 1))

    def save_first(self, step: int, standing: Numbers) -> None:
        """Waits for a checkpoint that holds this step, unless saves are to be made only at the end."""
        if min(self._every_steps, self._every_seconds) == math.inf:
            return
        if not any(it.step >= step and it.step in standing for it in self._session.checkpoints()):
            self._under_way = self._session.start_save(), 0
            self.collect(wait=True)

    def collect(self, wait: bool) -> None:
        """Takes the outcome of the save under way. Training outlasts failures for as long as its patience."""
        if self._publisher is not None:
            self._publisher.check()
        if self._under_way is None or not (wait or self._under_way[0].done()):
            return
        (future, committed), self._under_way = self._under_way, None
        try:
            self._keep(future.result(), may_be_first=committed > 0)
            self.safe, self._failing_since = committed, None
        except StepsLost:
            raise
        except Error as error:
            self._failing_since = self._failing_since or time.monotonic()
            if (seconds := time.monotonic() - self._failing_since) >= self._patience:
                raise CheckpointError(
                    f"every save has failed for {seconds:.0f} s, so the loop stops. Its batches stand, but "
                    f"are not saved. Call fit again to go on once this is mended: {error}"
                ) from error
            warnings.warn(f"a checkpoint failed, and training goes on: {error}", RuntimeWarning, stacklevel=1)

    def rewind(self, index: int) -> None:
        """Counts from here, after a rollback or on resuming."""
        with contextlib.suppress(StepsLost):  # The loop has dealt with that already.
            self.collect(wait=True)
        self._last_index, self.safe = index, min(self.safe, index)
        self._has_offered = self._publisher is None
        # An earlier call may have left some of these unsaved.
        self.backstop.submitted += index

    def finish(self) -> None:
        """Waits for the save under way. If one was asked for at the end, makes that, or raises."""
        self.collect(wait=True)
        if self._at_the_end:
            self._keep(self._at_the_end())

    def _keep(self, checkpoint: Checkpoint, may_be_first: bool = True) -> None:
        with self._counting:
            self.count, self.last = self.count + 1, checkpoint
        self._offer(checkpoint, may_be_first)

    def _offer(self, checkpoint: Checkpoint, may_be_first: bool = True) -> None:
        """A save from before the first batch begins no publication."""
        if self._publisher is not None:
            self._publisher.offer(checkpoint, may_be_first)

    def _count(self, checkpoint: Checkpoint) -> None:
        """For the backstop's, which may be heard of after a later one."""
        with self._counting:
            self.count += 1
            if self.last is None or self.last.step < checkpoint.step:
                self.last = checkpoint
        self._offer(checkpoint)
