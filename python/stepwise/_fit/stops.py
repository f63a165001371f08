"""`sw.Stop`, by which a callback ends its loop.

Later batches are under way by then, and no step can be taken back once it has committed. So the loop ends
where its window does, which no timing or fault changes. In a named run, a step that changes nothing
records that place, so that a program which is run again stops there too.
"""

from __future__ import annotations

import operator

from stepwise._fit.intake import Intake
from stepwise._fit.keys import STOP
from stepwise._fit.progress import Progress
from stepwise._fit.submitter import Submitter
from stepwise._session.outline import Outline


class Stop(Exception):
    """Raise it from `on_result` to end `sw.fit`, which then saves and returns as if its batches had run out.

    Raised for batch `i`, it makes the loop `i + in_flight` batches long, whatever fails meanwhile. The
    callback is still given the last of those. A program that is run again trains no further. A followed
    dataset waits for no more files to make up that number.

    Args:
        reason: As for any exception.
        steps: Makes the loop this many batches long instead, if that is more.
    """

    def __init__(self, *reason: object, steps: int = 0) -> None:
        super().__init__(*reason)
        self.steps = operator.index(steps)
        """The least number of batches at which the loop is to end."""


class Stops:
    """Where one call of `sw.fit` has been told to end, by its callback or by an earlier call's."""

    def __init__(self, submitter: Submitter, progress: Progress, in_flight: int, intake: Intake) -> None:
        self._intake = intake
        self._submitter, self._progress, self._in_flight = submitter, progress, in_flight
        self._session, self._prefix = submitter.step.session, submitter.prefix
        self.at: int | None = None
        self._is_recorded = False
        if self._prefix in self._session._notes.stops:
            self._end_at(self._session._notes.stops[self._prefix])

    def find(self, history: Outline) -> None:
        """Follows the start and each rollback."""
        recorded = history.counted(self._prefix + STOP)
        if recorded and self.at is None:
            self._end_at(recorded.last())
        self._is_recorded = self.at is not None and self.at in recorded

    def ask(self, index: int, stop: Stop) -> None:
        """Takes in what the callback for this batch has raised."""
        if self.at is None:
            progress = self._progress
            # An earlier call may have had more in flight.
            end = min(max(index + self._in_flight, progress.owed), self._intake.planned())
            self._end_at(max(int(end), stop.steps, progress.reached or 0))

    def record(self) -> None:
        """Runs the step that says so, unless the history has it or no other session can have the run."""
        if self.at is not None and not self._is_recorded and self._session._shares_run:
            submitter = self._submitter
            submitter.wait(submitter.submit_under(f"{self._prefix}{STOP}{self.at}", submitter.skips.mark()))
            self._is_recorded = True

    def _end_at(self, end: int) -> None:
        self.at, self._progress.end = end, min(self._progress.end, end)
        self._session._notes.stops[self._prefix] = end
