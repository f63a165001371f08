"""A small model that trains with a delay, and the same in NumPy with a queue of gradients."""

from collections import deque

import numpy as np

import stepwise as sw

ROWS, WIDTH = 40, 3
FIRST = {
    "table": np.random.default_rng(0).uniform(-1, 1, (ROWS, WIDTH)),
    "w": np.array([0.5, -1.0, 0.25]),
    "b": np.array(0.1),
}


def batch(index):
    rng = np.random.default_rng(100 + index)
    size = 6 + index % 4
    return {"ids": rng.zipf(1.3, (size, 2)) * 7 % ROWS, "y": rng.normal(size=size)}


class Model:
    """Each example is a bag of two rows."""

    def __init__(self, shards=3, dtype="float64", graph=None):
        self.graph = g = graph or sw.Graph()
        self.table = g.variable("table", (ROWS, WIDTH), dtype, FIRST["table"], shards)
        wide = self.table.computed_dtype
        w, b = g.variable("w", WIDTH, wide, FIRST["w"]), g.variable("b", (), wide, FIRST["b"])
        ids, y = g.input("ids", (None, 2), "int64"), g.input("y", (None,), wide)
        self.loss = sw.replicate(lambda ids, y: (self.table[ids].sum(axis=1) @ w + b - y) ** 2, 3)(
            ids, y
        ).mean()

    def step(self, session, optimizer=None, **options):
        return session.compile(self.loss, (optimizer or sw.optim.Adam(0.05)).minimize(self.loss, **options))


def _sgd(x, g, state, rate, count):
    return x - rate * g


def _nesterov(x, g, state, rate, count):
    g = g + 0.1 * x
    state[0] = 0.9 * state[0] + g
    return x - rate * (g + 0.9 * state[0])


def _adagrad(x, g, state, rate, count):
    state[0] += g**2
    return x - rate * g / np.sqrt(0.1 + state[0])


def _row_adagrad(x, g, state, rate, count):
    state[0] += (g**2).mean(axis=tuple(range(1, g.ndim)), keepdims=True)
    return x - rate * g / np.sqrt(0.1 + state[0])


def _adam(x, g, state, rate, count):
    state[0], state[1] = 0.9 * state[0] + 0.1 * g, 0.999 * state[1] + 0.001 * g**2
    return x - rate * state[0] / (1 - 0.9**count) / (np.sqrt(state[1] / (1 - 0.999**count)) + 1e-8)


def _adamw(x, g, state, rate, count):
    return _adam(x, g, state, rate, count) - rate * 0.01 * x


OPTIMIZERS = {
    "sgd": (sw.optim.SGD, _sgd),
    "nesterov": (lambda rate: sw.optim.SGD(rate, 0.9, nesterov=True, weight_decay=0.1), _nesterov),
    "adagrad": (sw.optim.Adagrad, _adagrad),
    "row_adagrad": (sw.optim.RowAdagrad, _row_adagrad),
    "adam": (sw.optim.Adam, _adam),
    "adamw": (sw.optim.AdamW, _adamw),
}


class Reference:
    def __init__(self, kind="adam", delay=2, after=0, clip_norm=None):
        self.rule, self.delay, self.after, self.clip_norm = OPTIMIZERS[kind][1], delay, after, clip_norm
        self.values = {name: np.array(value, ndmin=1) for name, value in FIRST.items()}
        self.state = {name: np.zeros((2, *value.shape)) for name, value in self.values.items()}
        self.queue, self.steps, self.applied = deque(), 0, 0

    def gradients(self, feeds):
        table, w, b = self.values.values()
        bags = table[feeds["ids"]].sum(axis=1)
        errors = bags @ w + b - feeds["y"]
        slopes, of_table = 2 * errors / len(errors), np.zeros_like(table)
        np.add.at(of_table, feeds["ids"], slopes[:, None, None] * w)
        return (errors**2).mean(), {"table": of_table, "w": slopes @ bags, "b": slopes.sum(keepdims=True)}

    def run(self, feeds, rate=0.05):
        loss, gradients = self.gradients(feeds)
        self.take(gradients, np.unique(feeds["ids"]), rate)
        return loss

    def take(self, gradients, rows, rate):
        norm = np.sqrt(sum((it**2).sum() for it in gradients.values()))
        scale = min(1, (self.clip_norm or np.inf) / norm)
        due = self.steps + (self.delay if self.steps >= self.after else 0)
        self.queue.append((due, {name: it * scale for name, it in gradients.items()}, rows, rate))
        self.drain(until=self.steps)
        self.steps += 1

    def drain(self, until=np.inf):
        while self.queue and self.queue[0][0] <= until:
            _, gradients, touched, rate = self.queue.popleft()
            self.applied += 1
            for name, value in self.values.items():
                rows = touched if name == "table" else slice(None)
                state = self.state[name][:, rows]
                value[rows] = self.rule(value[rows], gradients[name][rows], state, rate, self.applied)
                self.state[name][:, rows] = state

    def fit(self, indices):
        for index in indices:
            self.run(batch(index))
        self.drain()
        return self

    def check(self, session):
        for name, value in self.values.items():
            np.testing.assert_allclose(
                np.atleast_1d(session.read(name)), value, rtol=1e-9, atol=1e-11, err_msg=name
            )
