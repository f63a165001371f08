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

from stepwise._fit.batches import FULL_BYTES, HURRY_BYTES, Batches, Epochs, nth_missing
from stepwise._fit.display import Display
from stepwise._fit.drains import Drains
from stepwise._fit.keys import SKIPPED, index_in, is_own
from stepwise._fit.others import Others
from stepwise._fit.report import FitReport
from stepwise._fit.saves import Saver
from stepwise._fit.skips import Skips
from stepwise._fit.start import Displaced, Start
from stepwise._graph.graph import Graph
from stepwise._ops.elementwise import check
from stepwise._session.cancellable import abandon, ends_within
from stepwise._session.claims import is_claim
from stepwise._session.records import Commit, Result
from stepwise._session.running import RunningLoop
from stepwise._session.step import CompiledStep, Work
from stepwise.errors import (
    Error,
    InvalidRequest,
    KeyConflict,
    Loss,
    OutcomeUnknown,
    Overloaded,
    ResultExpired,
    StepFailed,
    StepsLost,
    Unavailable,
)

LONG_WAIT_SECONDS = 1.0
MOST_SETBACKS = 10
"""How often in a row the program itself may take a loop back, with the loop getting no further in between."""
_FREE = "the run has not used this key"


class _Acknowledged(StepsLost):
    """The rest of the program has accepted a rollback, so the cluster will not tell the loop of it."""


