"""A model whose every state says which it is, and whether it is whole.

Each step folds its token into `chain`, adds small whole numbers to some rows of `table`, and adds their
digest, which NumPy works out, to `total`. A state's mark is its chain, its total and the digest of its table.
"""

from collections.abc import Mapping

import numpy as np

import stepwise as sw

ROWS, WIDTH, FIRST = 4096, 16, 3
PRIME, FACTOR = 2**31 - 1, 48_271
BY_ROW = np.random.default_rng(1).integers(1, 2**16, ROWS)
BY_COLUMN = np.arange(1, WIDTH + 1)


def declare(copies: int) -> dict[str, sw.Variable]:
    g = sw.Graph(copies=copies)
    return {
        "table": g.variable("table", (ROWS, WIDTH), "float32", FIRST, shards=3),
        "chain": g.variable("chain", (), "int64", 1),
        "total": g.variable("total", (), "int64"),
    }


def compile_training(session: sw.Session, copies: int) -> sw.CompiledStep:
    """It fetches the chain and the total that it leaves."""
    table, chain, total = declare(copies).values()
    g = table.graph
    after = (chain * FACTOR + g.input("token", (), "int64")) % PRIME, total + g.input("digest", (), "int64")
    change = table.scatter_add(g.input("ids", (None,), "int64"), g.input("amounts", (None, WIDTH)))
    return session.compile(list(after), [change, chain.assign(after[0]), total.assign(after[1])])


def compile_scoring(session: sw.Session, copies: int) -> sw.CompiledStep:
    """The groups that an evaluation of it finds give the mark of all that it saw."""
    table, chain, total = declare(copies).values()
    ids = table.graph.input("ids", (None,), "int64")
    sums = ((table[ids] - FIRST).astype("int64") * BY_COLUMN).sum(axis=1)
    ones = (ids * 0 + 1).astype("float32")
    groups = {"chain": ids * 0 + chain, "total": ids * 0 + total, "row": sums * ROWS + ids}
    return session.compile({"labels": ones, "probabilities": ones, **groups})


def feeds(token: int) -> dict:
    """Most ids are among a few hot rows, of which there are some on every shard."""
    rng = np.random.default_rng(token)
    hot = np.minimum(rng.zipf(1.4, 12), 1000) * 1_657 % ROWS
    ids = np.where(rng.random(12) < 0.8, hot, rng.integers(0, ROWS, 12))
    amounts = rng.integers(-8, 9, (12, WIDTH))
    digest = int(BY_ROW[ids] @ (amounts @ BY_COLUMN))
    return {"token": token, "ids": ids, "amounts": amounts.astype("float32"), "digest": digest}


def of_values(values: Mapping[str, np.ndarray]) -> list[int]:
    digest = BY_ROW @ ((values["table"] - FIRST).astype("int64") @ BY_COLUMN)
    return [int(values["chain"]), int(values["total"]), int(digest)]


def of_groups(rows: list[int]) -> int:
    """The digest of the table whose rows an evaluation saw."""
    sums, ids = np.divmod(np.array(rows), ROWS)
    return int(BY_ROW[ids] @ sums)
