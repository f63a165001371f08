"""Finds where a loop stands from the workspace's history: at the start, and after every rollback.

It accepts only the losses that running the loop's batches again makes up for.
"""

from __future__ import annotations

import math
import time
import warnings
from collections.abc import Iterable
from dataclasses import dataclass

from stepwise._fit import drops
from stepwise._fit.batches import Batches, Epochs
from stepwise._fit.display import Display
from stepwise._fit.drains import Drains
from stepwise._fit.keys import SKIPPED, index_in, indices_in, is_own, last_step_in
from stepwise._fit.others import Others
from stepwise._fit.progress import Progress
from stepwise._fit.report import FitReport
from stepwise._fit.saves import Saver
from stepwise._fit.skips import Skips
from stepwise._fit.start import Displaced, Start
from stepwise._fit.stops import Stops
from stepwise._fit.submitter import Acknowledged, Refused, Submitter
from stepwise._graph.graph import Graph
from stepwise._ops.elementwise import check
from stepwise._session.claims import is_claim
from stepwise._session.evaluations import only_reads
from stepwise._session.outline import Numbers, Outline
from stepwise._session.step import CompiledStep
from stepwise.errors import (
    InvalidRequest,
    KeyConflict,
    Loss,
    StepFailed,
    StepsLost,
)

MOST_SETBACKS = 10
"""How often in a row the program itself may take a loop back, with the loop getting no further in between."""
RECONNECTION_SECONDS = 5.0
"""After a rollback, a loop waits this long for another run's session to come back and hear of its loss."""
RECONNECTION_POLL_SECONDS = 0.5
"""How often it looks meanwhile."""
_FREE = "the run has not used this key"


