"""The restorer's step, which looks rows up inside a scan and a branch, and what a list of them comes to."""

import numpy as np

import stepwise as sw
from judge.workloads.job import digest

ROWS, WIDTH, LENGTH = 60, 4, 3


def compile_step(session: sw.Session) -> sw.CompiledStep:
    g = sw.Graph()
    table = g.variable("table", (ROWS, WIDTH), "float32", sw.init.uniform(-1, 1, seed=1), shards=3)

    def tower(ids: sw.Tensor) -> sw.Tensor:
        first = sw.zeros((sw.size(ids, 0), WIDTH))
        h, _ = sw.scan(lambda h, at: (sw.tanh(h + table[ids[:, at]]), None), first, sw.arange(LENGTH))
        return sw.cond(ids.sum() % 2 == 0, lambda: (h * table[ids[:, 0] // 2]).sum(1), lambda: h.sum(1))

    loss = sw.replicate(tower, 4)(g.input("ids", (None, LENGTH), "int64")).sum()
    return session.compile(updates=[sw.optim.Adagrad(0.05).minimize(loss)])


def feeds(key: str) -> dict[str, np.ndarray]:
    return {"ids": np.random.default_rng(int(key)).integers(0, ROWS, (9, LENGTH))}


class Oracle:
    def __init__(self) -> None:
        self.begin()

    def begin(self) -> None:
        self.session, self.applied = sw.serial(), []
        self.step = compile_step(self.session)

    def table_after(self, keys: list[str]) -> str:
        if keys[: len(self.applied)] != self.applied:
            self.begin()
        for key in keys[len(self.applied) :]:
            self.step.run(feeds(key))
        self.applied = list(keys)
        return digest(self.session.read("table"))
