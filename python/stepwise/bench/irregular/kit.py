"""What the families are built with."""

from __future__ import annotations

import contextlib
import itertools
import math
from collections.abc import Sequence

import numpy as np

import stepwise as sw
from stepwise.bench.job import Client, Tasks

BATCH = 64
RATE = 0.01


def width_of(x: sw.Tensor) -> int:
    """The length of the last axis, which in these graphs never varies."""
    width = x.shape[-1]
    assert width is not None
    return width


class Kit:
    """A graph, and the RNG that shape it.

    Given `tasks`, it follows the hand placement, and otherwise ignores it.

    A hand placement names *seats*. They are the fastest parameter tasks, machine by machine: weights have to
    live on parameter tasks, work is best beside its weights, and neighbouring seats should talk through
    shared memory.
    """

    def __init__(self, seed: int, tasks: Tasks | None) -> None:
        self.graph, self.rng, self.seed = sw.Graph(), np.random.default_rng(seed), seed
        self.counter = self.graph.variable("batches", (), "int64", init=0)
        self.numbers = itertools.count()
        self.seats: list[str] = []
        if tasks is not None:
            fastest = max(tasks.speeds[name] for name in tasks.parameter)
            self.seats = [name for name in tasks.parameter if tasks.speeds[name] == fastest]

    def on(self, seat: int, of: int) -> contextlib.AbstractContextManager[None]:
        """Puts a block's operations, weights and gradients on one of so many seats.

        In a small cluster they share.
        """
        if not self.seats:
            return contextlib.nullcontext()
        return self.graph.place(task=self.seats[seat * min(of, len(self.seats)) // of])

    def width(self, least: int, most: int) -> int:
        """A multiple of 16, as likely to be doubled as halved."""
        return 16 * round(math.exp(self.rng.uniform(math.log(least), math.log(most))) / 16)

    def data(self, *shape: int) -> sw.Tensor:
        """New numbers in every step."""
        return sw.random.uniform(shape, -1, 1, seed=self.seed + next(self.numbers), counter=self.counter)

    def weight(self, *shape: int) -> sw.Variable:
        number = next(self.numbers)
        init = sw.init.glorot_uniform(self.seed + number) if len(shape) > 1 else 0
        return self.graph.variable(f"w{number}", shape, init=init)

    def linear(self, x: sw.Tensor, width: int) -> sw.Tensor:
        return x @ self.weight(width_of(x), width) + self.weight(width)

    def dense(self, x: sw.Tensor, width: int) -> sw.Tensor:
        return sw.nn.relu(self.linear(x, width))

    def loss(self, x: sw.Tensor, width: int) -> sw.Tensor:
        """Of a last layer, against made-up targets."""
        return sw.square(self.linear(x, width) - (self.data(BATCH, width) + 1)).mean()

    def trained(self, losses: Sequence[sw.Tensor]) -> Client:
        loss = sw.stack(losses).mean()
        return Client({"loss": loss}, [sw.optim.SGD(RATE).minimize(loss), self.counter.add(1)])
