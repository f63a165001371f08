"""The step that every client runs, and what it means.

A step is named by a *ticket*, from which all of its feeds follow. The variable `log` holds how many steps
have been applied, a hash of their tickets in order, and the latest tickets. So whoever sees it knows exactly
which steps came before, without asking the cluster, and even if they are lost later.
"""

import numpy as np

import stepwise as sw
from judge.workloads.job import Size

PRIME = 2**31 - 1
FACTOR = 48271
BURST = 8
TABLES = ("left", "marks", "right", "embedding")
WIDTH = 4


def trail(size: Size) -> int:
    """Enough tickets to reach back over every step whose answer can go missing at once."""
    return max(2 * BURST * size.clients, size.shards)


def feeds(size: Size, ticket: int, poison: str | None = None) -> dict[str, np.ndarray]:
    rng = np.random.default_rng(ticket)
    ids = rng.integers(0, size.rows, size.batch)
    ids[-1] = ids[0]
    if poison == "id":
        ids[1] = size.rows
    labels = rng.random(size.batch, dtype=np.float32)
    return {"ticket": np.int64(ticket), "ids": ids, "labels": labels, "fine": np.bool_(poison != "check")}


def float_half(g: sw.Graph, size: Size, ids: sw.Tensor) -> tuple[sw.Tensor, sw.Update, list[sw.Variable]]:
    shape = (size.rows, WIDTH)
    table = g.variable("embedding", shape, "float32", sw.init.uniform(-1, 1, seed=1), shards=size.shards)
    weights = g.variable("weights", (WIDTH,), "float32", sw.init.uniform(-1, 1, seed=2))
    labels = g.input("labels", (size.batch,), "float32")

    def tower(ids: sw.Tensor, labels: sw.Tensor) -> sw.Tensor:
        return sw.square(sw.tanh(table[ids] @ weights) - labels)

    loss = sw.replicate(tower, size.replicas)(ids, labels).mean()
    return loss, sw.optim.SGD(0.1).minimize(loss), [table, weights]


def build(size: Size) -> tuple[dict[str, sw.Tensor], list[sw.Update]]:
    """The fetches and updates of the step."""
    g = sw.Graph()
    log = g.variable("log", (trail(size) + 2,), "int64", 0, shards=size.shards)
    left, marks, right = (g.variable(n, (size.rows,), "int64", 1, shards=size.shards) for n in TABLES[:3])
    ticket, fine = g.input("ticket", (), "int64"), g.input("fine", (), "bool")
    ids = g.input("ids", (size.batch,), "int64")
    places = np.arange(1, size.batch + 1)

    old = log + 0
    path = (old[1] * FACTOR + ticket) % PRIME
    new = sw.concat([sw.stack([old[0] + 1, path, ticket]), old[2:-1]])
    got = sw.replicate(lambda ids: (left[ids] * 7 + marks[ids]) % PRIME, size.replicas)(ids)
    mix = ((got * places).sum() + right.sum() + path) % PRIME
    loss, learn, _ = float_half(g, size, ids)
    updates = [
        log.assign(new),
        left.scatter_add(ids, got % 1000 + 1),
        marks.scatter_assign(ids, mix + places),
        # Only this variable waits for the check, so the others have staged a step that then fails.
        right.assign((right * 31 + sw.check(fine, "poisoned", mix)) % PRIME),
        right.add(np.arange(size.rows)),
        learn,
    ]
    return {"log": new, "mix": mix, "loss": loss}, updates


class Oracle:
    """The integers in plain NumPy, and the floats by `sw.serial()`. A state is a dict of arrays."""

    def __init__(self, size: Size) -> None:
        self.size = size
        g = sw.Graph()
        loss, learn, variables = float_half(g, size, g.input("ids", (size.batch,), "int64"))
        self.session = sw.serial()
        self.learn = self.session.compile({"loss": loss}, [learn])
        loads = [v.assign(g.input(f"new_{v.name}", v.shape, "float32")) for v in variables]
        self.load = self.session.compile(updates=loads)
        self.initial = {name: np.ones(size.rows, np.int64) for name in TABLES[:3]}
        self.initial |= {"log": np.zeros(trail(size) + 2, np.int64), **self.floats()}
        self.latest = self.initial

    def floats(self) -> dict[str, np.ndarray]:
        return {name: self.session.read(name) for name in ("embedding", "weights")}

    def apply(self, state: dict, ticket: int) -> dict:
        fed = feeds(self.size, ticket)
        if state is not self.latest:
            self.load.run({"new_embedding": state["embedding"], "new_weights": state["weights"]})
        loss = self.learn.run({"ids": fed["ids"], "labels": fed["labels"]})["loss"]
        self.latest = {**self.integers(state, ticket, fed["ids"]), "loss": loss, **self.floats()}
        return self.latest

    def integers(self, state: dict, ticket: int, ids: np.ndarray) -> dict:
        old, left, marks = state["log"], state["left"].copy(), state["marks"].copy()
        path = (old[1] * FACTOR + ticket) % PRIME
        got = (left[ids] * 7 + marks[ids]) % PRIME
        mix = ((got * np.arange(1, len(ids) + 1)).sum() + state["right"].sum() + path) % PRIME
        np.add.at(left, ids, got % 1000 + 1)
        for place, row in enumerate(ids, 1):
            marks[row] = mix + place
        right = (state["right"] * 31 + mix) % PRIME + np.arange(self.size.rows)
        log = np.concatenate([[old[0] + 1, path, ticket], old[2:-1]])
        return {"log": log, "left": left, "marks": marks, "right": right, "mix": mix}
