"""Measures of predictions over a whole held-out set, exact and in float64."""

from __future__ import annotations

import abc
from collections.abc import Collection, Mapping
from typing import Any, NamedTuple

import numpy as np

Fetched = Mapping[Any, np.ndarray]
Value = float | dict[int, float]


class Examples(NamedTuple):
    """One element of each array for each example."""

    labels: np.ndarray
    scores: np.ndarray
    are_logits: bool
    weights: np.ndarray
    groups: np.ndarray
    """Numbered from 0, with no gap."""

    def sum(self, values: np.ndarray | float) -> np.ndarray:
        """The weighted sum in each group."""
        return np.bincount(self.groups, self.weights * values)


class Measure(abc.ABC):
    """What `sw.evaluate` computes from a step's fetches, each of which has one element for each example.

    Args:
        labels: The fetch that has the labels, from 0 to 1.
        logits: The fetch that has the predictions, as logits. By default it is `"logits"`, if there is one.
        probabilities: Or as probabilities. By default it is `"probabilities"`, if there are no logits.
        weights: A fetch by which to weigh the examples.
        by: A fetch of integers. The value is then a dict, with an entry for each that occurs.
        name: Its key in the report.
    """

    _kind: str

    def __init__(
        self,
        labels: str = "labels",
        *,
        logits: str | None = None,
        probabilities: str | None = None,
        weights: str | None = None,
        by: str | None = None,
        name: str | None = None,
    ) -> None:
        if logits is not None and probabilities is not None:
            raise ValueError("name the logits or the probabilities, and not both")
        self._labels, self._logits, self._probabilities = labels, logits, probabilities
        self._weights, self._by = weights, by
        self.name = name or (self._kind if by is None else f"{self._kind}_by_{by}")

    def __repr__(self) -> str:
        return f"<{type(self).__name__} {self.name!r}>"

    def __call__(self, fetched: Fetched) -> Value:
        """Its value for these arrays, by the names of the fetches. It is NaN where it is undefined."""
        keys, examples = self._examples(fetched)
        with np.errstate(divide="ignore", invalid="ignore"):
            return self._reported(keys, self._of_groups(examples), examples)

    def _reported(self, keys: np.ndarray, values: np.ndarray, examples: Examples) -> Value:
        return (
            float(values[0]) if self._by is None else dict(zip(keys.tolist(), values.tolist(), strict=True))
        )

    @abc.abstractmethod
    def _of_groups(self, examples: Examples) -> np.ndarray: ...

    def _needs(self, fetches: Collection[Any]) -> list[str]:
        """The fetches that it reads: the labels, the predictions, and any weights and groups."""
        named = self._labels, self._prediction(fetches), *self._further()
        needs = [name for name in named if name is not None]
        if missing := [name for name in needs if name not in fetches]:
            raise ValueError(f"{self!r} needs the step to fetch {missing}, and it fetches {list(fetches)}")
        return needs

    def _prediction(self, fetches: Collection[Any]) -> str:
        usual = "probabilities" if "probabilities" in fetches and "logits" not in fetches else "logits"
        return self._logits or self._probabilities or usual

    def _further(self) -> list[str | None]:
        return [self._weights, self._by]

    def _count(self, fetched: Fetched) -> int:
        """How many examples there are."""
        return fetched[self._labels].size

    def _examples(self, fetched: Fetched) -> tuple[np.ndarray, Examples]:
        needs = self._needs(fetched)
        arrays = {name: np.ravel(fetched[name]) for name in needs}
        if len({len(x) for x in arrays.values()}) > 1:
            sizes = {name: len(x) for name, x in arrays.items()}
            raise ValueError(f"{self!r} needs one element of each fetch for each example, and has {sizes}")
        labels, scores = arrays[needs[0]], arrays[needs[1]]
        if not len(labels):
            raise ValueError(f"{self!r} was given no examples")
        are_logits = self._logits is not None or (self._probabilities is None and needs[1] == "logits")
        self._require((labels >= 0) & (labels <= 1), labels, "labels from 0 to 1")
        if are_logits:
            self._require(np.isfinite(scores), scores, "finite logits")
        else:
            self._require((scores >= 0) & (scores <= 1), scores, "probabilities from 0 to 1")
        keys, groups, weights = self._groups_and_weights(arrays, len(labels))
        return keys, Examples(labels, scores, are_logits, weights, groups)

    def _groups_and_weights(self, arrays: Fetched, count: int) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """The groups' keys, and each example's group and weight."""
        weights = np.broadcast_to(1.0, count) if self._weights is None else arrays[self._weights]
        self._require(np.isfinite(weights) & (weights >= 0), weights, "finite weights of 0 or more")
        keys, groups = (
            (np.zeros(1), np.zeros(count, np.intp)) if self._by is None else self._grouped(arrays, self._by)
        )
        return keys, groups, weights.astype("float64", copy=False)

    def _grouped(self, arrays: Fetched, name: str) -> tuple[np.ndarray, np.ndarray]:
        if arrays[name].dtype.kind == "f":
            raise ValueError(f"{self!r} groups by integers, and {name!r} is {arrays[name].dtype}")
        return np.unique(arrays[name], return_inverse=True)

    def _require(self, holds: np.ndarray, values: np.ndarray, what: str) -> None:
        if not holds.all():
            at = int(holds.argmin())
            raise ValueError(f"{self!r} needs {what}, and example {at:,} has {values[at]}")


