"""Runs each batch exactly once and in order, whatever fails on the way.

A batch's key is its index under the loop's prefix. So submitting it again is always safe, and the workspace's
history says where the loop stands: at the start, and after every rollback.
"""

from __future__ import annotations

import math
import time
import warnings
from collections import deque
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from dataclasses import dataclass, field

from stepwise._fit.batches import FULL_BYTES, HURRY_BYTES, Batches, Epochs
from stepwise._fit.callback import Callback
from stepwise._fit.display import Display
from stepwise._fit.drains import Drains
from stepwise._fit.final_save import FinalSave
from stepwise._fit.intake import Intake
from stepwise._fit.keys import index_in
from stepwise._fit.others import Others
from stepwise._fit.progress import Progress
from stepwise._fit.recovery import Recovery
from stepwise._fit.report import FitReport
from stepwise._fit.saves import Saver
from stepwise._fit.skips import Skips
from stepwise._fit.stops import Stops
from stepwise._fit.submitter import Refused, Submitter, name_batch
from stepwise._session.cancellable import abandon
from stepwise._session.records import Result
from stepwise._session.running import RunningLoop
from stepwise._session.step import CompiledStep
from stepwise.data import Dataset
from stepwise.data.followed import Overtaken
from stepwise.errors import (
    Error,
    InvalidRequest,
    OutcomeUnknown,
    Overloaded,
    ResultExpired,
    StepFailed,
    StepsLost,
    Unavailable,
)

SAMPLED_AFTER = 1024
"""A loop samples its files after so many batches, or at its end, so that its first batch is not delayed."""
SILENT_RETRY_SECONDS = 30.0
"""A loop that follows a folder, and so is seldom watched, warns once it has met only failures for so long."""


