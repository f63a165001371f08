"""The steps that clients run. A step's key says all that it does, so a list of keys can be replayed."""

from dataclasses import dataclass

import numpy as np

import stepwise as sw
from judge.workloads.job import digest

from .shapes import FLOODS, SHARDS, Shape

FIRST_VALUE = sw.init.uniform(-1, 1, seed=1)
HEIR_REST = 7
PRIME = 1_000_003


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

    def feeds(self, shape: Shape) -> dict[str, np.ndarray]:
        rng = np.random.default_rng(self.ticket)
        if self.kind in FLOODS:
            return self.flood_feeds(rng, shape)
        ids = popular_rows(rng, shape, shape.batch)
        if self.kind == "train":
            ids[:10] = rng.integers(0, shape.rows, 10)
        else:
            ids = popular_rows(rng, shape, 3, rng.choice(SHARDS, rng.choice([1, 1, 2])))
        labels = rng.random(shape.batch, dtype=np.float32)
        if self.poison == "id":
            ids[1] = shape.rows
        if self.poison == "nan":
            labels[1] = np.nan
        return {"ids" if self.kind == "train" else "few": ids, "labels": labels, "amount": labels[0]}

    def flood_feeds(self, rng: np.random.Generator, shape: Shape) -> dict[str, np.ndarray]:
        many, noise = rng.integers(0, shape.rows, shape.flood), rng.random(shape.flood, dtype=np.float32)
        if self.poison == "id":
            many[-1] = shape.rows
        if self.poison == "nan":
            noise[-1] = np.nan
        return {"many": many, "noise": noise}

    def write(self, session: sw.Session, shape: Shape) -> sw.Result:
        rng = np.random.default_rng(self.ticket)
        rows = [
            None,
            slice(3, shape.rows - 900),
            rng.permutation(shape.rows)[: shape.flood],
            popular_rows(rng, shape, 9),
        ]
        rows = rows[self.ticket % len(rows)]
        count = shape.rows if rows is None else len(np.arange(shape.rows)[rows])
        return session.write("table", rng.random((count, shape.width), dtype=np.float32) - 0.5, rows)


def popular_rows(rng: np.random.Generator, shape: Shape, count: int, shards: object = SHARDS) -> np.ndarray:
    """Every kind of step favours the same few rows, so that a stale copy of one is soon read."""
    return rng.choice(shards, count) * (shape.rows // SHARDS) + 10 + rng.integers(0, 12, count)


def build(shape: Shape, copies: int) -> dict[str, tuple[dict, list]]:
    """The fetches and updates of each kind of step."""
    g = sw.Graph(copies=copies)
    table = g.variable("table", shape.table, "float32", FIRST_VALUE, shards=SHARDS)
    dense = g.variable("dense", (shape.width, shape.hidden), "float32", sw.init.uniform(-0.5, 0.5, seed=2))
    tally = g.variable("tally", (shape.rows,), "int64", 1, shards=SHARDS)
    ids, few = g.input("ids", (shape.batch,), "int64"), g.input("few", (3,), "int64")
    labels, amount = g.input("labels", (shape.batch,), "float32"), g.input("amount", (), "float32")

    def tower(ids: sw.Tensor, labels: sw.Tensor) -> sw.Tensor:
        return sw.square(sw.tanh(table[ids] @ dense).mean(axis=1) - labels)

    losses = sw.replicate(tower, shape.replicas)(ids, labels)
    count = tally.scatter_assign(few, (tally[few] * 31 + few) % PRIME)
    return {
        "train": ({"losses": losses}, [sw.optim.Adagrad(0.1).minimize(losses.mean())]),
        "sparse": ({"rows": table[few], "tally": tally[few]}, [table.scatter_add(few, amount - 0.5), count]),
        "count": ({"tally": tally[few]}, [count]),
        "dense": ({"dense": dense.sum()}, [dense.add((amount - 0.5) / 100)]),
        "decay": ({"sums": table.sum(axis=0)}, [table.assign(table * (1 - amount / 100))]),
        "shift": ({"total": tally.sum()}, [tally.assign((tally * 3 + tally.max()) % PRIME)]),
        "peek": ({"rows": table[few], "tally": tally[few]}, []),
        "survey": ({"norm": sw.square(table).sum(), "total": tally.sum(), "dense": dense + 0}, []),
        **along_shards(table, tally, few),
        **floods(g, shape, table),
    }


def along_shards(table: sw.Variable, tally: sw.Variable, few: sw.Tensor) -> dict[str, tuple[dict, list]]:
    """Steps on whole variables, in which each shard needs something of the others."""
    padded, links = sw.pad(table, ((1, 1), (0, 0))), tally % tally.shape[0]
    smoothed = table * 0.9 + (padded[:-2] - padded[2:]) * 0.1
    classes = {
        "shares": sw.nn.softmax(table, axis=0)[few],
        "classes": sw.segment_sum(table, tally % 7, 7),
        "best": table.argmax(axis=0),
    }
    return {
        "smooth": ({"rows": smoothed[few]}, [table.assign(smoothed)]),
        "accumulate": ({"sums": sw.cumsum(table, axis=0)[few]}, [tally.assign(sw.cumsum(tally) % PRIME)]),
        "classify": (classes, []),
        "chase": (
            {"total": tally[links].sum()},
            [tally.scatter_add(links, tally[links] % 5 + tally[few][0] % 3)],
        ),
    }


def floods(g: sw.Graph, shape: Shape, table: sw.Variable) -> dict[str, tuple[dict, list]]:
    """Steps that look up and scatter nearly as many rows as the table has."""
    many, noise = g.input("many", (shape.flood,), "int64"), g.input("noise", (shape.flood,), "float32")
    rows = table[many]
    news = rows[::-1] * 0.25 + (noise[:, None] - 0.5) / 2
    # The check holds up no update, so a step that fails it may have staged some.
    total = sw.tanh(news).sum()
    fetches = {"total": sw.check(total == total, "this step was meant to fail", total), "rows": rows[::40]}
    return {
        "flood": (fetches, [table.scatter_add(many, news / 8)]),
        "stamp": (fetches, [table.scatter_assign(many, news)]),
        "skim": (fetches, []),
    }


def digests(arrays: object) -> dict[str, str]:
    return {name: digest(array) for name, array in arrays.items()}


def read_all(session: sw.Session) -> dict[str, np.ndarray]:
    return {variable.name: session.read(variable.name) for variable in session.variables()}


def inherited(shape: Shape, table: np.ndarray) -> np.ndarray:
    """What a warm start from this table must hold."""
    heir = np.full(shape.heir, HEIR_REST, np.float32)
    heir[: shape.rows, : shape.width] = table
    return heir
