"""What the crowd runs: small jobs of different kinds and sizes, each a function of its user's number."""

from __future__ import annotations

import itertools
from collections.abc import Callable
from typing import Any

import numpy as np

import stepwise as sw
from stepwise.bench.job import Client

BATCH = 32


def small_job(user: int) -> Client:
    """A user's job. It is the same on each visit, so its latencies can be compared."""
    return KINDS[user % len(KINDS)](sw.Graph(), user)


def _feeds(
    user: int, make: Callable[[np.random.Generator], dict[str, Any]]
) -> Callable[[int], dict[str, Any]]:
    batches = [make(np.random.default_rng([user, index])) for index in range(8)]
    return lambda index: batches[index % len(batches)]


def _regression(g: sw.Graph, user: int) -> Client:
    width = 16 + 4 * user
    x, y = g.input("x", (BATCH, width), "float32"), g.input("y", (BATCH,), "float32")
    error = x @ g.variable("w", (width,), init=0) - y
    loss = (error * error).mean()

    def batch(random: np.random.Generator) -> dict[str, Any]:
        x = random.standard_normal((BATCH, width), np.float32)
        return {"x": x, "y": x[:, 0]}

    return Client({"loss": loss}, [sw.optim.SGD(0.001).minimize(loss)], _feeds(user, batch))


def _classifier(g: sw.Graph, user: int) -> Client:
    x, labels = g.input("x", (BATCH, 32), "float32"), g.input("labels", (BATCH,), "float32")
    sizes = itertools.pairwise([32, 32 + user, 16, 1])
    weights = [
        g.variable(f"w{n}", shape, init=sw.init.glorot_uniform(seed=n)) for n, shape in enumerate(sizes)
    ]
    logits = sw.nn.relu(sw.nn.relu(x @ weights[0]) @ weights[1]) @ weights[2]
    loss = sw.nn.sigmoid_cross_entropy(logits.reshape(BATCH), labels).mean()

    def batch(random: np.random.Generator) -> dict[str, Any]:
        x = random.standard_normal((BATCH, 32), np.float32)
        return {"x": x, "labels": (x[:, 0] > 0).astype("float32")}

    return Client({"loss": loss}, [sw.optim.Adam(0.001).minimize(loss)], _feeds(user, batch))


def _ranker(g: sw.Graph, user: int) -> Client:
    rows, towers = 10_000 + 500 * user, 2 + user % 3
    table = g.variable("table", (rows, 16), init=sw.init.uniform(-0.05, 0.05, seed=user), shards=2)
    w = g.variable("w", (16,), init=1)
    ids, labels = g.input("ids", (BATCH, 8), "int64"), g.input("labels", (BATCH,), "float32")

    def tower(ids: sw.Tensor, labels: sw.Tensor) -> sw.Tensor:
        return sw.nn.sigmoid_cross_entropy(table[ids].sum(axis=1) @ w, labels)

    def batch(random: np.random.Generator) -> dict[str, Any]:
        ids = random.integers(0, rows, (BATCH, 8))
        return {"ids": ids, "labels": (ids[:, 0] % 2).astype("float32")}

    loss = sw.replicate(tower, towers)(ids, labels).mean()
    return Client({"loss": loss}, [sw.optim.Adagrad(0.05).minimize(loss)], _feeds(user, batch))


def _histogram(g: sw.Graph, user: int) -> Client:
    bins = 1000 * (1 + user)
    counts, ids = g.variable("counts", (bins,), "int64", init=0, shards=3), g.input("ids", (256,), "int64")
    updates = [counts.scatter_add(ids, np.ones(256, "int64"))]
    feeds = _feeds(user, lambda random: {"ids": random.integers(0, bins, 256)})
    return Client({"most": counts[ids].max()}, updates, feeds)


KINDS = [_regression, _classifier, _ranker, _histogram]
