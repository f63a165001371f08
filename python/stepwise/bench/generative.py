"""A generative ranker that PyTorch runs as a stage. `tools/peers/torchrec_generative.py` is its twin."""

from __future__ import annotations

import functools
import os

import numpy as np

import stepwise as sw
from stepwise.bench.job import Client, Feeds, Tasks
from stepwise.bench.options import Options
from stepwise.torch import stage

ITEMS, WIDTH = 1_000_000, 128
HISTORIES, LONGEST, NEGATIVES = 32, 512, 256
"""A tower has so many histories of so many items at most, and scores each item against so many others."""
RATE, EPSILON = 0.01, 1e-4
TABLE_INIT = sw.init.uniform(-0.05, 0.05, seed=1)


def generative(options: Options, tasks: Tasks) -> list[Client]:
    """Jagged attention, checkpointed layers and a sampled softmax in PyTorch, over a sharded table."""
    from stepwise.bench.generative_model import Ranker

    graph, towers = sw.Graph(copies=options.copy_count), len(tasks.compute)
    items = graph.variable("items", (ITEMS, WIDTH), init=TABLE_INIT, shards=len(tasks.parameter))
    module = Ranker(WIDTH, options.seed)
    ranker = stage(module, module.example(), graph)
    ids, lengths, negatives = (graph.input(it, (None,), "int64") for it in ("ids", "lengths", "negatives"))

    def tower(histories: sw.Ragged, negatives: sw.Tensor) -> sw.Tensor:
        return ranker(items[sw.concatenate([histories.values, negatives])], histories.lengths)[None]

    loss = sw.replicate(tower, towers)(sw.Ragged(ids, lengths), negatives).mean()
    update = sw.optim.Adagrad(RATE, 0, EPSILON).minimize(loss)
    return [
        Client({"loss": loss}, [update], functools.partial(batch, options.seed, towers), towers * HISTORIES)
    ]


def box_size() -> tuple[int, int, int]:
    """The parameter tasks, compute tasks and machines that it starts unless it is told."""
    cores = len(os.sched_getaffinity(0))
    return max(1, cores // 4), cores, 1


def batch(seed: int, towers: int, index: int) -> Feeds:
    """A history begins at a popular item and moves on by a few places at a time, which a model can learn."""
    draw = np.random.default_rng([seed, index])
    lengths = draw.lognormal(3.6, 1.0, towers * HISTORIES).clip(2, LONGEST).astype("int64")
    firsts = (ITEMS ** draw.random(len(lengths))).astype("int64")
    walked = draw.integers(1, 6, lengths.sum()).cumsum()
    ranks = (firsts - walked[lengths.cumsum() - lengths]).repeat(lengths) + walked
    negatives = (ITEMS ** draw.random(towers * NEGATIVES)).astype("int64")
    return {"ids": ranks * 7919 % ITEMS, "lengths": lengths, "negatives": negatives * 7919 % ITEMS}
