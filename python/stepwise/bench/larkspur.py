"""Larkspur's nightly retraining, and three variations. It is frozen: never shrink it to reach a figure."""

from __future__ import annotations

import dataclasses
import functools
import itertools
from collections.abc import Callable, Sequence

import numpy as np

import stepwise as sw
from stepwise.bench.clicks import FEATURES, NUMBERS, Clicks, GraphDraws
from stepwise.bench.files import ClickFiles
from stepwise.bench.job import Client, Tasks
from stepwise.bench.options import Options

WIDTH = 32
EXAMPLES_PER_TOWER = 16
RATE = 0.05
INITIAL_ACCUMULATOR = 0.1
GANGS = 16
FULL_SHARDS, FULL_BATCH = 80, 6400


def larkspur(options: Options, tasks: Tasks) -> list[Client]:
    """The main job: a tower for each compute task, and a shard of the table for each parameter task."""
    return [Ranker(options, len(tasks.parameter)).client(len(tasks.compute))]


def heavy(options: Options, tasks: Tasks) -> list[Client]:
    """larkspur with 1 MB of dense weights, and bags of 1 to 4 ids a feature."""
    return [Ranker(options, len(tasks.parameter), hidden=(256, 128), bag=4).client(len(tasks.compute))]


def gangs(options: Options, tasks: Tasks) -> list[Client]:
    """larkspur's variables, trained by 16 clients that each have their own compute tasks."""
    shares = np.array_split(tasks.compute, min(GANGS, options.in_flight, len(tasks.compute)))
    return [
        Ranker(options, len(tasks.parameter)).client(len(share), share.tolist(), number)
        for number, share in enumerate(shares)
    ]


def solo(options: Options, tasks: Tasks) -> list[Client]:
    """larkspur's model, whole table and batch of 6,400 on one box, with as many tasks as suit it."""
    towers = max(count for count in range(1, len(tasks.compute) + 1) if FULL_BATCH % count == 0)
    shards = len(tasks.parameter)
    options = dataclasses.replace(options, shard_mb=options.shard_mb * FULL_SHARDS / shards)
    return [Ranker(options, shards, examples=FULL_BATCH // towers).client(towers)]


class Ranker:
    """The model, in a graph of its own."""

    optimizer = sw.optim.Adagrad

    def __init__(
        self,
        options: Options,
        shards: int,
        hidden: Sequence[int] = (64, 32),
        bag: int = 1,
        examples: int = EXAMPLES_PER_TOWER,
    ) -> None:
        self.examples = examples
        """In each tower."""
        self.options, self.graph = options, sw.Graph(copies=options.copy_count)
        shard_rows = max(FEATURES, round(options.shard_mb * 1e6 / (WIDTH * 4)))
        self.clicks = Clicks(shards, shard_rows, bag, options.hot, options.hot_share, options.ids)
        seeds = itertools.count((options.seed << 8) + 128)
        init = sw.init.uniform(-0.05, 0.05, seed=next(seeds))
        self.table: sw.Variable | sw.nn.KeyedEmbedding
        if options.keyed is None:
            self.table = self.graph.variable("table", (self.clicks.rows, WIDTH), init=init, shards=shards)
        else:
            self.table = sw.nn.KeyedEmbedding(
                self.graph,
                "table",
                self.clicks.rows,
                WIDTH,
                shards=shards,
                admit_after=options.keyed,
                init=init,
            )
        self.layers = [
            (
                self.graph.variable(f"w{number}", shape, init=sw.init.glorot_uniform(seed=next(seeds))),
                self.graph.variable(f"b{number}", shape[1:], init=0),
            )
            for number, shape in enumerate(itertools.pairwise([FEATURES * WIDTH + NUMBERS, *hidden, 1]), 1)
        ]

    def client(self, towers: int, on: Sequence[str] | None = None, number: int = 0) -> Client:
        """A training step, with its towers `on` those tasks or else wherever the placer likes."""
        tower: Callable[..., sw.Tensor]
        counting: list[sw.Update]
        if self.options.input == "feed":
            feeds = functools.partial(self.clicks.feeds, towers * self.examples, self.options.seed, number)
            inputs = {name: self.graph.input(name, like.shape, like.dtype) for name, like in feeds(0).items()}
            tower, counting = self.tower, []
        elif self.options.input == "parquet":
            files = ClickFiles(self.graph, self.clicks, towers * self.examples, self.options, number)
            feeds, inputs = None, {}
            tower, counting = lambda: self.tower(**files.examples()), []
        else:
            counter = self.graph.variable("batches", (), "int64", init=0)
            feeds, inputs = None, {}
            tower, counting = functools.partial(self.generating_tower, counter), [counter.add(1)]
        with self.graph.place(task=on):
            losses = sw.replicate(tower, towers)(**inputs)
        loss = losses.mean()
        optimizer = self.optimizer(RATE, INITIAL_ACCUMULATOR)
        update = optimizer.minimize(loss, delay=self.options.delay, after=self.options.delay_after)
        return Client({"loss": loss}, [update, *counting], feeds)

    def generating_tower(self, counter: sw.Variable) -> sw.Tensor:
        return self.tower(**self.clicks.draw(GraphDraws(self.options.seed, counter), self.examples))

    def tower(
        self, ids: sw.Tensor, numbers: sw.Tensor, labels: sw.Tensor, sizes: sw.Tensor | None = None
    ) -> sw.Tensor:
        """The loss of each of one tower's examples."""
        rows = self.table[ids] if sizes is None else self.pooled(ids, sizes)
        x = sw.concatenate([rows.reshape(self.examples, FEATURES * WIDTH), numbers], axis=1)
        *hidden, (weights, bias) = self.layers
        for w, b in hidden:
            x = sw.nn.relu(x @ w + b)
        return sw.nn.sigmoid_cross_entropy((x @ weights + bias).reshape(self.examples), labels)

    def pooled(self, ids: sw.Tensor, sizes: sw.Tensor) -> sw.Tensor:
        """The sum of each bag's rows. Ids past a bag's size are never looked up."""
        used = sw.flatnonzero(np.arange(self.clicks.bag, dtype="int32")[:, None] < sizes)
        bags = used // (self.clicks.bag * FEATURES) * FEATURES + used % FEATURES
        return sw.segment_sum(self.table[ids.ravel()[used]], bags, self.examples * FEATURES)