class AUC(Measure):
    """The area under the ROC curve, with ties as half. It takes the arguments of `Measure`.

    With `by` and `average=True` it is one number, known as GAUC: the mean over the groups that have both
    kinds of label, each weighted as its examples are.
    """

    _kind = "auc"

    def __init__(self, labels: str = "labels", *, average: bool = False, **fetches: Any) -> None:
        if average and fetches.get("by") is None:
            raise ValueError("an average over groups needs by=")
        self._kind, self._average = "mean_auc" if average else "auc", average
        super().__init__(labels, **fetches)

    def _of_groups(self, examples: Examples) -> np.ndarray:
        labels = examples.labels
        self._require((labels == 0) | (labels == 1), labels, "labels of 0 or 1")
        order = np.argsort(examples.scores)
        order = order[np.argsort(examples.groups[order], kind="stable")]
        groups, scores, weights = examples.groups[order], examples.scores[order], examples.weights[order]
        ties = np.flatnonzero(np.r_[True, (scores[1:] != scores[:-1]) | (groups[1:] != groups[:-1])])
        is_positive, groups = labels[order] == 1, groups[ties]
        positives, negatives = (np.add.reduceat(weights * side, ties) for side in (is_positive, ~is_positive))
        # As shares of their group, so that a light group loses no precision behind a heavy one.
        all_negatives = np.bincount(groups, negatives)
        shares = np.nan_to_num(negatives / all_negatives[groups])
        before = np.cumsum(shares) - shares
        below = before - before[np.flatnonzero(np.r_[True, groups[1:] != groups[:-1]])][groups] + shares / 2
        areas = np.bincount(groups, positives * below) / np.bincount(groups, positives)
        return np.where(all_negatives > 0, areas.clip(0, 1), np.nan)

    def _reported(self, keys: np.ndarray, values: np.ndarray, examples: Examples) -> Value:
        if not self._average:
            return super()._reported(keys, values, examples)
        weights = examples.sum(1) * ~np.isnan(values)
        return float(np.nansum(weights * values) / weights.sum())


class LogLoss(Measure):
    """The mean cross entropy. A probability of 0 or 1 counts as its type's epsilon away from that."""

    _kind = "log_loss"

    def _of_groups(self, examples: Examples) -> np.ndarray:
        scores = examples.scores.astype("float64")
        if not examples.are_logits:
            least = float(np.finfo(np.result_type(examples.scores, np.float32)).eps)
            scores = scores.clip(least, 1 - least)
            scores = np.log(scores) - np.log1p(-scores)
        return examples.sum(np.logaddexp(0, scores) - examples.labels * scores) / examples.sum(1)


class NormalizedEntropy(LogLoss):
    """The log loss, over that of always predicting the examples' own mean label. Lower is better."""

    _kind = "normalized_entropy"

    def _of_groups(self, examples: Examples) -> np.ndarray:
        rate = examples.sum(examples.labels) / examples.sum(1)
        return super()._of_groups(examples) / -(rate * np.log(rate) + (1 - rate) * np.log1p(-rate))


class Calibration(Measure):
    """The sum of the predicted probabilities, over that of the labels. A calibrated model has 1."""

    _kind = "calibration"

    def _of_groups(self, examples: Examples) -> np.ndarray:
        scores = examples.scores.astype("float64")
        predicted = examples.sum(np.exp(-np.logaddexp(0, -scores)) if examples.are_logits else scores)
        observed = examples.sum(examples.labels)
        return np.where(observed > 0, predicted / observed, np.nan)
