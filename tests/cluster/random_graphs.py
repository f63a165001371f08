"""Seeded graphs under seeded placements. All those of one case share their variables."""

from __future__ import annotations

import random
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager

import numpy as np

import stepwise as sw

ROWS = 61


class RandomGraph:
    """Grows a pool of (batch, width) tensors, with updates on the way. `tanh` keeps every value finite."""

    def __init__(self, case: int, client: int, parameter: Sequence[str], compute: Sequence[str]) -> None:
        self.graph, self.parameter, self.compute = sw.Graph(), parameter, compute
        self._declare(random.Random(case))
        self.random = random.Random(f"{case}/{client}")
        self.ids = self.graph.input("ids", (None,), "int64")
        self.pool = [self.graph.input("x", (None, self.width)), self.table[self.ids]]
        self.updates = [self.counter.add(1)]
        for _ in range(self.random.randint(6, 24)):
            with (
                self._somewhere(),
                self.graph.after(*self.random.sample(self.pool, self.random.random() < 0.2)),
            ):
                self.random.choice([self._plain, self._plain, self._replicated, self._update])()
        loss = sw.square(self.pool[-1] - self.pool[1]).mean()
        if self.random.random() < 0.7:
            optimizer = self.random.choice(
                [sw.optim.SGD, sw.optim.Adagrad, sw.optim.RowAdagrad, sw.optim.Adam]
            )
            self.updates.append(optimizer(0.05).minimize(loss))
        self.fetch = [
            loss,
            self.counter,
            self._any(),
            self.random.choice([self.table, self.weights, self.bias]),
        ]

    def feeds(self, step: int, bad: bool) -> dict[str, np.ndarray]:
        """A batch of any size, with duplicate ids; if `bad`, one is out of range."""
        draws = np.random.default_rng(step)
        count = int(draws.choice([1, 2, 7, 40, 300]))
        ids = draws.integers(0, draws.choice([3, ROWS]), count)
        ids[-1] += ROWS * bad
        return {"ids": ids, "x": draws.standard_normal((count, self.width), np.float32)}

    def _declare(self, choose: random.Random) -> None:
        self.width = width = choose.choice([1, 4, 4, 48, 160])

        def declare(name: str, shape: tuple[int, ...]) -> sw.Variable:
            shards = min(shape[0], choose.choice([1, 2, 3, 7]))
            homes = choose.choice(
                [None, choose.sample(self.parameter, choose.randint(1, len(self.parameter)))]
            )
            with self.graph.place(task=homes):
                return self.graph.variable(name, shape, init=sw.init.normal(0, 0.3), shards=shards)

        self.table, self.weights = declare("table", (ROWS, width)), declare("weights", (width, width))
        self.bias = declare("bias", (width,))
        self.counter = self.graph.variable("counter", (), "int64")

    def _somewhere(self) -> AbstractContextManager[None]:
        tasks = [*self.parameter, *self.compute]
        constraints = [
            {},
            {"task": self.random.choice(tasks)},
            {"task": self.random.sample(tasks, self.random.randint(2, len(tasks)))},
            {"kind": self.random.choice(["parameter", "compute"])},
        ]
        return self.graph.place(**self.random.choice(constraints))

    def _any(self) -> sw.Tensor:
        return self.random.choice(self.pool[-3:] if self.random.random() < 0.6 else self.pool)

    def _mix(self, a: sw.Tensor, b: sw.Tensor, ids: sw.Tensor) -> sw.Tensor:
        seed = self.random.randrange(1000)
        ways: list[Callable[[], sw.Tensor]] = [
            lambda: a * b + self.bias,
            lambda: a @ self.weights - b,
            lambda: sw.where(a > b, a, 0.5 * b),
            lambda: sw.nn.softmax(a) + b,
            lambda: a - b.sum(axis=0) * 0.1,
            lambda: a + self.table[(ids * 7 + seed) % ROWS],
            lambda: a * self.table[(sw.argmax(b, axis=1) + self.counter) % ROWS],
            lambda: a + self.table.mean(axis=0),
            lambda: a + sw.segment_sum(b, ids % 5, 5)[ids % 5],
            lambda: a + sw.random.normal(sw.shape(a), seed=seed, counter=self.counter),
        ]
        return sw.tanh(self.random.choice(ways)())

    def _plain(self) -> None:
        self.pool.append(self._mix(self._any(), self._any(), self.ids))

    def _replicated(self) -> None:
        def tower(a: sw.Tensor, b: sw.Tensor, ids: sw.Tensor) -> sw.Tensor:
            for _ in range(self.random.randint(1, 3)):
                a, b = self._mix(a, b, ids), a
                crossing = self.random.random()
                if crossing < 0.15:
                    a = sw.tanh(a + sw.all_sum(b.sum(axis=0)))
                elif crossing < 0.3:
                    a = a - sw.all_gather(b).mean(axis=0)
                elif crossing < 0.45:
                    self.updates.append(self._write(a, ids, replicated=True))
                elif crossing < 0.55:
                    a = sw.tanh(a + sw.unreplicate(lambda x: sw.nn.softmax(x @ self.table.T) @ self.table)(b))
            return a

        replicas = self.random.choice([1, 2, 3, 5, 8, 13])
        self.pool.append(sw.replicate(tower, replicas)(self._any(), self._any(), self.ids))

    def _update(self) -> None:
        self.updates.append(self._write(self._any(), self.ids, replicated=False))

    def _write(self, x: sw.Tensor, ids: sw.Tensor, replicated: bool) -> sw.Update:
        ways: list[Callable[[], sw.Update]] = [
            lambda: self.table.scatter_add(ids, 0.01 * x),
            lambda: self.table.scatter_assign(ids, x),
            lambda: self.weights.add(0.001 * sw.tanh(x.T @ x)),
            lambda: self.bias.scatter_add(ids % self.width, 0.01 * x[:, 0]),
        ]
        if not replicated:
            ways += [lambda: self.bias.assign(x.mean(axis=0)), lambda: self.table.assign(0.9 * self.table)]
        return self.random.choice(ways)()
