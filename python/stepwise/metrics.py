"""Measures of a model's predictions."""

from __future__ import annotations

import math
from typing import Any

import stepwise as sw
from stepwise._evaluate.measures import AUC, Calibration, LogLoss, Measure, NormalizedEntropy
from stepwise._evaluate.rankings import NDCG, Ranking, Recall
from stepwise._graph import conditions

__all__ = [
    "AUC",
    "NDCG",
    "Calibration",
    "LogLoss",
    "Measure",
    "NormalizedEntropy",
    "Ranking",
    "Recall",
    "StreamingAUC",
    "auc",
]

_MIDDLE_LOGIT = 16.0
"""Half of the bins are for logits nearer to 0 than this. The others widen to cover every float."""
_DIGIT = 128
"""A place within a bin has two digits in this base, which is finer than float32 down to about 1e-12."""
_GROUPS = 4096
"""Each digit is counted by what comes before it, modulo this."""
_MOMENT_PLACES = 4096
_MOST_ERROR = 0.001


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
    with sw.serial("an exact AUC") as session:
        return float(session.compile(area).run().value)


class StreamingAUC:
    """The AUC of many steps' probabilities, within 0.001, from counts in `bins` bins.

    The bins follow the logit, so rare events are told apart as well as even ones. Finer counts give the order
    within them, down to logits that agree to about seven digits, which count as tied. Distant bins share the
    finer counts, and in the rare case that this could matter by over 0.001 the result is NaN.
    """

    def __init__(self, graph: sw.Graph, name: str, bins: int = 2**18) -> None:
        self.name = name
        self.counts = graph.variable(f"{name}/by_logit", (bins, 2), "int64", trainable=False)
        """The negatives and the positives in each bin."""
        # For each bin, the count and the sum of the places of each class, and the sum of all their squares.
        self._moments = graph.variable(f"{name}/within_bins", (bins, 5), "int64", trainable=False)
        self._digits = [
            graph.variable(f"{name}/by_{which}_digit", (_GROUPS * _DIGIT, 2), "int64", trainable=False)
            for which in ("first", "second")
        ]
        self._variables = self.counts, self._moments, *self._digits
        graph._tallies.update(it.name for it in self._variables)

    def __repr__(self) -> str:
        return f"StreamingAUC({self.name!r}, bins={len(self.counts)})"

    def update(self, labels: Any, probabilities: Any) -> sw.Update:
        """Counts a batch. A probability below 0 or over 1, as a logit may be, fails the step. So does NaN."""
        flat, classes = sw.ravel(probabilities), sw.ravel(labels)
        classes = sw.check_finite(classes, "a label is not finite") if classes.dtype.kind == "f" else classes
        flat = sw.check(~((flat < 0) | (flat > 1)), "a probability is below 0 or over 1", flat)
        flat = sw.check_finite(flat, "a probability is NaN") if flat.dtype.kind == "f" else flat
        ranks, sides = _rank_of(flat, len(self.counts) * _DIGIT**2), _sides(classes > 0.5)
        bins, places = ranks // _DIGIT**2, (ranks // (_DIGIT**2 // _MOMENT_PLACES) % _MOMENT_PLACES)[:, None]
        first, second = self._digits
        updates = (
            self.counts.scatter_add(bins, sides),
            self._moments.scatter_add(bins, sw.concatenate([sides, sides * places, places * places], axis=1)),
            first.scatter_add(ranks // _DIGIT % len(first), sides),
            second.scatter_add(ranks % len(second), sides),
        )
        return sw.group(*map(self._as_own, updates))

    def result(self) -> sw.Tensor:
        """The AUC of what earlier steps counted."""
        counts = self.counts.astype("float64")
        pairs, tied = _pairs(counts.sum(0)), _pairs(counts)
        # A pair of a positive and a negative that is taken for tied, or is ordered wrongly, is off by a half.
        coarse_doubt = _pairs(sw.where(_has_one_place(self._moments)[:, None], 0, counts))
        lead, fine_doubt = sw.zeros((), "float64"), sw.zeros((), "float64")
        for digits in self._digits:
            groups = digits.astype("float64").reshape(_GROUPS, _DIGIT, 2)
            grouped = _pairs(groups.sum(1))
            # At most so many pairs are in one group only because their higher digits wrap around.
            strangers = grouped - tied
            lead, fine_doubt = lead + _wins(groups) - grouped / 2, fine_doubt + strangers
            tied = sw.maximum(_pairs(groups) - strangers, 0)
        # The counts of an earlier release have no digits.
        is_fine = (self._digits[0].sum() == self.counts.sum()) & (fine_doubt <= coarse_doubt)
        area = (_wins(counts) + sw.where(is_fine, lead, 0)) / pairs
        return sw.where(
            sw.where(is_fine, fine_doubt, coarse_doubt) / 2 <= _MOST_ERROR * pairs, area, math.nan
        )

    def reset(self) -> sw.Update:
        """Forgets what was counted."""
        updates = {it.name: self._as_own(it.assign(0)) for it in self._variables}
        if conditions.current.get() is None:
            for name, update in updates.items():
                self.counts.graph._resets.update(dict.fromkeys(update._members, name))
        return sw.group(*updates.values())

    def _as_own(self, update: sw.Update) -> sw.Update:
        for node in update._members:
            del self.counts.graph._tally_edits[node]
        return update


def _rank_of(probabilities: sw.Tensor, ranks: int) -> sw.Tensor:
    exact = probabilities.astype("float64")
    logits = (sw.log(exact) - sw.log1p(-exact)).clip(-1e3, 1e3)
    squashed = logits / (sw.abs(logits) + _MIDDLE_LOGIT)
    return ((squashed + 1) * (ranks / 2)).astype("int64")


def _has_one_place(moments: sw.Tensor) -> sw.Tensor:
    """For each bin, whether all its scores are tied."""
    negatives, positives, negative_sum, positive_sum, squares = moments.T
    count, total = negatives + positives, negative_sum + positive_sum
    mean = total // sw.maximum(count, 1)
    return (total == mean * count) & (squares == mean * total)


def _sides(positive: sw.Tensor) -> sw.Tensor:
    return sw.one_hot(positive.astype("int64"), 2, "int64")


def _pairs(histogram: sw.Tensor) -> sw.Tensor:
    """How many pairs of a negative and a positive share a cell. The last axis has the two counts."""
    return (histogram[..., 0] * histogram[..., 1]).sum()


def _wins(histograms: sw.Tensor) -> sw.Tensor:
    """In how many pairs of one histogram the positive is in a later cell, with those of one cell as half."""
    negatives, positives = histograms[..., 0], histograms[..., 1]
    return (positives * (negatives.cumsum(-1) - negatives / 2)).sum()


def _area(histogram: sw.Tensor) -> sw.Tensor:
    negatives, positives = sw.astype(histogram, "float64").T
    return (positives * (negatives.cumsum() - negatives / 2)).sum() / (positives.sum() * negatives.sum())
