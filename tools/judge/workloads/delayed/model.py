"""What a delayed step means, in NumPy alone, as docs/delay.md and the optimizers' docstrings state it.

Each gradient is a small whole number that depends on the weights that its step saw, and each rate is a power
of two. So no sum depends on its order, and a gradient that comes a step early or late changes all later bits.
"""

import copy
from collections import deque
from typing import Any, NamedTuple

import numpy as np

from judge.workloads.job import digest

ROWS, WIDTH, SHARDS, BATCH, REPLICAS = 6_000, 8, 3, 48, 8
PLACES = np.arange(BATCH)
FIRST = {
    name: np.random.default_rng(1).uniform(-1, 1, shape).astype("float32")
    for name, shape in {"table": (ROWS, WIDTH), "dense": (WIDTH,)}.items()
}


class Recipe(NamedTuple):
    optimizer: str
    delay: int
    after: int
    transfer_dtype: str


def ids_of(index: Any) -> Any:
    """Half are among a few hot rows. Like the next two, it takes arrays or tensors."""
    return (index * 7919 + PLACES * PLACES * 31) % np.where(PLACES % 2, 13, ROWS) * 461 % ROWS


def rate_of(index: Any) -> Any:
    return ((index % 3 * (index % 3 + 1)) // 2 + 1).astype("float32") / 64


def slopes_of(rows: Any, dense: Any) -> tuple[Any, Any]:
    """Each example's gradients for its row and for the dense weight."""
    mixed = (rows * 4096).astype("int64") + (dense * 4096).astype("int64")
    return (mixed % 7 - 3).astype("float32"), (mixed % 5 - 2).astype("float32")


def to_bfloat16(values: np.ndarray) -> np.ndarray:
    bits = values.view("uint32")
    return ((bits + 0x7FFF + (bits >> 16 & 1)) & 0xFFFF0000).view("float32")


class Reference:
    def __init__(self, recipe: Recipe) -> None:
        self.recipe, self.count, self.weights = recipe, 0, copy.deepcopy(FIRST)
        first_state = 0.1 if recipe.optimizer == "adagrad" else 0
        self.state = {name: np.full_like(it, first_state) for name, it in FIRST.items()}
        self.pending: deque[tuple] = deque()

    def step(self) -> str:
        """Gives the digest of the step's fetch."""
        ids, dense = ids_of(self.count), self.weights["dense"]
        dense = to_bfloat16(dense) if self.recipe.transfer_dtype == "bfloat16" else dense
        rows = self.weights["table"][ids]
        fetched, (of_rows, of_dense) = digest(rows + dense), slopes_of(rows, dense)
        distinct, places = np.unique(ids, return_inverse=True)
        np.add.at(sums := np.zeros((len(distinct), WIDTH), "float32"), places, of_rows)
        self.pending.append((rate_of(np.int64(self.count)), distinct, sums, of_dense.sum(0)))
        self.count += 1
        self.apply_pending(leaving=self.recipe.delay if self.count > self.recipe.after else 0)
        return fetched

    def apply_pending(self, leaving: int = 0) -> None:
        while len(self.pending) > leaving:
            rate, ids, of_rows, of_dense = self.pending.popleft()
            for name, at, gradient in (("table", ids, of_rows), ("dense", ..., of_dense)):
                weight, state = self.weights[name], self.state[name]
                if self.recipe.optimizer == "adagrad":
                    state[at] += gradient**2
                    weight[at] -= rate * gradient / np.sqrt(state[at])
                else:
                    state[at] = 0.5 * state[at] + gradient
                    weight[at] -= rate * state[at]

    def mark(self) -> str:
        return digest(*self.weights.values())
