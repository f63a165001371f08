"""`sw.fit`: runs each batch exactly once and in order, whatever fails on the way."""

from __future__ import annotations

import contextlib
import itertools
import math
import os
import time
import warnings
from collections import deque
from collections.abc import Callable, Iterable
from concurrent.futures import Future, wait
from dataclasses import dataclass, field
from typing import Any

from tqdm.auto import tqdm

from stepwise._fit.batches import FULL_BYTES, HURRY_BYTES, Batches, by_index
from stepwise._fit.events import EventFile
from stepwise._fit.saves import Period, Saver
from stepwise._session.cancellable import abandon
from stepwise._session.records import Checkpoint, Result
from stepwise._session.step import CompiledStep
from stepwise.errors import Error, Loss, OutcomeUnknown, Overloaded, ResultExpired, StepsLost, Unavailable

LONG_WAIT_SECONDS = 1.0


@dataclass
class FitReport:
    """How a call of `sw.fit` went."""

    steps: int = 0
    """The batches that stand committed, counting any from before it resumed."""
    resumed_from: int = 0
    """How many of them were there when it began."""
    lost_steps: int = 0
    """Its steps that rollbacks undid, and that it ran again."""
    losses: list[Loss] = field(default_factory=list)
    """The rollbacks that it met."""
    retries: int = 0
    """How often it had to wait for the cluster and submit again."""
    saves: int = 0
    """The checkpoints that it saved."""
    checkpoint: Checkpoint | None = None
    """The last of them."""
    last: Result | None = None
    """The last result that it saw."""


def fit(
    step: CompiledStep,
    batches: Any,
    in_flight: int = 16,
    save_every: Period = 30.0,
    *,
    steps: int | None = None,
    seconds: float | None = None,
    on_result: Callable[[int, Result], object] | None = None,
    progress: bool | None = None,
    logdir: str | os.PathLike[str] | None = None,
    name: str | None = None,
    final_save: bool = True,
    patience: float = 600.0,
) -> FitReport:
    """Runs `step` on each batch in order, and saves. Failures cost time, and change no bit.

    Steps that the cluster could not take are retried, and steps lost in a rollback are run again. If the
    program itself crashes, run it again on a session of the same named run: it carries on where it stopped.
    A step that fails by its own fault raises `StepFailed`, once the steps in flight behind it have ended.

    Args:
        step: What to run.
        batches: A sequence or an iterable of feeds; a function from the index to its feeds, or to None at the
            end; or a count, for a step that takes no feeds. An index must always give the same feeds. An
            iterable's are kept in memory until a checkpoint holds them. Or the `sw.data` dataset that the
            step reads, to go on until its epochs have ended.
        in_flight: How many steps are under way at once.
        save_every: An int counts steps, a float or a timedelta is seconds, and None saves only at the end.
        steps: Stops after this many batches.
        seconds: Starts no new batch after this long.
        on_result: Called with each batch's index and result, in order; and again if it is run again.
        progress: Whether to show a progress bar. By default it shows on a terminal.
        logdir: A folder for TensorBoard. Every scalar that the step fetches is written there, by its index.
        name: Sets this loop's keys, `RUN/NAME/INDEX`, apart from those of others in the run. By default a
            session's loops are numbered, and one that raised is resumed by the next.
        final_save: Whether to save at the end.
        patience: Gives up, raising the last error, after this many seconds of nothing but failures.
    """
    if not isinstance(step, CompiledStep):
        raise TypeError(f"fit takes a step from session.compile(fetch, updates), not {step!r}")
    if in_flight < 1:
        raise ValueError(f"in_flight must be at least 1, not {in_flight}")
    session, source = step.session, by_index(step, batches)
    prefix = f"{session.run}/{f'fit{session._finished_fits}' if name is None else name}/"
    with (
        tqdm(unit="step", dynamic_ncols=True, disable=None if progress is None else not progress) as bar,
        contextlib.nullcontext() if logdir is None else contextlib.closing(EventFile(logdir)) as events,
    ):
        loop = _Loop(step, source, Saver(session, save_every), prefix, in_flight, bar, events, on_result)
        loop.end = math.inf if steps is None else steps
        loop.deadline = math.inf if seconds is None else time.monotonic() + seconds
        report = loop.run(final_save, patience)
    session._finished_fits += name is None
    return report


