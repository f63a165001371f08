"""Submits a loop's steps under their keys, but none after a rollback that the loop has not taken in."""

from __future__ import annotations

from concurrent.futures import Future
from dataclasses import dataclass, field

from stepwise._fit.batches import Batches
from stepwise._fit.display import Display
from stepwise._fit.keys import SKIPPED
from stepwise._fit.report import FitReport
from stepwise._fit.skips import Skips
from stepwise._session.cancellable import ends_within
from stepwise._session.records import Result
from stepwise._session.step import CompiledStep, Work
from stepwise.errors import (
    InvalidRequest,
    KeyConflict,
    Loss,
    ResultExpired,
    StepFailed,
    StepsLost,
)

LONG_WAIT_SECONDS = 1.0


class Acknowledged(StepsLost):
    """The rest of the program has accepted a rollback, so the cluster will not tell the loop of it."""


class Refused(Exception):
    """Wraps an error that may only mean that another session of the run has claimed a dataset."""


@dataclass
class Submitter:
    """That of one call of `sw.fit`."""

    step: CompiledStep
    batches: Batches
    display: Display
    skips: Skips
    prefix: str
    report: FitReport
    heard: list[Loss] = field(default_factory=list)
    """The losses that have been acknowledged on the session, by anyone, since the loop last looked."""
    unreported: dict[int, Result] = field(default_factory=dict)
    """The results that have come for batches that are not done. The cluster may not give them again."""
    last_step: int = 0
    """The number of the loop's last step that stands."""

    def submit(self, work: Work, index: int, suffix: str | None = None) -> Future[Result]:
        return self.submit_under(f"{self.prefix}{index}{suffix or self.skips.suffix(index)}", work)

    def submit_under(self, key: str, work: Work) -> Future[Result]:
        # A step that went after another thread's acknowledgement would commit on the state that was restored.
        with self.step.session._notes.acknowledging:
            self.check_heard()
            return self.step._submit(work, key)

    def check_heard(self) -> None:
        with self.step.session._notes.acknowledging:
            heard, self.heard[:] = self.unknown(self.heard), []
        if heard:
            raise Acknowledged("the program has acknowledged a rollback", heard)

    def unknown(self, losses: list[Loss]) -> list[Loss]:
        known = {loss.generation for loss in self.report.losses} if losses else set()
        return list({loss.generation: loss for loss in losses if loss.generation not in known}.values())

    def work(self, index: int) -> Work | None:
        """What to submit for a batch, or None past the end."""
        try:
            work = self.batches.get(index)
        except StepFailed as error:
            name_batch(error, index)
            raise
        return self.skips.work() if work is not None and index in self.skips else work

    def settle(self, index: int, future: Future[Result]) -> Result | None:
        """Waits for a batch's step. If that was a skip, it marks it as one."""
        try:
            result = self.wait(future)
        except KeyConflict:
            if not self.skips.reads_datasets or self.skips.suffix(index):
                raise
            # Another session of the run may have skipped what this one tried, or the reverse. The key is
            # taken, so asking again changes nothing, and other work is refused again.
            self.skips.toggle(index)
            work = self.work(index)
            assert work is not None, "the batch has been submitted before"
            result = self.wait(self.submit(work, index))
        if self.skips.lacks_mark(index):
            self.wait(self.submit(self.skips.mark(), index, SKIPPED))
        return result

    def wait(self, future: Future[Result]) -> Result | None:
        """None if the step committed, but its fetches have expired."""
        # A step that is long in coming may be waiting for its shards, at the start or after a rollback.
        while self.display.has_bar and not ends_within(future, LONG_WAIT_SECONDS):
            self.step.session._await_loads(True, until=future.done)
        try:
            result = future.result()
            self.last_step = max(self.last_step, result.step)
            return result
        except ResultExpired as error:
            self.last_step = max(self.last_step, error.step or 0)
            return next((it for it in self.unreported.values() if it.step == error.step), None)
        except InvalidRequest as error:
            if self.skips.reads_datasets and self.step.session._shares_run:
                raise Refused from error
            raise


def name_batch(error: StepFailed, index: int, advice: str = "") -> None:
    error.batch = index
    error.args = (f"batch {index}: {error}{advice}",)