@dataclass
class Recovery:
    """That of one call of `sw.fit`."""

    step: CompiledStep
    batches: Batches
    saver: Saver
    display: Display
    skips: Skips
    drains: Drains
    prefix: str
    report: FitReport
    progress: Progress
    submitter: Submitter
    others: Others
    stops: Stops
    start: Start | None = None
    fatal: str | None = None
    """Why a rollback has ended the loop, if one has."""
    unsure: bool = True
    """Whether the loop's progress has to be held against the history."""
    unacknowledged: StepsLost | None = None
    refusal: BaseException | None = None
    """It is raised unless the history shows a new claim on a dataset."""

    def doubt(self, refusal: BaseException | None = None) -> None:
        """Has the next `recover` read the history, which must explain the refusal if there is one."""
        self.unsure, self.refusal = True, refusal

    def rewind(self, error: StepsLost) -> bool:
        """Takes in losses, for the next `recover` to accept or refuse. False if it knew of them all."""
        news = self.submitter.unknown(error.losses)
        for loss in news:
            self._note(loss)
        self.unsure, self.unacknowledged = True, error
        self.progress.setbacks += isinstance(error, Acknowledged)
        if (times := self.progress.setbacks) > MOST_SETBACKS:
            message = f"the program has taken the loop back {times} times from batch {self.progress.furthest}"
            raise StepsLost(message, self.report.losses)
        return bool(news)

    def _note(self, loss: Loss) -> None:
        lost = set(self._indices(loss.keys_to_redo))
        self.drains.note(loss.keys_to_redo)
        self.report.losses.append(loss)
        self.report.lost_steps += len(lost)
        self.progress.undo(lost)
        count = len(lost) if loss.exact else "the later"
        self.display.say(
            f"Rolled back to step {loss.restored_step}, so {count} batches run again: {loss.reason}"
        )

    def _warn_of_others(self, loss: Loss) -> None:
        """The loop needs none of these steps, but the program may. A score has left nothing to undo."""
        if others := sum(
            not (is_own(key, self.prefix) or is_claim(key) or only_reads(key)) for key in loss.keys
        ):
            message = f"a rollback also undid {others} steps that are not this loop's"
            if not loss.exact:
                message += ", and perhaps later ones that the masters have no record of"
            message += "; see session.losses()"
            warnings.warn(message, RuntimeWarning, stacklevel=1)
        elif not loss.exact and not self.progress.furthest:
            message = "a rollback also undid any unsaved steps from before this call; see session.losses()"
            warnings.warn(message, RuntimeWarning, stacklevel=1)

    def recover(self) -> None:
        """Sets the loop's progress by the history, if it is in doubt, or says why the loop must end."""
        if not self.unsure:
            return
        history = self._announce()
        self.stops.find(history)
        start = self.start = self.start or Start(self.step, self.prefix, history, self._limit())
        refusal, self.refusal = self.refusal, None
        if refusal is not None and not start.is_overtaken(history):
            raise refusal
        if self.unacknowledged is not None:
            if fatal := self._why_beyond_repair(start, history, self.unacknowledged.losses):
                self._check_for_later_losses(self.unacknowledged.losses)
                self.fatal = fatal
                return
            start.accept(self.unacknowledged)
            losses, self.unacknowledged = self.unacknowledged.losses, None
            for loss in losses:
                self._warn_of_others(loss)
        self.others.go_on_from(history)
        self.submitter.last_step = last_step_in(history, self.prefix)
        if self.progress.reached is None and (waived := start.find_waived(history)):
            name, loss = waived
            self.report.losses += self.submitter.unknown([loss])
            self.fatal = (
                f"a rollback to step {loss.restored_step} undid an evaluation from before this loop, and so "
                f"took {name!r} back: {loss.reason}. Call session.acknowledge(error), or set it again"
            )
            return
        if self.progress.reached is None or not all(loss.exact for loss in self.report.losses):
            self._check_is_same_run(history)
        if self.progress.reached is None:
            self.drains.note(key for _, key in history.ends)
            if not self._standing(history):
                self.drains.refuse_leftovers()
            start.check_writes(history)
            drops.check(self.step, self.prefix, history, lambda: self._had_ended(history))
            start.secure(history, self.saver)
        if self.step._datasets():
            self._position_datasets(start, history)
            start.check_files(history)
        standing = self.batches.count_done(self._committed)
        if self.progress.reached is None:
            self._check_is_same_work(standing)
            self.report.resumed_from = self.progress.reached = self.progress.done = standing
        elif standing < self.progress.done:
            # A loss that is not exact does not list them all.
            self.report.lost_steps += self.progress.done - standing
            self.progress.done = standing
        # Nor does it list a skip's mark. Submitting that batch again finds the skip, and marks it.
        self.progress.done -= self.skips.take_lost_mark(self.progress.done - 1)
        self.saver.rewind(self.progress.done)
        self.display.restart(self.progress.done, self._limit())
        self.unsure = False

    def _announce(self) -> Outline:
        """Gives the history. A session that a fault has only cut off is first given time to come back."""
        deadline, lost = time.monotonic() + RECONNECTION_SECONDS, self.unacknowledged
        while True:
            self.others.announce()
            history = self.step.session._outline()
            if (
                not lost
                or time.monotonic() >= deadline
                or not self.others.find_orphaned(history, lost.losses)
            ):
                return history
            time.sleep(RECONNECTION_POLL_SECONDS)

    def _check_for_later_losses(self, known: list[Loss]) -> None:
        """The history may show a rollback that the loop has yet to hear of, and that is the one to blame."""
        newest = max(loss.generation for loss in known)
        if later := self.step.session._losses_since(newest):
            raise StepsLost("the workspace has rolled back again", known + later)

    def _why_beyond_repair(self, start: Start, history: Outline, losses: list[Loss]) -> str | None:
        """None if running this call's batches again makes up for these losses, so that it may accept them."""
        deepest, notes = min(losses, key=lambda loss: loss.restored_step), self.step.session._notes
        rollback, verb = (
            f"a rollback to step {deepest.restored_step}",
            "undid" if deepest.exact else "may have undone",
        )
        if start.is_lost(history, losses, is_under_way=self.progress.furthest > 0):
            return (
                f"{rollback} {verb} steps from before this loop, which it cannot run again: "
                f"{deepest.reason}. Call session.acknowledge(error), and repeat them"
            )
        for loss in (it for it in losses if it.undone_drops):
            return (
                f"a rollback to step {loss.restored_step} undid the drop of {loss.undone_drops[0]!r}, so an "
                f"older variable may have that name again: {loss.reason}. Call session.acknowledge(error), "
                "and drop it again"
            )
        undone = self.others.find_undone(history, losses, had_ended=False)
        if undone and self._had_ended(history):
            undone = self.others.find_undone(history, losses, had_ended=True)
        if undone := undone or self.others.find_orphaned(history, losses):
            notes.refused[self.prefix] = losses[-1].generation
            return (
                f"{rollback} {undone}. It is not this loop's, so the loop cannot run it again: "
                f"{deepest.reason}. Call session.acknowledge(error), and see that such steps are repeated"
            )
        self.progress.may_owe = int(min(start.earlier_end(losses), self.stops.at or math.inf))
        owed = max(self.progress.owed, self.progress.may_owe)
        self.batches.look_beyond_length(int(min(owed, self.progress.end)))
        if owed > max(
            self.progress.end if isinstance(self.batches, Epochs) else self._limit(), self._standing(history)
        ):
            return (
                f"{rollback} {verb} batches up to {owed - 1}, which are past the end of this call: "
                f"{deepest.reason}. Ask for at least {owed} batches, or call session.acknowledge(error)"
            )
        return None

    def _had_ended(self, history: Outline) -> bool:
        """Whether this call finds that the loop has no batch left."""
        if self.progress.reached is not None:
            return False
        standing = self._standing(history)
        return standing >= self._limit() or (standing > 0 and self.batches.end_at(standing))

    def _goes_on_from(self, history: Outline) -> int:
        """The next batch for which the program will be called, if this history stands."""
        standing = self._standing(history)
        return standing if self.progress.reached is None else min(self.progress.done, standing)

    def _standing(self, history: Outline) -> int:
        return indices_in(history, self.prefix).nth_missing(0)

    def _limit(self) -> float:
        return min(self.progress.end, math.inf if self.batches.length is None else self.batches.length)

    def _position_datasets(self, start: Start, history: Outline) -> None:
        try:
            start.position_datasets(history)
        except Displaced:
            raise
        except (InvalidRequest, KeyConflict) as error:
            raise Refused from error

    def _check_is_same_run(self, history: Outline) -> None:
        """Refuses to go by another run's steps. The history does not say whose its keys are."""
        committed, marked = indices_in(history, self.prefix), history.counted(self.prefix, SKIPPED)
        if not committed or not self.step.session._shares_run:
            return
        last = self._goes_on_from(history) - 1
        # These decide where the loop goes on. Once it has begun, it goes no further than it has come.
        indices = {last, committed.last()} if self.progress.reached is None else {last}
        # This step cannot commit, so it only asks whether the run has taken a key.
        probe = self.step.session.compile(updates=check(Graph().constant(False), _FREE))._prepare({})
        for index in sorted(it for it in indices if it in committed):
            key = f"{self.prefix}{index}{SKIPPED if index in marked else ''}"
            try:
                self.submitter.submit_under(key, probe).result()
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
        work = self.submitter.work(standing - 1)
        if work is None:
            raise KeyConflict(
                f"{standing} batches have committed under '{self.prefix}', and these are fewer, so they are "
                "not the same: give this loop a name of its own",
                f"{self.prefix}{standing - 1}",
            )
        try:
            self.submitter.settle(standing - 1, self.submitter.submit(work, standing - 1))
        except KeyConflict as error:
            advice = (
                "it has finished, and under a new name it would train on the same batches again"
                if standing >= self._limit()
                else f"under a new name, leave out the {len(self._committed())} batches that have run, "
                "or they are trained on twice. So feed only the rest, lower `steps`, and restart no dataset"
            )
            error.args = (
                f"{error}, so this is not the loop that has run {standing} batches. If it is other work, "
                f"give this loop a new name. If only its graph has changed, as another release may: {advice}",
            )
            raise

    def _committed(self) -> Numbers:
        """The indices in the history, whether trained on or skipped. Takes note of the skipped ones."""
        history = self.step.session._outline()
        if self.start is not None and self.start.is_overtaken(history):
            # The position that has just been read may not be this loop's.
            raise Refused
        marked, plain = history.counted(self.prefix, SKIPPED), history.counted(self.prefix)
        self.skips.reconcile(marked, plain)
        return marked | plain

    def _indices(self, keys: Iterable[str]) -> list[int]:
        return [index for key in keys if (index := index_in(key, self.prefix)) is not None]
