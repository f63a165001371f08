"""Gives `on_result` each batch at least once, however often the program is killed.

A batch commits before its callback is called. So the leader is told how far the callback has come, and a loop
that resumes first reports the batches that committed beyond that.
"""

from __future__ import annotations

from collections.abc import Callable

from stepwise._fit.stops import Stop, Stops
from stepwise._fit.submitter import Submitter
from stepwise._session.records import KnownLoops, Result
from stepwise.errors import OutcomeUnknown, Overloaded, ResultExpired, StepsLost, Unavailable


class Callback:
    """That of one call of `sw.fit`, which may have none."""

    def __init__(
        self, submitter: Submitter, on_result: Callable[[int, Result], object] | None, stops: Stops
    ) -> None:
        self._submitter, self._on_result, self._stops = submitter, on_result, stops
        self._session, self._prefix = submitter.step.session, submitter.prefix
        self.is_recorded = on_result is not None and self._session._shares_run
        """Whether a later program may have to go on from where it has come."""
        self._next: int | None = None
        """The first batch that is yet to be reported, once that is known."""
        self.leaves_batches = False
        """Whether some beyond this call's end have committed, and are still to be reported by a later one."""

    def catch_up(self, known: KnownLoops, done: int, end: float) -> None:
        """Reports those of the first `done` batches that no call of the loop has, up to this call's `end`."""
        recorded, own = known.reported.get(self._prefix), self._session._notes.reported.get(self._prefix)
        if self._next is None:
            if recorded is not None:
                self._next = max(recorded, own or 0)
            else:
                # Another session of the run may have ended the loop since.
                self._next = done if own is None or self._session._shares_run else own
        first, last = min(self._next, done), int(min(done, end))
        self.leaves_batches = max(first, last) < done
        if self._on_result is not None:
            self._record(first)
            for index in range(first, last):
                self.report(index, self._result_of(index))
        elif recorded is not None or own is not None:
            self._record(max(first, last) if self.leaves_batches else None)
        else:
            self._next = None

    def report(self, index: int, result: Result | None) -> None:
        """For a batch that has committed or been skipped. It has no result if a fault has lost that."""
        if self._on_result is None:
            return
        if index not in self._submitter.skips:
            if result is None:
                self._record(None)
                raise ResultExpired(
                    f"batch {index} has committed, but a fault has lost its result, so on_result cannot be "
                    "called. Call fit again, which goes on after the batches that have committed. Fetches "
                    "are kept through a fault only up to 64 KiB a step, and only while the masters' log "
                    "survives"
                )
            self._submitter.unreported[index] = result
            self._submitter.check_heard()
            try:
                self._on_result(index, result)
            except Stop as stop:
                # A program that is killed before this is recorded has its callback called again.
                self._stops.ask(index, stop)
                self._stops.record()
            except (Unavailable, Overloaded, OutcomeUnknown, StepsLost):
                raise
            except Exception:
                # The program hears of this call.
                self._record(index + 1, result)
                raise
        self._submitter.unreported.pop(index, None)
        self._record(index + 1, result)

    def _result_of(self, index: int) -> Result | None:
        """Submits a batch that has committed again, which gives its first answer."""
        submitter = self._submitter
        if index in submitter.skips or index < submitter.batches.first:
            return None
        work = submitter.work(index)
        return None if work is None else submitter.settle(index, submitter.submit(work, index))

    def _record(self, reported: int | None, last: Result | None = None) -> None:
        self._next = reported
        if reported is None:
            self._session._notes.reported.pop(self._prefix, None)
        else:
            self._session._notes.reported[self._prefix] = reported
        self._session._set_reported(self._prefix, reported, 0 if last is None else last.step)