class _Refused(Exception):
    """Wraps an error that may only mean that another session of the run has claimed a dataset."""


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
    end: float
    """No batch from this one on is to be run."""
    deadline: float
    report: FitReport = field(default_factory=FitReport)
    done: int = 0
    """Every batch before this one has committed, and has been reported. `window` holds the next few."""
    window: deque[Future[Result]] = field(default_factory=deque)
    streak: int = 0
    """The session's streak, as it was when no batch in the window could still fail."""
    reached: int | None = None
    """No batch from this one on has ever been submitted. None until the loop knows where it begins."""
    unsure: bool = True
    """Whether `done` has to be held against the history."""
    unacknowledged: StepsLost | None = None
    owed: int = 0
    """Batches before this one have committed at some time, in this call or another."""
    may_owe: int = 0
    """An earlier call may have come so far, before a loss that lists nothing."""
    refusal: BaseException | None = None
    """It is raised unless the history shows a new claim on a dataset."""
    is_exhausted: bool = False
    """Whether the batches have run out."""
    failing_since: float | None = None
    start: Start | None = None
    heard: list[Loss] = field(default_factory=list)
    """The losses that have been acknowledged on the session, by anyone, since the loop last looked."""
    furthest: int = 0
    setbacks: int = 0
    """How often the rest of the program has accepted a rollback since `done` was last beyond `furthest`."""
    alone: int | None = None
    """No other batch is submitted while this one is under way."""
    fatal: str | None = None
    """Why a rollback has ended the loop, if one has."""
    unreported: dict[int, Result] = field(default_factory=dict)
    """The results that have come for batches from `done` on. The cluster may not give them a second time."""
    last_step: int = 0
    """The number of its last step that stands."""
    others: Others = field(init=False)

    def run(self) -> FitReport:
        session = self.step.session
        self.others = Others(session, self.presence)
        try:
            self._run_to_end()
        except BaseException:
            session._notes.interrupted[self.prefix] = max(self.owed, self.may_owe, self.reached or 0)
            session._interrupt_loop(self.prefix)
            raise
        session._notes.interrupted.pop(self.prefix, None)
        self.report.skipped_batches = self.skips.before(self.done)
        self.report.steps = self.done - self.report.skipped
        self.report.saves, self.report.checkpoint = self.saver.count, self.saver.last
        if self.report.skipped:
            message = f"fit skipped {self.report.skipped} of {self.done} batches, which were not finite"
            warnings.warn(message, RuntimeWarning, stacklevel=1)
        if self.start and self.start.has_undone_restart and self.done == self.report.resumed_from:
            message = f"the run has already made the pass '{self.prefix}', so it was not made again"
            warnings.warn(message, RuntimeWarning, stacklevel=1)
        return self.report

    def _run_to_end(self) -> None:
        with self.step.session._notes.listening() as self.heard:
            while not self._attempt():
                pass
        if self.fatal is not None:
            raise StepsLost(self.fatal, self.report.losses)
        if self.done < self.batches.first:
            message = f"batch {self.done} was undone, and is no longer kept for replay"
            raise StepsLost(message, self.report.losses)
        # A dataset may end sooner than it did, if another loop has taken the rows.
        if self.done < self.owed and self.is_exhausted and not isinstance(self.batches, Epochs):
            message = f"a rollback undid batches up to {self.owed - 1}, and this call was given {self.done}"
            raise StepsLost(message, self.report.losses)
        if not self.done and self.is_exhausted:
            raise InvalidRequest(
                "fit was given no batches, so nothing was trained. An iterator can be used only once"
            )

    def _attempt(self) -> bool:
        """Goes as far as it can. False means that it met a failure, and is ready to try again."""
        try:
            self._recover()
            if self.fatal is None and self.done >= self.batches.first:
                self._train()
                # A call that finds the loop beyond its own end leaves that to the call which took it there.
                if self.done <= self.end:
                    self._apply_pending()
                self._check_heard()
                self.saver.finish()
                self._check_heard()
                self.step.session._set_loop(self.prefix, {"Ended": self.last_step})
                self._check_heard()
            return True
        except StepsLost as error:
            self._drain()
            if any(loss.folder != self.step.session._folder() for loss in error.losses) or not error.losses:
                # It is another workspace's, which a callback has met.
                raise
            self._rewind(error)
        except (Unavailable, Overloaded, OutcomeUnknown) as error:
            self._drain()
            self._back_off(error)
        except _Refused as error:
            self._drain()
            self.unsure, self.refusal = True, error.__cause__
        except KeyboardInterrupt:
            # The newest first, so that the batches which commit leave no gap.
            for future in reversed(self.window):
                abandon(future)
            raise
        except Exception:
            self._drain()
            raise
        return False

    def _train(self) -> None:
        while True:
            while len(self.window) < self.in_flight and self._submit_next():
                hurry = self.batches.kept_bytes > HURRY_BYTES
                self.saver.start_if_due(self.done + len(self.window), self.done, hurry)
            if not self.window:
                return
            self._take_oldest()
            self.saver.collect(wait=self.batches.kept_bytes > FULL_BYTES)
            self.batches.forget(self.saver.safe)
            # With no checkpoint to be had, memory stays bounded at the price of not being able to replay.
            if self.saver.failing and self.batches.kept_bytes > FULL_BYTES:
                self.batches.forget(self.done)

    def _submit_next(self) -> bool:
        assert self.reached is not None and self.start, "the run finds where it stands before it submits"
        self._check_heard()
        index = self.done + len(self.window)
        if time.monotonic() >= self.deadline and index >= max(self.reached, self.owed):
            return False
        if self.window and self.alone == index - 1:
            return False
        if not self._follows_window():
            return False
        work = self._work(index) if index < self.end else None
        if work is None:
            self.is_exhausted |= index < self.end
            # A known length needs no remembering, and a dataset's grows if steps before this loop are lost.
            self.end = min(self.end, index if self.batches.length is None else math.inf)
            return False
        if not self._follows_window():
            return False
        if index in self.drains:
            if self.window:
                return False
            self._apply_pending()
        if self.skips.runs_alone(work, index):
            self.alone = index
        if not self.window:
            self.start.record()
        self.window.append(self._submit(work, index))
        self.step.session._notes.loops.add(self.prefix)
        self.reached = max(self.reached, index + 1)
        return True

    def _apply_pending(self) -> None:
        for key in self.drains.keys(self.done):
            self._await(self._submit_under(key, self.drains.work))

    def _follows_window(self) -> bool:
        """Whether a step that is submitted now cannot commit in place of one that is under way."""
        streak = self.step.session._streak()
        # The user's code has seen a failure and ended the streak. The window's may be still to come.
        if streak != self.streak and not _await_batches(self.window):
            return False
        self.streak = streak
        return True

    def _submit(self, work: Work, index: int, suffix: str | None = None) -> Future[Result]:
        return self._submit_under(f"{self.prefix}{index}{suffix or self.skips.suffix(index)}", work)

    def _submit_under(self, key: str, work: Work) -> Future[Result]:
        # A step that went after another thread's acknowledgement would commit on the state that was restored.
        with self.step.session._notes.acknowledging:
            self._check_heard()
            return self.step._submit(work, key)

    def _check_heard(self) -> None:
        with self.step.session._notes.acknowledging:
            heard, self.heard[:] = self._unknown(self.heard), []
        if heard:
            raise _Acknowledged("the program has acknowledged a rollback", heard)

    def _unknown(self, losses: list[Loss]) -> list[Loss]:
        known = {loss.generation for loss in self.report.losses} if losses else set()
        return list({loss.generation: loss for loss in losses if loss.generation not in known}.values())

    def _work(self, index: int) -> Work | None:
        """What to submit for a batch, or None past the end."""
        try:
            work = self.batches.get(index)
        except StepFailed as error:
            _name_batch(error, index)
            raise
        return self.skips.work() if work is not None and index in self.skips else work

    def _take_oldest(self) -> None:
        try:
            result = self._settle(self.done, self.window[0])
        except StepFailed as error:
            self._skip_or_raise(error)
            return
        self.window.popleft()
        if self.done in self.skips:
            result = None
        elif result is None and self.on_result is not None:
            raise ResultExpired(
                f"batch {self.done} has committed, but a fault has lost its result, so on_result cannot be "
                "called. Call fit again, which goes on after the batches that have committed. Fetches "
                "are kept through a fault only up to 64 KiB a step, and only while the masters' log survives"
            )
        if result is not None:
            self.report.last = self.unreported[self.done] = result
            if self.on_result is not None:
                self._check_heard()
                self.on_result(self.done, result)
        self.unreported.pop(self.done, None)
        self.display.advance(self.done, result)
        self.done, self.failing_since = self.done + 1, None
        if self.done > self.furthest:
            self.furthest, self.setbacks = self.done, 0

    def _settle(self, index: int, future: Future[Result]) -> Result | None:
        """Waits for a batch's step. If that was a skip, it marks it as one."""
        try:
            result = self._await(future)
        except KeyConflict:
            if not self.skips.reads_datasets or self.skips.suffix(index):
                raise
            # Another session of the run may have skipped what this one tried, or the reverse. The key is
            # taken, so asking again changes nothing, and other work is refused again.
            self.skips.toggle(index)
            work = self._work(index)
            assert work is not None, "the batch has been submitted before"
            result = self._await(self._submit(work, index))
        if self.skips.lacks_mark(index):
            self._await(self._submit(self.skips.mark(), index, SKIPPED))
        return result

    def _skip_or_raise(self, error: StepFailed) -> None:
        """Deals with the failure of the oldest step in the window."""
        if (advice := self.skips.refusal(error, self.done)) is not None:
            _name_batch(error, self.done, advice)
            raise error
        if self.skips.reads_datasets:
            # The position has not moved, so the steps behind this one have met the same batch.
            outcomes = [future.exception() for future in self.window]
            self.window.clear()
            if not all(isinstance(outcome, StepFailed) for outcome in outcomes):
                # One of them may have trained on it after all, if another session changed the weights.
                # By itself, the batch will either commit or be skipped.
                self.unsure, self.alone = True, self.done
                self._recover()
                return
        self.skips.add(self.done)
        self.display.say(f"Skipping batch {self.done}: {error}")
        if self.window:
            self.window[0] = self._submit(self.skips.work(), self.done)

    def _await(self, future: Future[Result]) -> Result | None:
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
                raise _Refused from error
            raise

    def _drain(self) -> None:
        """Lets the steps in flight end. Whatever became of them, submitting their keys again settles it."""
        while self.window:
            if (future := self.window.popleft()).exception() is None:
                index = index_in(future.result().key, self.prefix)
                assert index is not None, "the window holds only batches"
                self.unreported[index] = future.result()

    def _back_off(self, error: Error) -> None:
        self.failing_since = self.failing_since or time.monotonic()
        failing_for = time.monotonic() - self.failing_since
        if failing_for >= self.patience:
            raise error
        self.report.retries += 1
        self.display.say(f"Retrying from batch {self.done}: {error}")
        time.sleep(min(0.05 + failing_for / 2, 1.0))

    def _rewind(self, error: StepsLost) -> None:
        news = self._unknown(error.losses)
        for loss in news:
            self._note(loss)
        self.unsure, self.unacknowledged = True, error
        self.setbacks += isinstance(error, _Acknowledged)
        if self.setbacks > MOST_SETBACKS:
            message = f"the program has taken the loop back {self.setbacks} times from batch {self.furthest}"
            raise StepsLost(message, self.report.losses)
        if not news:
            # A callback may be using another session, which will go on saying the same.
            self._back_off(error)

    def _note(self, loss: Loss) -> None:
        lost = set(self._indices(loss.keys_to_redo))
        self.drains.note(loss.keys_to_redo)
        self.report.losses.append(loss)
        self.report.lost_steps += len(lost)
        self.owed = max(self.owed, self.done, max(lost, default=-1) + 1)
        self.done = min([self.done, *lost])
        count = len(lost) if loss.exact else "the later"
        self.display.say(
            f"Rolled back to step {loss.restored_step}, so {count} batches run again: {loss.reason}"
        )

    def _warn_of_others(self, loss: Loss) -> None:
        """The loop needs none of these steps, but the program may."""
        if others := sum(not is_own(key, self.prefix) and not is_claim(key) for key in loss.keys):
            message = f"a rollback also undid {others} steps that are not this loop's"
            if not loss.exact:
                message += ", and perhaps later ones that the masters have no record of"
            message += "; see session.losses()"
            warnings.warn(message, RuntimeWarning, stacklevel=1)
        elif not loss.exact and not self.furthest:
            message = "a rollback also undid any unsaved steps from before this call; see session.losses()"
            warnings.warn(message, RuntimeWarning, stacklevel=1)

    def _recover(self) -> None:
        if not self.unsure:
            return
        self.others.announce()
        history = self.step.session.history()
        start = self.start = self.start or Start(self.step, self.prefix, history, self._limit())
        refusal, self.refusal = self.refusal, None
        if refusal is not None and not start.is_overtaken(history):
            raise refusal
        if self.unacknowledged is not None:
            self.fatal = self._why_beyond_repair(start, history, self.unacknowledged.losses)
            if self.fatal is not None:
                return
            start.accept(self.unacknowledged)
            losses, self.unacknowledged = self.unacknowledged.losses, None
            for loss in losses:
                self._warn_of_others(loss)
        self.others.go_on_from(history)
        self.last_step = next((step for step, key in reversed(history) if is_own(key, self.prefix)), 0)
        if self.reached is None and (waived := start.find_waived(history)):
            name, loss = waived
            self.report.losses += self._unknown([loss])
            self.fatal = (
                f"a rollback to step {loss.restored_step} undid an evaluation from before this loop, and so "
                f"took {name!r} back: {loss.reason}. Call session.acknowledge(error), or set it again"
            )
            return
        if self.reached is None or not all(loss.exact for loss in self.report.losses):
            self._check_is_same_run(history)
        if self.reached is None:
            self.drains.note(key for _, key in history)
            if not self._standing(history):
                self.drains.refuse_leftovers()
            start.check_writes(history)
            start.secure(history, self.saver)
        if self.step._datasets():
            self._position_datasets(start, history)
            start.check_files(history)
        standing = self.batches.count_done(self._committed)
        if self.reached is None:
            self._check_is_same_work(standing)
            self.report.resumed_from = self.reached = self.done = standing
        elif standing < self.done:
            # A loss that is not exact does not list them all.
            self.report.lost_steps += self.done - standing
            self.done = standing
        # Nor does it list a skip's mark. Submitting that batch again finds the skip, and marks it.
        self.done -= self.skips.take_lost_mark(self.done - 1)
        self.saver.rewind(self.done)
        self.display.restart(self.done, self._limit())
        self.unsure = False

    def _why_beyond_repair(self, start: Start, history: list[Commit], losses: list[Loss]) -> str | None:
        """None if running this call's batches again makes up for these losses, so that it may accept them."""
        last, notes = losses[-1], self.step.session._notes
        rollback, verb = (
            f"a rollback to step {last.restored_step}",
            "undid" if last.exact else "may have undone",
        )
        if start.is_lost(history, losses, is_under_way=self.furthest > 0):
            return (
                f"{rollback} {verb} steps from before this loop, which it cannot run again: {last.reason}. "
                "Call session.acknowledge(error), and repeat them"
            )
        if names := [name for loss in losses for name in loss.undone_drops]:
            return (
                f"{rollback} undid the drop of {names[0]!r}, so an older variable may have that name again: "
                f"{last.reason}. Call session.acknowledge(error), and drop it again"
            )
        had_ended = self.reached is None and self._standing(history) >= self._limit()
        if undone := self.others.find_undone(history, losses, had_ended):
            notes.refused[self.prefix] = last.generation
            return (
                f"{rollback} {undone}. It is not this loop's, so the loop cannot run it again: "
                f"{last.reason}. Call session.acknowledge(error), and see that such steps are repeated"
            )
        self.may_owe = start.earlier_end(losses)
        owed = max(self.owed, self.may_owe)
        if owed > max(
            self.end if isinstance(self.batches, Epochs) else self._limit(), self._standing(history)
        ):
            return (
                f"{rollback} {verb} batches up to {owed - 1}, which are past the end of this call: "
                f"{last.reason}. Ask for at least {owed} batches, or call session.acknowledge(error)"
            )
        return None

    def _goes_on_from(self, history: list[Commit]) -> int:
        """The next batch for which the program will be called, if this history stands."""
        standing = self._standing(history)
        return standing if self.reached is None else min(self.done, standing)

    def _standing(self, history: list[Commit]) -> int:
        return nth_missing(self._indices(key for _, key in history), 0)

    def _limit(self) -> float:
        return min(self.end, math.inf if self.batches.length is None else self.batches.length)

    def _position_datasets(self, start: Start, history: list[Commit]) -> None:
        try:
            start.position_datasets(history)
        except Displaced:
            raise
        except (InvalidRequest, KeyConflict) as error:
            raise _Refused from error

    def _check_is_same_run(self, history: list[Commit]) -> None:
        """Refuses to go by another run's steps. The history does not say whose its keys are."""
        keys = {index: key for _, key in history if (index := index_in(key, self.prefix)) is not None}
        if not keys or not self.step.session._shares_run:
            return
        last = self._goes_on_from(history) - 1
        # These decide where the loop goes on. Once it has begun, it goes no further than it has come.
        indices = {last, max(keys)} if self.reached is None else {last}
        # This step cannot commit, so it only asks whether the run has taken a key.
        probe = self.step.session.compile(updates=check(Graph().constant(False), _FREE))._prepare({})
        for key in (keys[index] for index in sorted(indices & keys.keys())):
            try:
                self._submit_under(key, probe).result()
            except KeyConflict:
                continue
            except StepFailed as error:
                if error.reason != _FREE:
                    raise
                raise KeyConflict(
                    f"another run of the workspace has committed '{key}', so this loop cannot tell that "
                    "run's steps from its own: give this loop, or its run, another name",
                    key,
                ) from None

    def _check_is_same_work(self, standing: int) -> None:
        """Submits the last batch from before resuming again. Other work under its key is refused."""
        if standing <= self.batches.first:
            return
        work = self._work(standing - 1)
        if work is None:
            raise KeyConflict(
                f"{standing} batches have committed under '{self.prefix}', and these are fewer, so they are "
                "not the same: give this loop a name of its own",
                f"{self.prefix}{standing - 1}",
            )
        try:
            self._settle(standing - 1, self._submit(work, standing - 1))
        except KeyConflict as error:
            advice = (
                "it has finished, and under a new name it would train on the same batches again"
                if standing >= self._limit()
                else f"under a new name, leave out the {len(set(self._committed()))} batches that have run, "
                "or they are trained on twice. So feed only the rest, lower `steps`, and restart no dataset"
            )
            error.args = (
                f"{error}, so this is not the loop that has run {standing} batches. If it is other work, "
                f"give this loop a new name. If only its graph has changed, as another release may: {advice}",
            )
            raise

    def _committed(self) -> list[int]:
        """The indices in the history, whether trained on or skipped. Takes note of the skipped ones."""
        history = self.step.session.history()
        if self.start is not None and self.start.is_overtaken(history):
            # The position that has just been read may not be this loop's.
            raise _Refused
        keys = [key for _, key in history]
        marked = self._indices(key for key in keys if key.endswith(SKIPPED))
        plain = self._indices(key for key in keys if not key.endswith(SKIPPED))
        self.skips.reconcile(marked, plain)
        return marked + plain

    def _indices(self, keys: Iterable[str]) -> list[int]:
        return [index for key in keys if (index := index_in(key, self.prefix)) is not None]


def _await_batches(batches: Iterable[Future]) -> bool:
    """Whether a step may follow these. It raises the error of the first that failed, if loops retry that."""
    for future in batches:
        if isinstance(error := future.exception(), Unavailable | Overloaded | OutcomeUnknown | StepsLost):
            raise error
        if error is not None and not isinstance(error, ResultExpired | StepFailed):
            return False
    return True


def _name_batch(error: StepFailed, index: int, advice: str = "") -> None:
    error.batch = index
    error.args = (f"batch {index}: {error}{advice}",)
