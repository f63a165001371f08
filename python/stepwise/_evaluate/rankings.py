"""Measures of how well each query's relevant items are ranked, exact and in float64."""

from __future__ import annotations

import abc
import operator
from collections.abc import Collection
from typing import Any, NamedTuple

import numpy as np

from stepwise._evaluate.measures import Examples, Fetched, Measure


class Ranked(NamedTuple):
    """The items of all queries, each query's together and best first."""

    queries: np.ndarray
    """Numbered from 0. A query may have no item."""
    gains: np.ndarray
    ties: np.ndarray
    """Items of one query that have the same score have the same number. They ascend from 0, with no gap."""

    @staticmethod
    def by(queries: np.ndarray, gains: np.ndarray, scores: np.ndarray) -> Ranked:
        order = np.argsort(scores)[::-1]
        order = order[np.argsort(queries[order], kind="stable")]
        queries, scores = queries[order], scores[order]
        is_new = (queries[1:] != queries[:-1]) | (scores[1:] != scores[:-1])
        return Ranked(queries, gains[order], np.r_[0, np.cumsum(is_new)][: len(order)])

    def total(self, credits: np.ndarray, count: int) -> np.ndarray:
        """For each query, the gains times the credits of their places. Tied items share their places'."""
        sizes = np.bincount(self.queries, minlength=count)
        places = np.arange(len(self.queries)) - (np.cumsum(sizes) - sizes)[self.queries]
        own = np.append(credits, 0)[np.minimum(places, len(credits))]
        shared = np.bincount(self.ties, own) / np.bincount(self.ties)
        return np.bincount(self.queries, self.gains * shared[self.ties], count)


class _Queries(NamedTuple):
    ranked: Ranked
    """It may lack the items that are too far down to count."""
    relevant: Ranked
    """Their relevant items, whether or not they were ranked, in the best order."""
    size: int
    owners: np.ndarray
    """The query of each row of the fetches."""


