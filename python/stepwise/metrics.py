"""Measures of a model's predictions."""

from __future__ import annotations

from typing import Any

import stepwise as sw
from stepwise._evaluate.measures import AUC, Calibration, LogLoss, Measure, NormalizedEntropy
from stepwise._graph import conditions

__all__ = ["AUC", "Calibration", "LogLoss", "Measure", "NormalizedEntropy", "StreamingAUC", "auc"]

_MIDDLE_LOGIT = 16.0
"""Half of the bins are for logits nearer to 0 than this. The others widen to cover every float."""
_PLACES = 4096
"""How many places within a bin are told apart, which is finer than float32."""
_MOST_ESTIMATED = 0.003
"""The most of an AUC that may come from estimates within bins."""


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
    """The AUC of many steps' probabilities, within 0.001, from counts in `bins` bins.

    The bins follow the logit, so rare events are told apart as well as even ones. Within a bin, the order is
    estimated from the scores' moments. The result is NaN if too much of it rests on that, as it can when the
    logits all lie within about a thousandth of each other.
    """

    def __init__(self, graph: sw.Graph, name: str, bins: int = 2**18) -> None:
        self.name = name
        self.counts = graph.variable(f"{name}/by_logit", (bins, 2), "int64", trainable=False)
        """The negatives and the positives in each bin."""
        # For each bin, the count and the sum of the places of each class, and the sum of all their squares.
        self._moments = graph.variable(f"{name}/within_bins", (bins, 5), "int64", trainable=False)
        # For each bin, the sums of the powers 0 to 4 of the places, which show whether most are tied.
        self._powers = graph.variable(f"{name}/powers", (bins, 5), "float64", trainable=False)
        self._variables = self.counts, self._moments, self._powers
        graph._tallies.update(it.name for it in self._variables)

    def __repr__(self) -> str:
        return f"StreamingAUC({self.name!r}, bins={len(self.counts)})"

    def update(self, labels: Any, probabilities: Any) -> sw.Update:
        """Counts a batch. A probability below 0 or over 1, as a logit may be, fails the step. So does NaN."""
        flat, classes = sw.ravel(probabilities), sw.ravel(labels)
        classes = sw.check_finite(classes, "a label is not finite") if classes.dtype.kind == "f" else classes
        flat = sw.check(~((flat < 0) | (flat > 1)), "a probability is below 0 or over 1", flat)
        flat = sw.check_finite(flat, "a probability is NaN") if flat.dtype.kind == "f" else flat
        ranks, sides = _rank_of(flat, len(self.counts) * _PLACES), _sides(classes > 0.5)
        bins, places = ranks // _PLACES, (ranks % _PLACES)[:, None]
        moments = sw.concatenate([sides, sides * places, places * places], axis=1)
        offsets = (places - _PLACES // 2).astype("float64")
        squares = offsets * offsets
        powers = [sw.ones_like(offsets), offsets, squares, squares * offsets, squares * squares]
        terms = sides, moments, sw.concatenate(powers, axis=1)
        updates = [it.scatter_add(bins, term) for it, term in zip(self._variables, terms, strict=True)]
        return sw.group(*map(self._as_own, updates))

    def result(self) -> sw.Tensor:
        """The AUC of what earlier steps counted."""
        negatives, positives = self.counts.astype("float64").T
        leads = negatives * positives * _lead(self._moments) / (negatives.sum() * positives.sum())
        area = _area(self.counts) + (leads * _evenness(self._powers)).sum()
        # Scores that are nearly tied look like ties, so the doubt is judged as if none were.
        return sw.where(sw.abs(leads.sum()) <= _MOST_ESTIMATED, area, float("nan"))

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


def _lead(moments: sw.Tensor) -> sw.Tensor:
    """For each bin, by how much the chance that a positive outscores a negative exceeds a half.

    It is exact for equal scores, and right to the first order for scores that fill the bin evenly.
    """
    negatives, positives, negative_sum, positive_sum, squares = moments.astype("float64").T
    count = negatives + positives
    variance = squares / count - sw.square((negative_sum + positive_sum) / count)
    gap = positive_sum / positives - negative_sum / negatives
    return sw.where((negatives * positives > 0) & (variance > 0), gap / sw.sqrt(12 * variance), 0)


def _evenness(powers: sw.Tensor) -> sw.Tensor:
    """For each bin, the part of its lead that is real: all, unless nearly all its scores are equal.

    If a share p of them differ from the rest, the kurtosis is about 1 / p, and this makes the lead exact.
    """
    count, *sums = powers.T
    mean, second, third, fourth = (it / count for it in sums)
    square = mean * mean
    variance = second - square
    tails = fourth - 4 * mean * third + 6 * square * second - 3 * square * square
    # Places are whole numbers, so the variance is a floor where rounding has swallowed the fourth moment.
    kurtosis = sw.maximum(tails, variance) / (variance * variance)
    return sw.where(kurtosis > 3, sw.sqrt(3 / kurtosis), 1)


def _sides(positive: sw.Tensor) -> sw.Tensor:
    return sw.one_hot(positive.astype("int64"), 2, "int64")


def _area(histogram: sw.Tensor) -> sw.Tensor:
    negatives, positives = sw.astype(histogram, "float64").T
    return (positives * (negatives.cumsum() - negatives / 2)).sum() / (positives.sum() * negatives.sum())