@dataclass
class _Loop:
    step: CompiledStep
    batches: Batches
    saver: Saver
    prefix: str
    in_flight: int
    bar: tqdm
    events: EventFile | None
    on_result: Callable[[int, Result], object] | None
    end: float = math.inf
    deadline: float = math.inf
    report: FitReport = field(default_factory=FitReport)
    done: int = 0
    """Every batch before this one has committed. `window` holds the next few."""
    window: deque[Future[Result]] = field(default_factory=deque)
    reached: int = 0
    """No batch from this one on has ever been submitted."""
    unsure: bool = True
    """Whether `done` has to be learned from the history."""
    checking: int | None = None
    """A batch from before resuming, submitted again only to see that it is the same work."""
    unacknowledged: StepsLost | None = None
    failing_since: float | None = None

    def run(self, final_save: bool, patience: float) -> FitReport:
        while True:
            try:
                self._recover()
                if self.done < self.batches.first:
                    break
                self._train()
                if final_save:
                    self.saver.finish()
                break
            except StepsLost as error:
                self._drain()
                self._rewind(error)
            except (Unavailable, Overloaded, OutcomeUnknown) as error:
                self._drain()
                self._back_off(error, patience)
            except KeyboardInterrupt:
                # The newest first, so that the batches which commit leave no gap.
                for future in reversed(self.window):
                    abandon(future)
                raise
            except Exception:
                self._drain()
                raise
        if self.done < self.batches.first:
            raise StepsLost(
                f"batch {self.done} was undone, and is no longer kept for replay", self.report.losses
            )
        self.saver.collect(wait=True)
        saved = self.saver.checkpoints
        self.report.steps, self.report.saves, self.report.checkpoint = (
            self.done,
            len(saved),
            saved[-1] if saved else None,
        )
        return self.report

    def _train(self) -> None:
        while True:
            while len(self.window) < (self.in_flight if self.checking is None else 1) and self._submit_next():
                self.saver.start_if_due(
                    self.done + len(self.window), self.done, self.batches.kept_bytes > HURRY_BYTES
                )
            if not self.window:
                return
            self._take_oldest()
            self.saver.collect(wait=self.batches.kept_bytes > FULL_BYTES)
            self.batches.forget(self.saver.safe)
            # With no checkpoint to be had, memory stays bounded at the price of not being able to replay.
            if self.saver.failing and self.batches.kept_bytes > FULL_BYTES:
                self.batches.forget(self.done)

    def _submit_next(self) -> bool:
        index = self.done + len(self.window)
        if time.monotonic() >= self.deadline:
            self.end = min(self.end, self.reached)
        work = self.batches.get(index) if index < self.end else None
        if work is None:
            # A known length needs no remembering, and a dataset's grows if steps before this loop are lost.
            self.end = min(self.end, index if self.batches.length is None else math.inf)
            return False
        self.window.append(self.step._submit(work, f"{self.prefix}{index}"))
        self.reached = max(self.reached, index + 1)
        return True

    def _take_oldest(self) -> None:
        # A step that is long in coming may be waiting for its shards, at the start or after a rollback.
        while not self.bar.disable and wait([self.window[0]], LONG_WAIT_SECONDS).not_done:
            self.step.session._await_loads(True, until=self.window[0].done)
        try:
            result = self.window[0].result()
        except ResultExpired:
            result = None
        self.window.popleft()
        index, self.done, self.failing_since = self.done, self.done + 1, None
        if index == self.checking:
            self.checking = None
            return
        if result is not None:
            self.report.last = result
            if self.events is not None:
                self.events.scalars(index, _scalars(result))
            if self.on_result is not None:
                self.on_result(index, result)
        if self.bar.update() and result is not None:
            self.bar.set_postfix(dict(itertools.islice(_scalars(result).items(), 4)))

    def _drain(self) -> None:
        """Lets the steps in flight end. Whatever became of them, submitting their keys again settles it."""
        while self.window:
            self.window.popleft().exception()

    def _back_off(self, error: Error, patience: float) -> None:
        self.failing_since = self.failing_since or time.monotonic()
        failing_for = time.monotonic() - self.failing_since
        if failing_for >= patience:
            raise error
        self.report.retries += 1
        self._say(f"Retrying from batch {self.done}: {error}")
        time.sleep(min(0.05 + failing_for / 2, 1.0))

    def _rewind(self, error: StepsLost) -> None:
        known = {loss.generation for loss in self.report.losses}
        for loss in (loss for loss in error.losses if loss.generation not in known):
            lost = self._indices(loss.keys)
            self.report.losses.append(loss)
            self.report.lost_steps += len(lost)
            self.done = min([self.done, *lost])
            self._say(
                f"Rolled back to step {loss.restored_step}, so {len(lost)} batches run again: {loss.reason}"
            )
            if others := len(loss.keys) - len(lost):
                message = (
                    f"a rollback also undid {others} steps that are not this loop's; see session.losses()"
                )
                warnings.warn(message, RuntimeWarning, stacklevel=1)
                self.unsure = True
        self.unsure |= not error.exact
        self.unacknowledged, self.checking = error, None

    def _recover(self) -> None:
        session = self.step.session
        if self.unacknowledged is not None:
            session.acknowledge(self.unacknowledged)
        if self.unsure:
            self.done = self.batches.count_done(self._count_committed)
            total = min(self.end, math.inf if self.batches.length is None else self.batches.length)
            self.bar.total = None if total == math.inf else total
            if self.reached == 0:
                self.report.resumed_from = self.reached = self.done
                self.checking = self.done - 1 if self.done else None
        if self.unsure or self.unacknowledged is not None:
            self.saver.rewind(self.done)
            self.bar.n = self.bar.last_print_n = self.done
            if self.events is not None:
                self.events.restart(self.done)
            self.done -= self.checking is not None
        self.unsure, self.unacknowledged = False, None

    def _count_committed(self) -> int:
        committed = set(self._indices(key for _, key in self.step.session.history()))
        return next(index for index in itertools.count() if index not in committed)

    def _indices(self, keys: Iterable[str]) -> list[int]:
        tails = (key[len(self.prefix) :] for key in keys if key.startswith(self.prefix))
        return [int(tail) for tail in tails if tail.isdecimal()]

    def _say(self, message: str) -> None:
        if not self.bar.disable:
            self.bar.write(message, file=self.bar.fp)


def _scalars(result: Result) -> dict[str, float]:
    return {str(key): value.item() for key, value in result.items() if value.ndim == 0}
