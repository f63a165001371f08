"""Measures of a model's predictions."""

from __future__ import annotations

from typing import Any

import stepwise as sw
from stepwise._evaluate.measures import AUC, Calibration, LogLoss, Measure, NormalizedEntropy
from stepwise._graph import conditions

__all__ = ["AUC", "Calibration", "LogLoss", "Measure", "NormalizedEntropy", "StreamingAUC", "auc"]

_MIDDLE_LOGIT = 16.0
"""Half of the bins are for logits nearer to 0 than this. The others widen to cover every float."""


def auc(labels: Any, scores: Any) -> Any:
    """The exact area under the ROC curve: the chance that a positive outscores a negative, with ties as half.

    A label over 0.5 is positive. It is NaN without both kinds, or if a label or a score is NaN. Tensors
    give a float64 scalar tensor, and arrays give a float.
    """
    positive, flat = sw.ravel(labels) > 0.5, sw.ravel(scores)
    values, ranks = sw.unique(flat, return_inverse=True)
    has_nan = sw.isnan(flat).any() | sw.isnan(labels).any()
    area = sw.where(has_nan, float("nan"), _area(sw.segment_sum(_sides(positive), ranks, sw.size(values))))
    if isinstance(labels, sw.Tensor) or isinstance(scores, sw.Tensor):
        return area
    with sw.serial() as session:
        return float(session.compile(area).run().value)


class StreamingAUC:
    """The AUC of many steps' probabilities, counted in `bins` bins. Those in one bin count as ties.

    The bins follow the logit, so rare events are told apart as well as even ones. By default a bin spans a
    change in the odds of 0.01% at a probability of a half, and of 0.04% at one in a million.
    """

    def __init__(self, graph: sw.Graph, name: str, bins: int = 2**18) -> None:
        self.name = name
        self.counts = graph.variable(f"{name}/by_logit", (bins, 2), "int64", trainable=False)
        """The negatives and the positives in each bin."""
        graph._tallies.add(self.counts.name)

    def __repr__(self) -> str:
        return f"StreamingAUC({self.name!r}, bins={len(self.counts)})"

    def update(self, labels: Any, probabilities: Any) -> sw.Update:
        """Counts a batch. A probability below 0 or over 1, as a logit may be, fails the step. So does NaN."""
        bins, flat, classes = len(self.counts), sw.ravel(probabilities), sw.ravel(labels)
        classes = sw.check_finite(classes, "a label is not finite") if classes.dtype.kind == "f" else classes
        flat = sw.check(~((flat < 0) | (flat > 1)), "a probability is below 0 or over 1", flat)
        flat = sw.check_finite(flat, "a probability is NaN") if flat.dtype.kind == "f" else flat
        return self._as_own(self.counts.scatter_add(_bin_of(flat, bins), _sides(classes > 0.5)))

    def result(self) -> sw.Tensor:
        """The AUC of what earlier steps counted."""
        return _area(self.counts)

    def reset(self) -> sw.Update:
        """Forgets what was counted."""
        update = self._as_own(self.counts.assign(0))
        if conditions.current.get() is None:
            self.counts.graph._resets.update(dict.fromkeys(update._members, self.counts.name))
        return update

    def _as_own(self, update: sw.Update) -> sw.Update:
        for node in update._members:
            del self.counts.graph._tally_edits[node]
        return update


def _bin_of(probabilities: sw.Tensor, bins: int) -> sw.Tensor:
    exact = probabilities.astype("float64")
    logits = (sw.log(exact) - sw.log1p(-exact)).clip(-1e3, 1e3)
    squashed = logits / (sw.abs(logits) + _MIDDLE_LOGIT)
    return ((squashed + 1) * (bins / 2)).astype("int64")


def _sides(positive: sw.Tensor) -> sw.Tensor:
    return sw.one_hot(positive.astype("int64"), 2, "int64")


def _area(histogram: sw.Tensor) -> sw.Tensor:
    negatives, positives = sw.astype(histogram, "float64").T
    return (positives * (negatives.cumsum() - negatives / 2)).sum() / (positives.sum() * negatives.sum())
