"""What a delay costs in held-out AUC. The serial session is enough, since a cluster has the same bits.

`ratings` is the MovieLens example. `clicks` is a smaller Larkspur whose labels depend on every id.

Usage: scripts/uv run python scripts/delay_auc.py ratings|clicks [--seeds N] [--rate R]
"""

import argparse
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

import numpy as np

import stepwise as sw
from stepwise.bench.clicks import FEATURES, NUMBERS, Clicks

sys.path.append(str(Path(__file__).parents[1] / "examples/movielens"))
import ratings
import train

DELAYS = (1, 2, 4, 8)
ROWS, WIDTH, BATCH, STEPS, HELD_OUT = 260_000, 16, 1024, 1000, 50

Trial = Callable[[int, int], float]
"""Gives the AUC for a delay and a warm-up."""


def on_ratings(folder: Path, seed: int, rate: float) -> Trial:
    """The seed decides the order of the examples."""

    def trial(delay: int, after: int) -> float:
        model = train.Ranker(g := sw.Graph())
        data = sw.data.parquet(
            g, "train", folder / "train", train.COLUMNS, ratings.BATCH, seed=seed, epochs=ratings.EPOCHS
        )
        test = sw.data.parquet(g, "test", folder / "test", train.COLUMNS, 4096)
        loss = sw.nn.sigmoid_cross_entropy(*model(data)).mean()
        update = sw.optim.Adagrad(rate, ratings.INITIAL_ACCUMULATOR).minimize(loss, delay=delay, after=after)
        with sw.serial() as session:
            sw.fit(session.compile(updates=update), data)
            score = session.compile(dict(zip(("logits", "labels"), model(test), strict=True)))
            return sw.evaluate(score, test, [sw.metrics.AUC()])["auc"]

    return trial


def on_clicks(_: Path, seed: int, rate: float) -> Trial:
    """The seed decides the examples and their labels."""
    rng = np.random.default_rng(seed)
    alone, paired = rng.standard_normal((2, ROWS))
    batches = [Clicks(1, ROWS).feeds(BATCH, seed, index) for index in range(STEPS + HELD_OUT)]
    for batch in batches:
        ids, numbers = batch["ids"][:, 0], batch["numbers"]
        effects = alone[ids].sum(axis=1) + paired[ids].reshape(BATCH, 2, -1).prod(axis=1).sum(axis=1)
        logits = effects / 4 + numbers[:, 0] / 2 + 0.3 * numbers[:, 1] * numbers[:, 2]
        batch["labels"] = (logits - logits.mean() - 1 > rng.logistic(size=BATCH)).astype("float32")

    def trial(delay: int, after: int) -> float:
        g = sw.Graph()
        ids, numbers, labels = (g.input(name, like.shape, like.dtype) for name, like in batches[0].items())
        table = g.variable("table", (ROWS, WIDTH), init=sw.init.uniform(-0.05, 0.05, seed=seed))
        x = sw.concatenate([table[ids].reshape(BATCH, -1), numbers], axis=1)
        x = sw.nn.relu(sw.nn.Linear(g, "first", FEATURES * WIDTH + NUMBERS, 64)(x))
        logits = sw.nn.Linear(g, "last", 32, 1)(sw.nn.relu(sw.nn.Linear(g, "second", 64, 32)(x)))[:, 0]
        loss = sw.nn.sigmoid_cross_entropy(logits, labels).mean()
        update = sw.optim.Adagrad(rate, 1e-8).minimize(loss, delay=delay, after=after)
        with sw.serial() as session:
            sw.fit(session.compile(updates=update), batches[:STEPS])
            score = session.compile({"logits": logits, "labels": labels})
            return sw.evaluate(score, batches[STEPS:], [sw.metrics.AUC()])["auc"]

    return trial


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", choices=["ratings", "clicks"])
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--rate", type=float, default=0.05)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        if options.data == "ratings":
            ratings.write(Path(folder))
        make = on_ratings if options.data == "ratings" else on_clicks
        trials = [make(Path(folder), seed, options.rate) for seed in range(1, options.seeds + 1)]
        plain = np.array([trial(0, 0) for trial in trials])
        print(f"no delay: {plain.mean():.4f}, from {plain.min():.4f} to {plain.max():.4f}", flush=True)
        for after in (200, 0):
            for delay in DELAYS:
                changes = np.array([trial(delay, after) for trial in trials]) - plain
                spread = f"from {changes.min():+.4f} to {changes.max():+.4f}"
                print(f"{delay=} {after=}: {changes.mean():+.4f}, {spread}", flush=True)


if __name__ == "__main__":
    main()
