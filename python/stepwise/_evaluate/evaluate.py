"""`sw.evaluate`: one pass over held-out examples, on weights that hold still."""

from __future__ import annotations

import contextlib
import itertools
import os
import secrets
import time
from collections import deque
from collections.abc import Generator, Iterable, Iterator, Mapping, Sequence, Sized
from concurrent.futures import Future
from typing import Any

import numpy as np
from tqdm.auto import tqdm

from stepwise._evaluate.measures import Measure, Value
from stepwise._fit.curves import Curves
from stepwise._graph.origin import graph_error
from stepwise._session.base import Session
from stepwise._session.records import Checkpoint, Result
from stepwise._session.step import CompiledStep, Feeds, Work
from stepwise.data import Dataset
from stepwise.errors import (
    CheckpointError,
    InvalidRequest,
    OutcomeUnknown,
    Overloaded,
    ResultExpired,
    Unavailable,
)

RETRY_SECONDS = 0.2
"""The pause before an evaluation's steps are submitted again."""


class Evaluation(dict[str, Value]):
    """Each measure's value by its name."""

    examples: int
    """How many there were."""
    checkpoint: str | None
    """The id of the checkpoint whose weights were used, or None if they were the workspace's own."""


class _WeightsMayHaveChanged(Exception):
    """Some other step has come between two of an evaluation's."""


def evaluate(
    step: CompiledStep,
    batches: Dataset | Iterable[Feeds],
    metrics: Sequence[Measure],
    *,
    checkpoint: Checkpoint | str | None = None,
    logdir: str | os.PathLike[str] | None = None,
    name: str = "evaluation",
    in_flight: int = 16,
    progress: bool | None = None,
    patience: float = 600.0,
) -> Evaluation:
    """Runs `step` on each batch, all on the same weights, and measures what it fetches. It changes nothing.

    If another step runs in the workspace meanwhile, as in training, it saves and starts again on a fork of
    that checkpoint, which it then drops. The fetches that the metrics need are kept in this process's memory.

    Args:
        step: It fetches a dict, by default with `"labels"` and either `"logits"` or `"probabilities"`.
        batches: The `sw.data` dataset that the step reads, for one epoch from its start, wherever its
            position is. Or a sequence or an iterable of feeds.
        metrics: Such as `[sw.metrics.AUC(), sw.metrics.NormalizedEntropy(by="country")]`.
        checkpoint: The weights to use, in a fork, in place of the workspace's present ones.
        logdir: The TensorBoard folder of `sw.fit`. The values go beside its latest batch, under `name`.
        name: Sets these curves apart from those of another evaluation.
        in_flight: How many steps are under way at once.
        progress: Whether to show a progress bar. By default it shows on a terminal.
        patience: Gives up, raising the last error, after this many seconds of nothing but failures.
    """
    if not isinstance(step, CompiledStep) or step._form != "mapping":
        raise TypeError(f"evaluate takes a step from session.compile({{name: tensor}}), not {step!r}")
    if in_flight < 1:
        raise ValueError(f"in_flight must be at least 1, not {in_flight}")
    scoring = _Scoring(step, batches, metrics, in_flight, progress, patience)
    session, fetched = step.session, None
    if checkpoint is None:
        with contextlib.suppress(_WeightsMayHaveChanged):
            fetched = scoring.run(session, is_alone=False)
    if fetched is None:
        if checkpoint is None and isinstance(batches, Iterator):
            raise InvalidRequest(
                "other steps are running in the workspace, and an iterator's batches cannot be had again: "
                "pass checkpoint=session.save(), or a list"
            )
        wanted = checkpoint or session.save()
        checkpoint = scoring.find(wanted if isinstance(wanted, str) else wanted.id)
        with _fork(session, checkpoint) as fork:
            fetched = scoring.run(fork, is_alone=True)
    report = Evaluation((metric.name, metric(fetched)) for metric in metrics)
    report.examples = len(next(iter(fetched.values())))
    report.checkpoint = checkpoint.id if isinstance(checkpoint, Checkpoint) else None
    if logdir is not None:
        Curves.of(logdir).add_at_end(
            {f"{name}/{tag}": it for tag, it in report.items() if isinstance(it, float)}
        )
    return report


@contextlib.contextmanager
def _fork(session: Session, checkpoint: Checkpoint) -> Iterator[Session]:
    with session._open_fork(f"evaluation-{secrets.token_hex(6)}", checkpoint) as fork:
        try:
            yield fork
        finally:
            fork.drop_workspace()