class Ranking(Measure):
    """What `sw.evaluate` computes of each query's first `k` items, as a mean over the queries.

    A query with no relevant item is left out. Tied scores count as the mean over all their orders.

    | The step fetches | And as labels |
    |---|---|
    | `"retrieved"`, with a row of ids for each query, best first | Its relevant id, or a row of them |
    | `"logits"`, with a row of candidates' scores | The place of its relevant one, or a row of gains |
    | `"logits"`, with a score for each example, and `query=` | A gain for each example |

    Args:
        k: How many items count.
        labels: The fetch that says what is relevant. A gain is 0 for an item that is not.
        retrieved: The fetch that has the ids. By default it is `"retrieved"`, if there is one.
        logits: The fetch that has the scores, which may be -inf. By default it is `"logits"`, or else
            `"probabilities"`.
        query: A fetch of integers that says which examples are one query's.
        padding: An id that stands for no item, among the retrieved and the relevant.
        weights: A fetch by which to weigh the queries.
        by: A fetch of integers. The value is then a dict, with an entry for each that occurs.
        name: Its key in the report.
    """

    def __init__(
        self,
        k: int,
        labels: str = "labels",
        *,
        retrieved: str | None = None,
        logits: str | None = None,
        query: str | None = None,
        padding: int | None = -1,
        weights: str | None = None,
        by: str | None = None,
        name: str | None = None,
    ) -> None:
        if operator.index(k) < 1:
            raise ValueError(f"k must be at least 1, not {k}")
        if retrieved is not None and (logits is not None or query is not None):
            raise ValueError(
                "retrieved ids are in order and have a row for each query: name no logits or query"
            )
        self._k, self._retrieved, self._query, self._padding = int(k), retrieved, query, padding
        self._kind = f"{self._kind}_at_{k}"
        super().__init__(labels, logits=logits, weights=weights, by=by, name=name)

    @abc.abstractmethod
    def _totals(self, queries: _Queries) -> tuple[np.ndarray, np.ndarray]:
        """What each query has reached, and the most that it is a share of."""

    def _of_groups(self, examples: Examples) -> np.ndarray:
        return examples.sum(examples.scores) / examples.sum(1)

    def _count(self, fetched: Fetched) -> int:
        return len(fetched[self._labels])

    def _prediction(self, fetches: Collection[Any]) -> str:
        is_usual = "retrieved" in fetches and self._logits is None and self._query is None
        return self._retrieved or ("retrieved" if is_usual else super()._prediction(fetches))

    def _further(self) -> list[str | None]:
        return [*super()._further(), self._query]

    def _examples(self, fetched: Fetched) -> tuple[np.ndarray, Examples]:
        """One for each query, whose score is its value."""
        needs = self._needs(fetched)
        arrays = {name: np.atleast_1d(fetched[name]) for name in needs}
        labels, predicted = arrays[needs[0]], arrays[needs[1]]
        if not len(labels):
            raise ValueError(f"{self!r} was given no examples")
        if self._query is not None:
            arrays = {name: it.ravel() for name, it in arrays.items()}
        is_shaped = self._query is not None or (predicted.ndim == 2 and labels.ndim <= 2)
        if not is_shaped or len({len(it) for it in arrays.values()}) > 1:
            shapes = {name: it.shape for name, it in arrays.items()}
            raise ValueError(
                f"{self!r} needs a row of each fetch for each query, as wide in every batch, or else query= "
                f"and one element for each example. It has {shapes}"
            )
        if self._query is not None:
            queries = self._of_lists(labels.ravel(), predicted.ravel(), self._grouped(arrays, self._query)[1])
        elif needs[1] == (self._retrieved or "retrieved") and self._logits is None:
            queries = self._of_ids(labels.reshape(len(labels), -1), predicted)
        else:
            queries = self._of_rows(labels, predicted)
        own = {
            it: self._of_queries(it, arrays[it], queries)
            for it in (self._weights, self._by)
            if it is not None
        }
        keys, groups, weights = self._groups_and_weights(own, queries.size)
        reached, most = self._totals(queries)
        values = np.divide(reached, most, out=np.zeros(queries.size), where=most > 0)
        return keys, Examples(most > 0, values, False, weights * (most > 0), groups)

    def _of_lists(self, gains: np.ndarray, scores: np.ndarray, owners: np.ndarray) -> _Queries:
        self._check(gains, scores)
        relevant = Ranked.by(owners[gains > 0], gains[gains > 0], gains[gains > 0])
        return _Queries(Ranked.by(owners, gains, scores), relevant, int(owners.max()) + 1, owners)

    def _of_rows(self, labels: np.ndarray, scores: np.ndarray) -> _Queries:
        (count, width), owners = scores.shape, np.arange(len(scores))
        if labels.shape != scores.shape:
            if labels.size != count or labels.dtype.kind not in "iu":
                raise ValueError(
                    f"{self!r} needs a gain for each of the scores {scores.shape}, or an integer for each "
                    f"query. Its labels are {labels.dtype}{list(labels.shape)}"
                )
            places = labels.ravel()
            is_sound = (places >= 0) & (places < width) | (places == self._padding)
            self._require(is_sound, places, f"labels from 0 to {width - 1}")
            labels = (places[:, None] == np.arange(width)) & (places != self._padding)[:, None]
        self._check(labels.ravel(), scores.ravel())
        cut = max(width - self._k, 0)
        leading = (
            np.nonzero(scores >= np.partition(scores, cut, axis=1)[:, cut, None])
            if width
            else (owners[:0],) * 2
        )
        wanted = np.nonzero(labels)
        ranked = Ranked.by(leading[0], labels[leading], scores[leading])
        return _Queries(ranked, Ranked.by(wanted[0], labels[wanted], labels[wanted]), count, owners)

    def _of_ids(self, wanted: np.ndarray, retrieved: np.ndarray) -> _Queries:
        if wanted.dtype.kind not in "iu" or retrieved.dtype.kind not in "iu":
            raise ValueError(
                f"{self!r} needs integer ids and labels, not {retrieved.dtype} and {wanted.dtype}"
            )
        if retrieved.shape[1] < self._k:
            raise ValueError(f"{self!r} needs {self._k} ids for each query, and has {retrieved.shape[1]}")
        # Sorted together, a relevant id is followed by its copies, and then its first place in the ranking.
        ids = np.concatenate([wanted, retrieved[:, : self._k]], axis=1, dtype=np.int64, casting="unsafe")
        order = np.argsort(ids, axis=1, kind="stable")
        ids, is_wanted = np.take_along_axis(ids, order, axis=1), order < wanted.shape[1]
        is_wanted &= ids != self._padding
        repeats = np.zeros_like(is_wanted)
        repeats[:, 1:] = (ids[:, 1:] == ids[:, :-1]) & is_wanted[:, :-1]
        hits = np.zeros_like(is_wanted)
        np.put_along_axis(hits, order, repeats & ~is_wanted, axis=1)
        owners, relevant = np.arange(len(ids)), np.nonzero(is_wanted & ~repeats)[0]
        ranked = Ranked(owners.repeat(self._k), hits[:, -self._k :].ravel(), np.arange(len(ids) * self._k))
        return _Queries(
            ranked, Ranked(relevant, np.ones(len(relevant)), np.arange(len(relevant))), len(ids), owners
        )

    def _check(self, gains: np.ndarray, scores: np.ndarray) -> None:
        self._require(np.isfinite(gains) & (gains >= 0), gains, "finite gains of 0 or more")
        self._require(~np.isnan(scores), scores, "scores that are not NaN")

    def _of_queries(self, name: str, values: np.ndarray, queries: _Queries) -> np.ndarray:
        if values.size != len(queries.owners):
            raise ValueError(f"{self!r} needs one {name!r} for each query, and has {values.shape}")
        own, values = np.empty(queries.size, values.dtype), values.ravel()
        own[queries.owners] = values
        self._require(own[queries.owners] == values, values, f"one {name!r} for all the examples of a query")
        return own


class Recall(Ranking):
    """The share of a query's relevant items that are among its first `k`. `Ranking` has the arguments."""

    _kind = "recall"

    def _totals(self, queries: _Queries) -> tuple[np.ndarray, np.ndarray]:
        found = queries.ranked._replace(gains=queries.ranked.gains > 0)
        credits = np.ones(min(self._k, len(found.gains)))
        return found.total(credits, queries.size), np.bincount(
            queries.relevant.queries, minlength=queries.size
        )


class NDCG(Ranking):
    """The gains of the first `k` items, each over log2(1 + its rank), as a share of the best order's."""

    _kind = "ndcg"

    def _totals(self, queries: _Queries) -> tuple[np.ndarray, np.ndarray]:
        longest = max(len(queries.ranked.gains), len(queries.relevant.gains))
        credits = 1 / np.log2(np.arange(min(self._k, longest)) + 2)
        return queries.ranked.total(credits, queries.size), queries.relevant.total(credits, queries.size)