@dataclass
class Loop:
    """One call of `sw.fit`, which says what the arguments mean."""

    step: CompiledStep
    batches: Batches
    saver: Saver
    display: Display
    skips: Skips
    drains: Drains
    presence: RunningLoop
    prefix: str
    in_flight: int
    on_result: Callable[[int, Result], object] | None
    patience: float
    progress: Progress
    deadline: float
    final_save: FinalSave | None
    report: FitReport = field(default_factory=FitReport)
    window: deque[Future[Result]] = field(default_factory=deque)
    """The batches that are under way, which are the next after those that are done."""
    streak: int = 0
    """The session's streak, as it was when no batch in the window could still fail."""
    is_exhausted: bool = False
    """Whether the batches have run out."""
    failing_since: float | None = None
    warned_at: float = -math.inf
    alone: int | None = None
    """No other batch is submitted while this one is under way."""
    is_submitting: bool = False
    """Whether a batch may be under way that is not in the window yet."""
    has_submitted: bool = False
    unsampled: list[Dataset] = field(default_factory=list)
    """The datasets whose files it has not sampled since it last met a failure."""
    submitter: Submitter = field(init=False)
    recovery: Recovery = field(init=False)
    callback: Callback = field(init=False)
    stops: Stops = field(init=False)
    intake: Intake = field(init=False)

    def __post_init__(self) -> None:
        self.submitter = Submitter(
            self.step, self.batches, self.display, self.skips, self.prefix, self.report
        )
        self.intake = Intake(self.submitter, self.patience)
        self.stops = Stops(self.submitter, self.progress, self.in_flight, self.intake)
        self.callback = Callback(self.submitter, self.on_result, self.stops)
        self.recovery = Recovery(
            self.step,
            self.batches,
            self.saver,
            self.display,
            self.skips,
            self.drains,
            self.prefix,
            self.report,
            self.progress,
            self.submitter,
            Others(self.step.session, self.presence),
            self.stops,
        )

    def run(self) -> FitReport:
        session, progress = self.step.session, self.progress
        self.submitter.unreported = session._notes.unreported.pop(self.prefix, {})
        try:
            self._run_to_end()
        except BaseException:
            if self.prefix in session._notes.reported:
                session._notes.unreported[self.prefix] = self.submitter.unreported
            session._notes.interrupted[self.prefix] = max(
                progress.owed, progress.may_owe, progress.reached or 0
            )
            session._interrupt_loop(self.prefix)
            raise
        session._notes.interrupted.pop(self.prefix, None)
        if self.callback.leaves_batches:
            session._notes.unreported[self.prefix] = self.submitter.unreported
        else:
            session._notes.reported.pop(self.prefix, None)
        self.report.stopped = self.stops.at is not None
        self.report.skipped_batches = self.skips.before(progress.done)
        self.report.steps = progress.done - self.report.skipped
        self.report.saves, self.report.checkpoint = self.saver.count, self.saver.last
        if self.report.skipped:
            message = f"fit skipped {self.report.skipped} of {progress.done} batches, which were not finite"
            warnings.warn(message, RuntimeWarning, stacklevel=1)
        start = self.recovery.start
        if start and start.has_undone_restart and progress.done == self.report.resumed_from:
            message = f"the run has already made the pass '{self.prefix}', so it was not made again"
            warnings.warn(message, RuntimeWarning, stacklevel=1)
        return self.report

    def _run_to_end(self) -> None:
        with (
            self.step.session._notes.listening() as self.submitter.heard,
            self.saver.backstop.watching(),
            self.intake.following(),
        ):
            while not self._attempt():
                pass
        progress = self.progress
        if self.recovery.fatal is not None:
            raise StepsLost(self.recovery.fatal, self.report.losses)
        if progress.done < self.batches.first:
            message = f"batch {progress.done} was undone, and is no longer kept for replay"
            raise StepsLost(message, self.report.losses)
        # A dataset may end sooner than it did, if another loop has taken the rows.
        if progress.done < progress.owed and self.is_exhausted and not isinstance(self.batches, Epochs):
            message = (
                f"a rollback undid batches up to {progress.owed - 1}, and this call was given {progress.done}"
            )
            raise StepsLost(message, self.report.losses)
        if not progress.done and self.is_exhausted and not self.intake:
            raise InvalidRequest(
                "fit was given no batches, so nothing was trained. An iterator can be used only once"
            )

    def _attempt(self) -> bool:
        """Goes as far as it can. False means that it met a failure, and is ready to try again."""
        self.unsampled = [data for data in self.step._datasets() if data._needs_samples()]
        try:
            self.recovery.recover()
            if self.recovery.fatal is None and self.progress.done >= self.batches.first:
                self.intake.find_place()
                with self.saver.backstop:
                    self.callback.catch_up(self.recovery.others.known, self.progress.done, self.progress.end)
                self.stops.record()
                self._train()
                # A call that finds the loop beyond its own end leaves that to the call which took it there.
                if self.progress.done <= self.progress.end:
                    self._apply_pending()
                if self.has_submitted:
                    self._sample_files()
                self.submitter.check_heard()
                self.saver.finish()
                self.submitter.check_heard()
                last_step, is_left = self.submitter.last_step, self.callback.leaves_batches
                self.step.session._set_loop(self.prefix, "Interrupted" if is_left else {"Ended": last_step})
                self.submitter.check_heard()
            return True
        except StepsLost as error:
            self._drain()
            if any(loss.folder != self.step.session._folder() for loss in error.losses) or not error.losses:
                # It is another workspace's, which a callback has met.
                raise
            if not self.recovery.rewind(error):
                # A callback may be using another session, which will go on saying the same.
                self._back_off(error)
        except (Unavailable, Overloaded, OutcomeUnknown, Overtaken) as error:
            self._drain()
            self._back_off(error)
        except Refused as error:
            self._drain()
            self.recovery.doubt(error.__cause__)
        except KeyboardInterrupt:
            # The newest first, so that the batches which commit leave no gap. Without that one, none.
            for future in () if self.is_submitting else reversed(self.window):
                abandon(future)
            self.window = deque(future for future in self.window if future.done())
            self._drain()
            raise
        except Exception:
            self._drain()
            raise
        return False

    def _train(self) -> None:
        while True:
            while len(self.window) < self.in_flight and not self._drains_for_save() and self._submit_next():
                if not self.callback.is_recorded:
                    self._save_if_due()
            if self.window:
                self._take_oldest()
            elif not self._await_files():
                return
            self.saver.collect(wait=self.batches.kept_bytes > FULL_BYTES)
            self.batches.forget(self.saver.safe)
            # With no checkpoint to be had, memory stays bounded at the price of not being able to replay.
            if self.saver.failing and self.batches.kept_bytes > FULL_BYTES:
                self.batches.forget(self.progress.done)

    def _await_files(self) -> bool:
        """Waits a moment for a followed dataset's next batch. False if the loop is to end instead."""
        self.intake.settle()
        done, length = self.progress.done, self.batches.length
        is_late = time.monotonic() >= self.deadline
        if (
            not self.intake
            or is_late
            or done >= min(self.progress.end, math.inf if length is None else length)
        ):
            return False
        if self.intake.has_ended(done):
            return False
        self.saver.start_if_unsaved(done)
        self.intake.wait()
        return True

    def _save_if_due(self) -> None:
        done, hurry = self.progress.done, self.batches.kept_bytes > HURRY_BYTES
        self.saver.start_if_due(done + len(self.window), done, hurry)

    def _drains_for_save(self) -> bool:
        """Results go with the masters' log, so a checkpoint should hold no batch that is not reported."""
        if not self.callback.is_recorded:
            return False
        if not self.window:
            self._save_if_due()
            return False
        return self.saver.is_due(self.progress.done + len(self.window), self.batches.kept_bytes > HURRY_BYTES)

    def _submit_next(self) -> bool:
        assert self.progress.reached is not None and self.recovery.start, (
            "the run finds where it stands before it submits"
        )
        self.submitter.check_heard()
        index = self.progress.done + len(self.window)
        if time.monotonic() >= self.deadline and index >= max(self.progress.reached, self.progress.owed):
            return False
        if self.window and self.alone == index - 1:
            return False
        if not self._follows_window():
            return False
        if self.intake and index < self.progress.end and not self.intake.has_batch(index, self.progress.done):
            return False
        with self.saver.backstop:
            work = self.submitter.work(index) if index < self.progress.end else None
        if work is None:
            self.is_exhausted |= index < self.progress.end
            # A known length needs no remembering, and a dataset's grows if steps before this loop are lost.
            self.progress.end = min(self.progress.end, index if self.batches.length is None else math.inf)
            return False
        if not self._follows_window():
            return False
        if self.final_save is not None:
            self.final_save.note_batch()
        if index in self.drains:
            if self.window:
                return False
            self._apply_pending()
        if index >= SAMPLED_AFTER and self.unsampled:
            if self.window:
                return False
            self._sample_files()
        if self.skips.runs_alone(work, index):
            self.alone = index
        if not self.window:
            self.recovery.start.record()
        self.is_submitting = True
        self.window.append(self.submitter.submit(work, index))
        self.is_submitting, self.has_submitted = False, True
        self.saver.backstop.submitted += 1
        self.step.session._notes.loops.add(self.prefix)
        self.progress.reached = max(self.progress.reached, index + 1)
        return True

    def _apply_pending(self) -> None:
        for key in self.drains.keys(self.progress.done):
            self.submitter.wait(self.submitter.submit_under(key, self.drains.work))

    def _sample_files(self) -> None:
        while self.unsampled:
            step = self.unsampled.pop()._sample(self.step.session, self.prefix)
            self.submitter.last_step = max(self.submitter.last_step, step)

    def _follows_window(self) -> bool:
        """Whether a step that is submitted now cannot commit in place of one that is under way."""
        streak = self.step.session._streak()
        # The user's code has seen a failure and ended the streak. The window's may be still to come.
        if streak != self.streak and not _await_batches(self.window):
            return False
        self.streak = streak
        return True

    def _take_oldest(self) -> None:
        index = self.progress.done
        self.intake.settle(index)
        try:
            result = self.submitter.settle(index, self.window[0])
        except StepFailed as error:
            self.intake.check_failure(error, index)
            self._skip_or_raise(error, index)
            return
        self.window.popleft()
        result = None if index in self.skips else result
        self.report.last = self.report.last if result is None else result
        with self.saver.backstop:
            self.callback.report(index, result)
        self.submitter.unreported.pop(index, None)
        self.display.advance(index, result)
        self.progress.advance()
        self.failing_since = None

    def _skip_or_raise(self, error: StepFailed, index: int) -> None:
        """Deals with the failure of the oldest step in the window."""
        if (advice := self.skips.refusal(error, index)) is not None:
            name_batch(error, index, advice)
            raise error
        if self.skips.reads_datasets:
            # The position has not moved, so the steps behind this one have met the same batch.
            outcomes = [future.exception() for future in self.window]
            self.window.clear()
            if not all(isinstance(outcome, StepFailed) for outcome in outcomes):
                # One of them may have trained on it after all, if another session changed the weights.
                # By itself, the batch will either commit or be skipped.
                self.alone = index
                self.recovery.doubt()
                self.recovery.recover()
                return
        self.skips.add(index)
        self.display.say(f"Skipping batch {index}: {error}")
        if self.window:
            self.window[0] = self.submitter.submit(self.skips.work(), index)

    def _drain(self) -> None:
        """Lets the steps in flight end. Whatever became of them, submitting their keys again settles it."""
        self.intake.drain()
        while self.window:
            if (future := self.window.popleft()).exception() is None:
                index = index_in(future.result().key, self.prefix)
                assert index is not None, "the window holds only batches"
                self.submitter.unreported[index] = future.result()

    def _back_off(self, error: Error) -> None:
        self.failing_since = self.failing_since or time.monotonic()
        failing_for = time.monotonic() - self.failing_since
        if failing_for >= self.patience:
            raise error
        if self.intake and failing_for >= SILENT_RETRY_SECONDS and self.warned_at < self.failing_since:
            self.warned_at, message = time.monotonic(), f"fit has been retrying for {failing_for:.0f} s"
            warnings.warn(f"{message}, while files wait: {error}", RuntimeWarning, stacklevel=1)
        self.report.retries += 1
        self.display.say(f"Retrying from batch {self.progress.done}: {error}")
        time.sleep(min(0.05 + failing_for / 2, 1.0))


def _await_batches(batches: Iterable[Future]) -> bool:
    """Whether a step may follow these. It raises the error of the first that failed, if loops retry that."""
    for future in batches:
        if isinstance(error := future.exception(), Unavailable | Overloaded | OutcomeUnknown | StepsLost):
            raise error
        if error is not None and not isinstance(error, ResultExpired | StepFailed):
            return False
    return True