class _Scoring:
    """The step, cut down to what is measured. A dataset's position is fed, and stays put."""

    def __init__(
        self,
        step: CompiledStep,
        batches: Dataset | Iterable[Feeds],
        metrics: Sequence[Measure],
        in_flight: int,
        progress: bool | None,
        patience: float,
    ) -> None:
        self._step, self._batches = step, batches
        self._in_flight, self._progress, self._patience = in_flight, progress, patience
        self._fetch = {
            need: step._fetch[need] for metric in _checked(metrics) for need in metric._needs(step._fetch)
        }
        if isinstance(batches, Mapping):
            raise TypeError("batches must hold one dict of feeds for each step, not be one itself")
        if isinstance(batches, Dataset) and batches not in step._datasets():
            raise ValueError(f"the step does not read {batches!r}")
        self._fed = (*step._fed, *([batches._index()] if isinstance(batches, Dataset) else []))
        self._here = self._compile(step.session)
        if changed := sorted(self._here._plain.updated):
            raise graph_error(
                "evaluate",
                f"the step would change {changed}. Leave out its updates, call train(False) on a PyTorch "
                "model, and give the dataset that it reads as the batches",
            )

    def find(self, wanted: str) -> Checkpoint:
        """A variable that the checkpoint lacks would be evaluated at its first value."""
        session = self._step.session
        checkpoint, saved = session._contents(session.workspace, wanted, session._owner)
        if missing := sorted(self._here._variables() - {it.name for it in saved}):
            raise CheckpointError(f"the checkpoint {wanted!r} lacks {missing}, which the step reads")
        return checkpoint

    def run(self, session: Session, is_alone: bool) -> dict[Any, np.ndarray]:
        """Every example's fetches."""
        step = self._here if session is self._step.session else self._compile(session)
        parts: dict[Any, list[np.ndarray]] = {name: [] for name in self._fetch}
        feeds, last = self._feeds(), None
        disable = None if self._progress is None else not self._progress
        total = len(feeds) if isinstance(feeds, Sized) else None
        total = self._batches.steps_per_epoch if isinstance(self._batches, Dataset) else total
        with contextlib.closing(self._results(step, iter(feeds))) as results:
            for result in tqdm(results, "Evaluating", total, leave=False, unit="step", disable=disable):
                if not is_alone and last is not None and result.step != last + 1:
                    raise _WeightsMayHaveChanged
                last = result.step
                for name, arrays in parts.items():
                    arrays.append(np.ravel(result[name]))
        if last is None:
            raise ValueError("evaluate was given no batches")
        return {name: np.concatenate(parts.pop(name)) for name in self._fetch}

    def _compile(self, session: Session) -> CompiledStep:
        step = self._step
        return session.compile(self._fetch, step._updates, feed=self._fed, placer=step._placer)

    def _feeds(self) -> Iterable[Feeds]:
        if not isinstance(self._batches, Dataset):
            return self._batches
        return ({self._fed[-1]: index} for index in range(self._batches.steps_per_epoch))

    def _results(self, step: CompiledStep, feeds: Iterator[Feeds]) -> Generator[Result, None, None]:
        """In order. A step that the cluster could not take is submitted again, with those behind it."""
        pending: deque[tuple[Work, str, Future[Result]]] = deque()
        failing_since = None
        try:
            while True:
                for work in map(step._prepare, itertools.islice(feeds, self._in_flight - len(pending))):
                    pending.append((work, key := step._key(None), step._submit(work, key)))
                if not pending:
                    return
                error = pending[0][2].exception()
                if not isinstance(error, Unavailable | Overloaded | OutcomeUnknown | ResultExpired):
                    failing_since = None
                    yield pending.popleft()[2].result()
                    continue
                failing_since = failing_since or time.monotonic()
                if time.monotonic() - failing_since >= self._patience:
                    raise error
                time.sleep(RETRY_SECONDS)
                # Looking at every failure lets the session's later steps go ahead.
                failed = [(work, key, future.exception()) for work, key, future in pending]
                keyed = [
                    (work, step._key(None) if isinstance(it, ResultExpired) else key)
                    for work, key, it in failed
                ]
                pending = deque((work, key, step._submit(work, key)) for work, key in keyed)
        finally:
            # Cancelling them could restart the steps of training, and a failure must not be left unseen.
            for _, _, future in pending:
                future.exception()


def _checked(metrics: Sequence[Measure]) -> Sequence[Measure]:
    if not isinstance(metrics, Sequence) or not metrics or not all(isinstance(it, Measure) for it in metrics):
        raise TypeError(f"metrics must be a list such as [sw.metrics.AUC()], not {metrics!r}")
    if len({metric.name for metric in metrics}) < len(metrics):
        raise ValueError(f"two of {list(metrics)} have the same name: tell them apart with name=")
    return metrics
