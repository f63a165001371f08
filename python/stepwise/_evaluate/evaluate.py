"""`sw.evaluate`: one pass over held-out examples, on weights that hold still."""

from __future__ import annotations

import functools
import itertools
import os
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import numpy as np
from tqdm.auto import tqdm

from stepwise._evaluate import replay
from stepwise._evaluate.measures import Fetched, Measure, Value
from stepwise._evaluate.scoring import Reader, Scoring, WeightsMayHaveChanged, under_way
from stepwise._fit.batches import is_indexed, length_of
from stepwise._fit.curves import Curves
from stepwise._session import evaluations
from stepwise._session.base import Session
from stepwise._session.records import Checkpoint
from stepwise._session.step import CompiledStep, Feeds
from stepwise.data import Dataset
from stepwise.errors import (
    Error,
    OutcomeUnknown,
    Overloaded,
    StepsLost,
    Unavailable,
)


class Evaluation(dict[str, Value]):
    """Each measure's value by its name."""

    examples: int
    """How many there were."""
    checkpoint: str | None
    """The id of the checkpoint whose weights were used, or None if they were the workspace's own."""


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

    If the workspace is written meanwhile, as in training, it saves and starts again on a fork of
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
    fetch = {need: step._fetch[need] for metric in _checked(metrics) for need in metric._needs(step._fetch)}
    scoring = _Scoring("evaluate", step, batches, fetch, in_flight, progress, patience)
    fetched = scoring.run_in_place() if checkpoint is None else None
    if fetched is None:
        if checkpoint is None and isinstance(batches, Iterator):
            raise replay.refusal()
        checkpoint, fetched = scoring.run_in_fork(checkpoint, scoring.run_on)
    report = Evaluation((metric.name, metric(fetched)) for metric in metrics)
    report.examples = metrics[0]._count(fetched)
    report.checkpoint = checkpoint.id if isinstance(checkpoint, Checkpoint) else None
    if logdir is not None:
        Curves.of(logdir).add_at_end(
            {f"{name}/{tag}": it for tag, it in report.items() if isinstance(it, float)}
        )
    return report


class _Scoring(Scoring):
    """The step, cut down to what is measured."""

    _again: replay.Replay | None = None

    def run_on(self, fork: Session) -> Fetched:
        return self._run(self._patiently(lambda: self._compile(fork), fork))

    def run_in_place(self) -> Fetched | None:
        """None if the weights may have changed meanwhile. A rollback can do that without taking a number."""
        session = self._step.session
        self._patiently(lambda: self._check_columns(session))
        last_loss, ids = self._patiently(session._last_loss), self._identify()
        if not isinstance(self._batches, Dataset | Sequence | Iterator) and not self._is_only_indexed():
            self._again = replay.Replay(self._batches)
        try:
            fetched = self._run(self._patiently(lambda: self._compile(session)))
        except WeightsMayHaveChanged:
            return None
        except Error as error:
            if not isinstance(error, Unavailable | Overloaded | OutcomeUnknown | StepsLost):
                self._identify()
            raise
        return (
            fetched if self._identify() == ids and self._patiently(session._last_loss) == last_loss else None
        )

    def _run(self, step: CompiledStep) -> Fetched:
        """Every example's fetches."""
        parts: dict[Any, list[np.ndarray]] = {name: [] for name in self._fetch}
        feeds, last = self._feeds(), None
        if self._numbers:
            feeds = ({**it, **dict.fromkeys(self._numbers, at)} for at, it in enumerate(feeds))
        disable = None if self._progress is None else not self._progress
        batches = self._batches
        total = batches.steps_per_epoch if isinstance(batches, Dataset) else length_of(batches)
        with under_way() as pending:
            results = self._results(step, iter(feeds), pending)
            for result in tqdm(results, "Evaluating", total, leave=False, unit="step", disable=disable):
                if step.session is self._step.session and last is not None:
                    last = self._check_only_reads(last, result.step)
                last = max(last or 0, result.step)
                for name, arrays in parts.items():
                    arrays.append(np.atleast_1d(result[name]))
        if last is None:
            raise ValueError("evaluate was given no batches")
        return {name: _joined(parts.pop(name)) for name in self._fetch}

    def _check_only_reads(self, checked: int, step: int) -> int:
        """Raises if another step between these two may have written. Gives the last that it has checked."""
        while checked + 1 < step:
            page = self._patiently(functools.partial(self._step.session._history_after, checked))
            reads = list(itertools.takewhile(lambda it: evaluations.only_reads(it.key), page))
            if not reads:
                raise WeightsMayHaveChanged
            checked = reads[-1].step
        return checked

    def _compile(self, session: Session) -> CompiledStep:
        step = self._step
        return Reader(session, self._fetch, step._updates, self._fed, step._placer)

    def _is_only_indexed(self) -> bool:
        """Python would iterate such a one until it raised `IndexError`, whatever its length."""
        return not hasattr(self._batches, "__iter__") and is_indexed(self._batches)

    def _feeds(self) -> Iterable[Feeds]:
        if self._is_only_indexed():
            indexed: Any = self._batches
            return (indexed[index] for index in range(len(indexed)))
        if not isinstance(self._batches, Dataset):
            return self._again or self._batches
        return (dict.fromkeys(self._indices, index) for index in range(self._batches.steps_per_epoch))


def _joined(batches: list[np.ndarray]) -> np.ndarray:
    """They keep their rows if those are all alike."""
    are_alike = len({it.shape[1:] for it in batches}) == 1
    return np.concatenate(batches, axis=0 if are_alike else None)


def _checked(metrics: Sequence[Measure]) -> Sequence[Measure]:
    if not isinstance(metrics, Sequence) or not metrics or not all(isinstance(it, Measure) for it in metrics):
        raise TypeError(f"metrics must be a list such as [sw.metrics.AUC()], not {metrics!r}")
    if len({metric.name for metric in metrics}) < len(metrics):
        raise ValueError(f"two of {list(metrics)} have the same name: tell them apart with name=")
    return metrics
