"""Larkspur's examples. One recipe serves both for operations in a tower and for NumPy in the client."""

from __future__ import annotations

from dataclasses import dataclass
from typing import Any

import numpy as np

import stepwise as sw

FEATURES = 26
NUMBERS = 13
HASH_MULTIPLIER = 2_654_435_761
"""A prime, so that multiplying by it permutes a feature's rows."""

DRIFT = 10
"""How many rows of each feature become the busiest with each batch, if ids drift."""

Array = Any
"""A `sw.Tensor` or a NumPy array."""


class GraphDraws:
    """Seeded operations, which give new numbers for each value of `counter` and in each replica."""

    where = staticmethod(sw.where)

    def __init__(self, seed: int, counter: sw.Tensor) -> None:
        self._seed, self.batch = seed << 8, counter

    def _next(self) -> dict[str, Any]:
        self._seed += 1
        return {"seed": self._seed, "counter": self.batch}

    def uniform(self, shape: tuple[int, ...], low: float, high: float) -> sw.Tensor:
        return sw.random.uniform(shape, low, high, dtype="float64", **self._next())

    def normal(self, shape: tuple[int, ...]) -> sw.Tensor:
        return sw.random.normal(shape, **self._next())

    def integers(self, shape: tuple[int, ...], low: int, high: int) -> sw.Tensor:
        return sw.random.integers(shape, low, high, dtype="int32", **self._next())


class NumpyDraws:
    """The same distributions from NumPy, as a function of `keys`."""

    def __init__(self, *keys: int) -> None:
        self._generator, self.batch = np.random.default_rng(keys), keys[-1]

    def where(self, condition: Any, a: Any, b: Any) -> np.ndarray:
        return np.where(condition, a, b)

    def uniform(self, shape: tuple[int, ...], low: float, high: float) -> np.ndarray:
        return self._generator.uniform(low, high, shape)

    def normal(self, shape: tuple[int, ...]) -> np.ndarray:
        return self._generator.standard_normal(shape, np.float32)

    def integers(self, shape: tuple[int, ...], low: int, high: int) -> np.ndarray:
        return self._generator.integers(low, high, shape, np.int32)


Draws = GraphDraws | NumpyDraws


def zipf_ranks(draws: Draws, shape: tuple[int, ...], count: int) -> Array:
    """Ranks from 0 up to `count`, with Zipf's exponent 1.1.

    This inverts the integral of x ** -1.1 and rounds, giving the first rank its exact weight. At full size
    it is within 0.2% of the true distribution, in total variation.
    """
    root = draws.uniform(shape, (count + 0.5) ** -0.1, 1.5**-0.1 + 0.1)
    square = root * root
    fourth = square * square
    return (1.0 / (fourth * fourth * square) - 0.5).astype("int64")


@dataclass(frozen=True)
class Clicks:
    """Examples for a table of `shards` times `shard_rows` rows, with up to `bag` ids for each feature."""

    shards: int
    shard_rows: int
    bag: int = 1
    hot: str | None = None
    """Whether `hot_share` of all ids are moved onto one "key", or into one "shard"."""
    hot_share: float = 0.9
    ranks: str = "zipf"
    """Or "drifting", where the busy rows keep changing, or "uniform"."""

    @property
    def rows(self) -> int:
        return self.shards * self.shard_rows

    def draw(self, draws: Draws, count: int) -> dict[str, Array]:
        """`ids`, `numbers` and `labels`; and for bags, the `sizes` that say how many of the ids count."""
        ids = self._ids(draws, (count, self.bag, FEATURES))
        numbers = draws.normal((count, NUMBERS))
        parity = (ids[:, 0, 0] % 2).astype("float32")
        labels = (numbers[:, 0] + parity + draws.normal((count,)) > 0.5).astype("float32")
        examples = {"ids": ids, "numbers": numbers, "labels": labels}
        if self.bag > 1:
            examples["sizes"] = draws.integers((count, 1, FEATURES), 1, self.bag + 1)
        return examples

    def feeds(self, count: int, *keys: int) -> dict[str, np.ndarray]:
        """A batch from NumPy, with ids no wider than they need be."""
        examples = self.draw(NumpyDraws(*keys), count)
        return examples | {"ids": examples["ids"].astype("int32" if self.rows < 2**31 else "int64")}

    def _ids(self, draws: Draws, shape: tuple[int, ...]) -> Array:
        owned = self.rows // FEATURES
        if self.ranks == "uniform":
            ranks = draws.uniform(shape, 0, owned).astype("int64")
        else:
            ranks = zipf_ranks(draws, shape, owned)
        ranks = (ranks - DRIFT * draws.batch) % owned if self.ranks == "drifting" else ranks
        ids = ranks * (HASH_MULTIPLIER % owned) % owned + np.arange(FEATURES) * owned
        if self.hot is None:
            return ids
        moved = draws.uniform(shape, 0.0, 1.0) < self.hot_share
        return draws.where(moved, ids % self.shard_rows if self.hot == "shard" else 0, ids)
