"""`sw.fit`: its arguments, and the name that its keys go under."""

from __future__ import annotations

import contextlib
import functools
import math
import numbers
import os
import time
import weakref
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from stepwise._fit.batches import by_index
from stepwise._fit.display import Display
from stepwise._fit.drains import Drains
from stepwise._fit.final_save import FinalSave
from stepwise._fit.keys import is_own
from stepwise._fit.loop import Loop
from stepwise._fit.progress import Progress
from stepwise._fit.publication import Publication
from stepwise._fit.publisher import Publisher
from stepwise._fit.report import FitReport
from stepwise._fit.saves import Period, Saver
from stepwise._fit.skips import Skips
from stepwise._graph.origin import graph_error
from stepwise._session.base import Session
from stepwise._session.records import Result
from stepwise._session.running import RunningLoop, running
from stepwise._session.step import CompiledStep
from stepwise.data import Dataset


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
    keep: str | None = None,
    patience: float = 600.0,
    skip_nonfinite: bool = False,
    publish: Publication | str | os.PathLike[str] | None = None,
) -> FitReport:
    """Runs `step` on each batch in order, and saves. Failures cost time, and change no bit.

    Steps that the cluster could not take are retried, and steps lost in a rollback are run again. If the
    program itself crashes, run it again on a session of the same named run: it carries on where it stopped.
    A step that fails by its own fault raises `StepFailed`, with its index as `batch`, once the steps in
    flight behind it have ended. Those may have committed; on resuming, the failed batch then runs after them.

    It cannot run again the steps from before it, such as a `session.write`. So it first saves them, unless
    `save_every` is None, and raises `StepsLost` if a rollback undoes them all the same.

    While it runs, its session refuses any other change, and any other loop, with `InvalidRequest`. Make a
    change in the step, with `sw.when`, `sw.schedules` or a feed, or between two loops. The program may still
    read, save, restore and evaluate, that is, run steps that update only other datasets and metrics. Other
    sessions may write its variables, though not from its callbacks, and it raises `StepsLost` if a rollback
    undoes such a write.

    A dataset whose files are not those of the last night begins again at its first batch.

    If the step has a delay, the loop ends with that many steps that apply the gradients still pending.

    Args:
        step: What to run. It must update some variable.
        batches: A sequence or an iterable of feeds; a function from the index to its feeds, or to None at the
            end; or a count, for a step that takes no feeds. An index may be asked for twice, and must always
            give the same feeds. An iterable's are kept in memory until a checkpoint holds them, and it may
            not use the session. Or the `sw.data` dataset that the step reads, to go on until its epochs have
            ended.
        in_flight: How many steps are under way at once.
        save_every: An int counts steps, a float or a timedelta is seconds, and None saves only at the end.
        steps: Stops after this many batches.
        seconds: Starts no new batch after this long. Each call has that time anew, until the loop has taken
            its `keep` name.
        on_result: Called with each batch's index and result, in order; and again if it is run again, or if
            the call itself raised an error that the loop retries. A loop that resumes first calls it for the
            batches that had committed and were not known to have been reported, so it can be called twice
            for the last of them. Those beyond `steps` are left to a later call. If a fault loses a result,
            `fit` raises `ResultExpired`. It may raise `sw.Stop` to end the loop.
        progress: Whether to show a progress bar. By default it shows on a terminal.
        logdir: A folder for TensorBoard. Every scalar that the step fetches is written there, after the
            points of earlier loops.
        name: Sets this loop's keys, `RUN/NAME/INDEX`, apart from those of others in the run. By default a
            session's loops are numbered, and one that raised is resumed by the next. It raises `KeyConflict`
            if another run of the workspace has committed such keys.
        final_save: Whether to save at the end. That checkpoint stays until seven more loops have ended.
        keep: A name for that checkpoint, which then stays until it is released. If the name is taken, it
            raises `CheckpointError` before the first step, unless this very loop took it and has no
            batch left.
        patience: Gives up, raising the last error, after this many seconds of nothing but failures. If
            steps commit while every save fails for so long, it raises `CheckpointError`.
        skip_nonfinite: Whether to leave out a batch whose loss or gradient is NaN or infinite, and count it
            in the report's `skipped`. After 100 in a row it raises, since the model is then the likely cause.
            Steps are then run one at a time, unless they read a dataset and are not fed.
        publish: A folder or an `s3://` URL to which each save's weights are shipped as a delta, while steps
            go on; or a `sw.Publication`, for more options. `fit` returns once the last is there.
    """
    if not isinstance(step, CompiledStep):
        raise TypeError(f"fit takes a step from session.compile(fetch, updates), not {step!r}")
    if in_flight < 1:
        raise ValueError(f"in_flight must be at least 1, not {in_flight}")
    if keep is not None and not final_save:
        raise ValueError("keep names the final save, so it needs final_save=True")
    if not step._trains():
        raise graph_error(
            "fit",
            "the step updates no variable, so nothing would be trained. Compile it as "
            "session.compile(fetch, optimizer.minimize(loss)); to evaluate, use step.run or step.submit",
        )
    # Other files are other work, even in a run of the same name.
    suffix = "".join(f"@{data._location()}" for data in step._datasets() if name is None)
    session, end = step.session, math.inf if steps is None else steps
    source = by_index(step, batches)
    if isinstance(batches, numbers.Integral | range) and not source.length:
        end = 0
    names = _names.setdefault(session, _Names())
    dataset = batches if isinstance(batches, Dataset) and name is not None else None
    this = names.next(name, None if dataset is None else session._notes.restarts[dataset.name])
    prefix = f"{session.run}/{this.label}{suffix}/"
    final = FinalSave(session, prefix, keep) if final_save else None
    if seconds is not None and final is not None and final.has_ended():
        seconds = 0
    publish = publish if publish is None or isinstance(publish, Publication) else Publication(publish)
    publisher = None if publish is None else Publisher(session, publish, patience)
    saver = Saver(session, save_every, final, patience, publisher)
    presence = RunningLoop(prefix, frozenset(step._variables()), functools.partial(is_own, prefix=prefix))
    with (
        running(session, presence, step._plain.updated),
        contextlib.closing(Display(progress, logdir, f"{session._folder()}/{prefix}")) as display,
        contextlib.nullcontext() if publisher is None else publisher.running(),
    ):
        loop = Loop(
            step,
            source,
            saver,
            display,
            presence=presence,
            prefix=prefix,
            in_flight=in_flight,
            on_result=on_result,
            patience=patience,
            skips=Skips(step, skip_nonfinite),
            drains=Drains(step, prefix),
            progress=Progress(end),
            deadline=math.inf if seconds is None else time.monotonic() + seconds,
            final_save=final,
        )
        report = loop.run()
        report.shipments = [] if publisher is None else publisher.shipments
        if loop.progress.done <= end:
            session._notes.loops.add(prefix)
        names.unnamed_finished += name is None
        # It has come to the end of its batches, and was not stopped by `steps`.
        has_run_out = source.length is not None and source.length <= loop.progress.done < end
        if dataset is not None and (has_run_out or report.stopped):
            names.ended[this.name] = this
        return report


@dataclass(frozen=True)
class _Pass:
    """Each pass under one name has keys of its own, so that a rerun of the program can tell them apart."""

    name: str
    number: int = 1
    restarts: int | None = None
    """How often the program had restarted the loop's dataset, if the loop is named and has one."""

    @property
    def label(self) -> str:
        return self.name if self.number == 1 else f"{self.name}#{self.number}"


@dataclass
class _Names:
    """Of one session's loops."""

    unnamed_finished: int = 0
    ended: dict[str, _Pass] = field(default_factory=dict)
    """The last pass that each named loop has ended."""

    def next(self, given: str | None, restarts: int | None) -> _Pass:
        name = f"fit{self.unnamed_finished}" if given is None else given
        last = self.ended.get(name, _Pass(name, restarts=restarts))
        return _Pass(name, last.number + (restarts not in (None, last.restarts)), restarts)


_names: weakref.WeakKeyDictionary[Session, _Names] = weakref.WeakKeyDictionary()
