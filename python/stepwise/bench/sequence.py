"""A ranker that reads a user's history with a transformer. `tools/peers/pytorch_sequence.py` is its twin."""

from __future__ import annotations

import math
import os
from dataclasses import dataclass

import stepwise as sw
from stepwise.bench.job import Client, Tasks
from stepwise.bench.options import Options

ITEMS = 200_000
RATE = 0.0001
INITIAL_ACCUMULATOR = 0.1


@dataclass(frozen=True)
class Size:
    """The shape of the model, and how many examples each tower takes."""

    examples: int
    positions: int
    width: int
    heads: int
    layers: int


SIZES = {"sequence": Size(64, 50, 64, 2, 2), "long_sequence": Size(16, 256, 256, 4, 4)}


def sequence(options: Options, tasks: Tasks) -> list[Client]:
    """A transformer over histories of up to 50 items: 2 layers, 64 wide, and 64 examples a tower."""
    return [training_step(SIZES["sequence"], options, tasks)]


def long_sequence(options: Options, tasks: Tasks) -> list[Client]:
    """The same over histories of up to 256 items: 4 layers, 256 wide, and 16 examples a tower."""
    return [training_step(SIZES["long_sequence"], options, tasks)]


def box_size() -> tuple[int, int, int]:
    """The parameter tasks, compute tasks and machines that these start unless they are told."""
    cores = len(os.sched_getaffinity(0))
    return max(1, cores // 2), cores, 1


class Block:
    """One layer of the transformer, with a normalization before each half."""

    def __init__(self, graph: sw.Graph, name: str, size: Size) -> None:
        self.norms = [sw.nn.LayerNorm(graph, f"{name}/norm{half}", size.width) for half in range(2)]
        self.attention = sw.nn.MultiHeadAttention(graph, f"{name}/attention", size.width, size.heads)
        self.up = sw.nn.Linear(graph, f"{name}/up", size.width, 4 * size.width)
        self.down = sw.nn.Linear(graph, f"{name}/down", 4 * size.width, size.width)

    def __call__(self, x: sw.Tensor, mask: sw.Tensor) -> sw.Tensor:
        x = x + self.attention(self.norms[0](x), mask=mask)
        return x + self.down(sw.nn.gelu(self.up(self.norms[1](x))))


def training_step(size: Size, options: Options, tasks: Tasks) -> Client:
    """A tower for each compute task. The first item of an example is the one that is being ranked."""
    graph = sw.Graph(copies=options.copy_count)
    items = sw.nn.Embedding(graph, "items", ITEMS, size.width, shards=len(tasks.parameter))
    places = graph.variable("places", (size.positions, size.width), init=sw.init.normal(std=0.02))
    blocks = [Block(graph, f"block{number}", size) for number in range(size.layers)]
    head = sw.nn.Linear(graph, "head", size.width, 1)
    counter = graph.variable("batches", (), "int64")

    def tower() -> sw.Tensor:
        draws = sw.random.uniform((size.examples, size.positions + 1), seed=options.seed, counter=counter)
        ranks = sw.exp(draws[:, 1:] * math.log(ITEMS)).astype("int64")
        is_present = sw.arange(size.positions).astype("float32") <= (1 + draws[:, :1]) * (size.positions / 2)
        x = items(ranks * 7919 % ITEMS) + places
        for block in blocks:
            x = block(x, is_present[:, None, None, :])
        return sw.nn.sigmoid_cross_entropy(head(x[:, 0] + x.mean(1))[:, 0], ranks[:, 0] % 2)

    loss = sw.replicate(tower, len(tasks.compute))().mean()
    updates = [sw.optim.Adagrad(RATE, INITIAL_ACCUMULATOR).minimize(loss), counter.add(1)]
    return Client({"loss": loss}, updates, examples=size.examples * len(tasks.compute))
