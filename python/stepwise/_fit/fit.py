"""`sw.fit`: its arguments, and the name that its keys go under."""

from __future__ import annotations

import contextlib
import math
import os
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Any

from stepwise._fit.batches import by_index
from stepwise._fit.display import Display
from stepwise._fit.loop import Loop
from stepwise._fit.report import FitReport
from stepwise._fit.saves import Period, Saver
from stepwise._fit.skips import Skips
from stepwise._graph.origin import graph_error
from stepwise._session.base import Session
from stepwise._session.records import Result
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
    patience: float = 600.0,
    skip_nonfinite: bool = False,
) -> FitReport:
    """Runs `step` on each batch in order, and saves. Failures cost time, and change no bit.

    Steps that the cluster could not take are retried, and steps lost in a rollback are run again. If the
    program itself crashes, run it again on a session of the same named run: it carries on where it stopped.
    A step that fails by its own fault raises `StepFailed`, with its index as `batch`, once the steps in
    flight behind it have ended. Those may have committed; on resuming, the failed batch then runs after them.

    It cannot run again the steps from before it, such as a `session.write`. So it first saves them, unless
    `save_every` is None, and raises `StepsLost` if a rollback undoes them all the same.

    If a rollback undoes a change that `on_result` or an iterator of batches made on the session, and the loop
    will not call for it again, it runs that step again in its place. It raises `StepsLost` if it cannot: see
    docs/promises.md. An evaluation, which updates only other datasets and metrics, is no change.

    A dataset whose files are not those of the last night begins again at its first batch.

    Args:
        step: What to run. It must update some variable.
        batches: A sequence or an iterable of feeds; a function from the index to its feeds, or to None at the
            end; or a count, for a step that takes no feeds. An index may be asked for twice, and must always
            give the same feeds. An iterable's are kept in memory until a checkpoint holds them. Or the
            `sw.data` dataset that the step reads, to go on until its epochs have ended.
        in_flight: How many steps are under way at once.
        save_every: An int counts steps, a float or a timedelta is seconds, and None saves only at the end.
        steps: Stops after this many batches.
        seconds: Starts no new batch after this long.
        on_result: Called with each batch's index and result, in order; and again if it is run again, or if
            the call itself raised an error that the loop retries. A result that has expired is left out,
            or raises `ResultExpired` if the callback has made changes.
        progress: Whether to show a progress bar. By default it shows on a terminal.
        logdir: A folder for TensorBoard. Every scalar that the step fetches is written there, by its index.
        name: Sets this loop's keys, `RUN/NAME/INDEX`, apart from those of others in the run. By default a
            session's loops are numbered, and one that raised is resumed by the next. Loops that run at once
            on one session, as from `on_result`, need a name each. It raises `KeyConflict` if another run of
            the workspace has committed such keys.
        final_save: Whether to save at the end.
        patience: Gives up, raising the last error, after this many seconds of nothing but failures.
        skip_nonfinite: Whether to leave out a batch whose loss or gradient is NaN or infinite, and count it
            in the report's `skipped`. After 100 in a row it raises, since the model is then the likely cause.
            Steps are then run one at a time, unless they read a dataset and are not fed.
    """
    if not isinstance(step, CompiledStep):
        raise TypeError(f"fit takes a step from session.compile(fetch, updates), not {step!r}")
    if in_flight < 1:
        raise ValueError(f"in_flight must be at least 1, not {in_flight}")
    if not step._trains():
        raise graph_error(
            "fit",
            "the step updates no variable, so nothing would be trained. Compile it as "
            "session.compile(fetch, optimizer.minimize(loss)); to evaluate, use step.run or step.submit",
        )
    # Other files are other work, even in a run of the same name.
    suffix = "".join(f"@{data._location()}" for data in step._datasets() if name is None)
    source, saver = by_index(step, batches), Saver(step.session, save_every, final_save)
    end = math.inf if steps is None else steps
    dataset = batches if isinstance(batches, Dataset) and name is not None else None
    with (
        _claimed(step.session, name, dataset) as claim,
        contextlib.closing(Display(progress, logdir)) as display,
    ):
        loop = Loop(
            step,
            source,
            saver,
            display,
            prefix=f"{step.session.run}/{claim.name}{suffix}/",
            in_flight=in_flight,
            on_result=on_result,
            patience=patience,
            skips=Skips(step, skip_nonfinite),
            end=end,
            deadline=math.inf if seconds is None else time.monotonic() + seconds,
            is_nested=claim.is_nested,
        )
        report = loop.run()
        if loop.done <= end:
            step.session._notes.loops.add(loop.prefix)
        claim.has_ended = source.length is not None and source.length <= loop.done < end
        return report


@dataclass
class _Claim:
    """One loop's hold on a name."""

    name: str
    is_nested: bool
    has_ended: bool = False
    """Whether the loop has come to the end of its batches, and was not stopped by `steps`."""


@dataclass
class _Names:
    """Of one session's loops."""

    unnamed_finished: int = 0
    running: dict[str, int] = field(default_factory=dict)
    """The thread of each."""
    passes: dict[str, tuple[int, int]] = field(default_factory=dict)
    """For a named loop, the last pass that it ended, and how often its dataset had then been restarted."""


_names: weakref.WeakKeyDictionary[Session, _Names] = weakref.WeakKeyDictionary()
_names_lock = threading.RLock()


@contextlib.contextmanager
def _claimed(session: Session, given: str | None, dataset: Dataset | None) -> Iterator[_Claim]:
    """Of two loops under one name, each would take the other's batches for its own, and skip them."""
    with _names_lock:
        names = _names.setdefault(session, _Names())
        name = f"fit{names.unnamed_finished}" if given is None else given
        if name in names.running:
            raise ValueError(
                f"the loop {name!r} is still running on this session: give this one another name"
            )
        is_nested = threading.get_ident() in names.running.values()
        names.running[name] = threading.get_ident()
    # Each pass under one name has keys of its own, or a program that is run again could not tell them apart.
    restarts = 0 if dataset is None else session._notes.restarts[dataset.name]
    number, restarts_then = names.passes.get(name, (1, restarts))
    number += dataset is not None and restarts != restarts_then
    try:
        yield (claim := _Claim(name if number == 1 else f"{name}#{number}", is_nested))
        names.unnamed_finished += given is None
        if dataset is not None and claim.has_ended and not is_nested:
            names.passes[name] = number, restarts
    finally:
        del names.running[name]
