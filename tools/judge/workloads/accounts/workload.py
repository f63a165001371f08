"""The work that clients ask for. A key alone determines a request, so the checker can make it again.

Every update is sensitive to order: a step that is skipped, doubled, moved or half applied changes the bits
of all that follows.
"""

from __future__ import annotations

import hashlib
from dataclasses import dataclass

import numpy as np

import stepwise as sw

ROWS_A_SHARD = 8
IDS_A_REPLICA = 2
HOT_WIDTH = 20_000
"""Rows this wide are enough work for the leader to spread them."""
HOT_REQUESTS = 400
"""A client's hot spot moves on to the next shard after this many."""
KINDS = ("train",) * 8 + ("move",) * 8 + ("peek",) * 2 + ("false check", "bad row")
READABLE = ("table", "stamps", "accounts")


@dataclass(frozen=True)
class Shape:
    """How widely one workspace's work spreads."""

    shards: int
    replicas: int
    width: int = 4
    """The floats in a row of the table. Wide rows fill links and shared memory."""
    copies: int = 1
    hot: bool = False
    """Whether training keeps to one shard at a time."""
    placer: str = "cost"
    cover: str | None = None
    """Both are for the training step."""

    def placer_in_use(self) -> str | sw.Exchange:
        form = None if self.placer == "cost" else self.placer
        return (
            sw.Exchange(form=form, owners=2, machines="all", cover=self.cover) if self.cover else self.placer
        )

    @property
    def rows(self) -> int:
        return self.shards * ROWS_A_SHARD


def key_of(client: str, index: int) -> str:
    return f"{client}/{index}"


def split_key(key: str) -> tuple[str, int]:
    client, _, index = key.rpartition("/")
    return client, int(index)


def _token(key: str) -> int:
    return int.from_bytes(hashlib.blake2b(key.encode(), digest_size=7).digest(), "little")


def kind_of(key: str) -> str:
    return KINDS[_token(key) % len(KINDS)]


def must_fail(key: str) -> bool:
    return kind_of(key) in ("false check", "bad row")


class Steps:
    """The steps, compiled in one session."""

    def __init__(self, session: sw.Session, shape: Shape) -> None:
        self._shape = shape
        self.graph = g = sw.Graph(copies=shape.copies)
        rows, shards, width = shape.rows, shape.shards, shape.width
        table = g.variable(
            "table", (rows, width), "float32", init=sw.init.uniform(-1, 1, seed=1), shards=shards
        )
        weights = g.variable("weights", (width,), "float32", init=np.ones(width, "float32"))
        stamps = g.variable("stamps", (shards,), "int64", init=0, shards=shards)
        accounts = g.variable("accounts", (rows,), "int64", init=1 << 40, shards=shards)
        token, ids = g.input("token", (), "int64"), g.input("ids", (None,), "int64")
        labels, sound = g.input("labels", (None,), "float32"), g.input("sound", (), "bool")

        def tower(ids: sw.Tensor, labels: sw.Tensor) -> sw.Tensor:
            return sw.nn.sigmoid_cross_entropy(table[ids] @ weights, labels)

        loss = sw.replicate(tower, shape.replicas)(ids, labels).mean()
        every_shard = np.arange(shards)
        stamped = stamps[every_shard]
        # The check comes last, so a step that fails it has already staged its updates.
        self._train = session.compile(
            [sw.check(sound, "this step was meant to fail", loss), stamped],
            [
                sw.optim.Adagrad(0.05).minimize(loss),
                stamps.scatter_assign(every_shard, sw.hash(stamped + token)),
            ],
            placer=shape.placer_in_use(),
        )
        # Two rows, so most shards take no part and later steps may be served early.
        balances = accounts[ids]
        amount = balances[0] // 3 + token % 1000
        self._move = session.compile([balances], [accounts.scatter_add(ids, amount * np.array([-1, 1]))])
        self._peek = session.compile([stamped, accounts[np.arange(rows)], table[ids]])

    def request(self, key: str) -> tuple[sw.CompiledStep, dict[str, np.ndarray]]:
        """The step and the feeds that a key stands for."""
        kind, token = kind_of(key), _token(key)
        rng = np.random.default_rng(token)
        if kind == "move":
            return self._move, {"token": np.int64(token), "ids": rng.integers(self._shape.rows, size=2)}
        ids = rng.integers(self._shape.rows, size=self._shape.replicas * IDS_A_REPLICA)
        if kind == "peek":
            return self._peek, {"ids": ids}
        if self._shape.hot:
            ids = ids % ROWS_A_SHARD + split_key(key)[1] // HOT_REQUESTS % self._shape.shards * ROWS_A_SHARD
        if kind == "bad row":
            ids[rng.integers(len(ids))] = self._shape.rows
        labels = rng.integers(2, size=len(ids)).astype("float32")
        sound = np.bool_(kind != "false check")
        return self._train, {"token": np.int64(token), "ids": ids, "labels": labels, "sound": sound}
