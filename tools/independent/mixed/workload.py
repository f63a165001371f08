"""The steps that clients run. A step's key says all that it does, so a list of keys can be replayed."""

from dataclasses import dataclass

import numpy as np

import stepwise as sw

from ..workload import digest

# The table is over 1 MB, so a write of most of it goes by way of the store.
ROWS, WIDTH, SHARDS, REPLICAS, BATCH = 20_003, 16, 4, 6, 45
SHAPE = (ROWS, WIDTH)
FIRST_VALUE = sw.init.uniform(-1, 1, seed=1)
HEIR_SHAPE, HEIR_REST = (ROWS + 50, WIDTH + 2), 7


@dataclass(frozen=True)
class Work:
    kind: str
    ticket: int
    poison: str = ""

    @property
    def key(self) -> str:
        return f"mixed:{self.kind}:{self.poison}:{self.ticket}"

    @classmethod
    def from_key(cls, key: str) -> "Work | None":
        """None for a key that the library chose, as it does for `session.write`."""
        if not key.startswith("mixed:"):
            return None
        _, kind, poison, ticket = key.split(":")
        return cls(kind, int(ticket), poison)

    def feeds(self) -> dict[str, np.ndarray]:
        rng = np.random.default_rng(self.ticket)
        ids = popular_rows(rng, BATCH)
        if self.kind == "train":
            ids[:10] = rng.integers(0, ROWS, 10)
        else:
            ids = popular_rows(rng, 3, rng.choice(SHARDS, rng.choice([1, 1, 2])))
        labels = rng.random(BATCH, dtype=np.float32)
        if self.poison == "id":
            ids[1] = ROWS
        if self.poison == "nan":
            labels[1] = np.nan
        return {"ids" if self.kind == "train" else "few": ids, "labels": labels, "amount": labels[0]}

    def write(self, session: sw.Session) -> sw.Result:
        rng = np.random.default_rng(self.ticket)
        rows = [None, slice(3, ROWS - 900), rng.permutation(ROWS)[:18_000], popular_rows(rng, 9)]
        rows = rows[self.ticket % len(rows)]
        count = ROWS if rows is None else len(np.arange(ROWS)[rows])
        return session.write("table", rng.random((count, WIDTH), dtype=np.float32) - 0.5, rows)


def popular_rows(rng: np.random.Generator, count: int, shards: object = SHARDS) -> np.ndarray:
    """Every kind of step favours the same few rows, so that a stale copy of one is soon read."""
    return rng.choice(shards, count) * (ROWS // SHARDS) + 10 + rng.integers(0, 12, count)


def build(copies: int) -> dict[str, tuple[dict, list]]:
    """The fetches and updates of each kind of step."""
    g = sw.Graph(copies=copies)
    table = g.variable("table", SHAPE, "float32", FIRST_VALUE, shards=SHARDS)
    dense = g.variable("dense", (WIDTH, 24), "float32", sw.init.uniform(-0.5, 0.5, seed=2))
    tally = g.variable("tally", (ROWS,), "int64", 1, shards=SHARDS)
    ids, few = g.input("ids", (BATCH,), "int64"), g.input("few", (3,), "int64")
    labels, amount = g.input("labels", (BATCH,), "float32"), g.input("amount", (), "float32")

    def tower(ids: sw.Tensor, labels: sw.Tensor) -> sw.Tensor:
        return sw.square(sw.tanh(table[ids] @ dense).mean(axis=1) - labels)

    losses = sw.replicate(tower, REPLICAS)(ids, labels)
    count = tally.scatter_assign(few, (tally[few] * 31 + few) % 1_000_003)
    return {
        "train": ({"losses": losses}, [sw.optim.Adagrad(0.1).minimize(losses.mean())]),
        "sparse": ({"rows": table[few], "tally": tally[few]}, [table.scatter_add(few, amount - 0.5), count]),
        "count": ({"tally": tally[few]}, [count]),
        "dense": ({"dense": dense.sum()}, [dense.add((amount - 0.5) / 100)]),
        "decay": ({"sums": table.sum(axis=0)}, [table.assign(table * (1 - amount / 100))]),
        "shift": ({"total": tally.sum()}, [tally.assign((tally * 3 + tally.max()) % 1_000_003)]),
        "peek": ({"rows": table[few], "tally": tally[few]}, []),
        "survey": ({"norm": sw.square(table).sum(), "total": tally.sum(), "dense": dense + 0}, []),
    }


def digests(arrays: object) -> dict[str, str]:
    return {name: digest(array) for name, array in arrays.items()}


def read_all(session: sw.Session) -> dict[str, np.ndarray]:
    return {variable.name: session.read(variable.name) for variable in session.variables()}


def inherited(table: np.ndarray) -> np.ndarray:
    """What a warm start from this table must hold."""
    heir = np.full(HEIR_SHAPE, HEIR_REST, np.float32)
    heir[:ROWS, :WIDTH] = table
    return heir
