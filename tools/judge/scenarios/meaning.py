"""Steps on sharded variables, held to NumPy and to the optimizers' formulas while the leader changes."""

import contextlib
from collections.abc import Callable

import numpy as np

import stepwise as sw

from .stage import Stage, outcome

ROWS, WIDTH, RATE = 11, 4, 0.1
FORMULAS: dict[str, Callable] = {
    "var": lambda m, x, ids: m.var(x, axis=0, ddof=1),
    "cumsum": lambda m, x, ids: m.cumsum(x, axis=0) * x,
    "sort": lambda m, x, ids: m.sort(x, axis=0)[:3] ** 2,
    "einsum": lambda m, x, ids: m.einsum("ij,kj->ik", x[ids], m.tanh(x)),
    "take": lambda m, x, ids: m.take(x, ids, axis=0) * m.max(x, axis=0),
    "pad": lambda m, x, ids: m.pad(x, ((2, 1), (0, 1)))[::-2] ** 3,
    "where": lambda m, x, ids: m.where(x > 0, m.log1p(m.abs(x)), m.expm1(x)),
    "prod": lambda m, x, ids: m.prod(x[ids], axis=1),
    "clip": lambda m, x, ids: m.clip(x.T @ x, -1, 2),
    "tile": lambda m, x, ids: m.tile(x[1:4], (2, 2)) / (1 + m.std(x)),
    "stack": lambda m, x, ids: m.stack([x, m.flip(x, 0)]).min(axis=0),
    "log2": lambda m, x, ids: m.log2(x * x + 1) - m.mean(x[ids]),
}
"""Each takes NumPy or Stepwise for `m`."""


def differences(function: Callable[[np.ndarray], float], at: np.ndarray) -> np.ndarray:
    nudges = 1e-6 * np.eye(at.size).reshape(-1, *at.shape)
    return np.reshape([function(at + it) - function(at - it) for it in nudges], at.shape) / 2e-6


def sgd(gradient: np.ndarray, state: dict) -> np.ndarray:
    state["velocity"] = 0.5 * state.get("velocity", 0) + gradient
    return state["velocity"]


def adagrad(gradient: np.ndarray, state: dict) -> np.ndarray:
    state["total"] = state.get("total", 0.1) + gradient**2
    return gradient / np.sqrt(state["total"])


def adam(gradient: np.ndarray, state: dict) -> np.ndarray:
    state["steps"] = steps = state.get("steps", 0) + 1
    state["mean"] = mean = 0.9 * state.get("mean", 0) + 0.1 * gradient
    state["square"] = square = 0.999 * state.get("square", 0) + 0.001 * gradient**2
    return mean / (1 - 0.9**steps) / (np.sqrt(square / (1 - 0.999**steps)) + 1e-8)


OPTIMIZERS = {sgd: sw.optim.SGD(RATE, 0.5), adagrad: sw.optim.Adagrad(RATE), adam: sw.optim.Adam(RATE)}


def train(site: Stage, session: sw.Session, name: str, rule: Callable, rng: np.random.Generator) -> None:
    """The loss is one of two, by a branch. Its square term makes every gradient dense."""
    value, state, g = rng.normal(size=(ROWS, WIDTH)), {}, sw.Graph()
    x = g.variable(f"{name}-{rule.__name__}", value.shape, "float64", value, shards=int(rng.integers(1, 4)))
    ids, is_first = g.input("ids", (5,), "int64"), g.input("is_first", (), "bool")
    first, second = FORMULAS[name], FORMULAS[rng.choice(list(FORMULAS))]
    loss = sw.cond(is_first, lambda: first(sw, x, ids).mean(), lambda: second(sw, x, ids).mean())
    loss += (x * x).mean()
    step = session.compile(loss, OPTIMIZERS[rule].minimize(loss))
    for turn in range(4):
        feeds = {"ids": rng.integers(0, ROWS, 5), "is_first": turn % 2 == 0}

        def loss_at(at: np.ndarray, feeds: dict = feeds) -> float:
            return (first if feeds["is_first"] else second)(np, at, feeds["ids"]).mean() + (at * at).mean()

        fetched, wanted = step.run(feeds).value, loss_at(value)
        expected = value - RATE * rule(differences(loss_at, value), state)
        value = session.read(x)
        is_close = np.isclose(fetched, wanted, rtol=1e-9) and np.allclose(value, expected, atol=1e-5)
        site.expect("meaning", is_close, f"{x.name}, turn {turn}: {fetched} for {wanted}, {value - expected}")


def branch_in_a_loop(site: Stage, session: sw.Session) -> None:
    """Replicas in a branch that the carry never takes use no row, so no row may decay. It may be refused."""
    g = sw.Graph()
    table, ids = g.variable("looped", (4,), init=1, shards=2), g.input("ids", (None,), "int64")

    def add(total: sw.Tensor, _: None) -> tuple[sw.Tensor, None]:
        return sw.cond(
            total > 0, lambda: total + sw.replicate(table.gather, 2)(ids).sum(), lambda: total
        ), None

    with contextlib.suppress(sw.GraphError):
        loss = sw.scan(add, g.constant(0, "float32"), length=2)[0]
        session.compile(loss, sw.optim.SGD(RATE, weight_decay=1).minimize(loss)).run({"ids": [0, 3]})
    site.expect("meaning", (session.read(table) == 1).all(), f"the table is {session.read(table)}")


def admissions(site: Stage, session: sw.Session, rng: np.random.Generator) -> None:
    """A key has a row once it has been seen three times, whatever the shards and the replicas."""
    g, sightings, keys = sw.Graph(), np.zeros(60, int), rng.integers(-(2**63), 2**63, 60)
    table = sw.nn.KeyedEmbedding(g, "keyed", 4096, 2, shards=3, admit_after=3)
    loss = sw.replicate(table, 5)(g.input("keys", (20,), "int64")).sum()
    step = session.compile(updates=sw.optim.SGD(RATE).minimize(loss))
    for turn in range(12):
        step.run({"keys": keys[drawn := rng.integers(0, 60, 20)]})
        np.add.at(sightings, drawn, 1)
        admitted = sw.nn.key_slots(session.read("keyed/keys"), keys) >= 0
        site.expect("meaning", np.array_equal(admitted, sightings >= 3), f"the keys after turn {turn}")


def metrics(site: Stage, session: sw.Session, rng: np.random.Generator) -> None:
    g, logits, labels = sw.Graph(), rng.integers(-8, 9, 500) / 4, rng.integers(0, 2, 500).astype(float)
    step = session.compile({name: g.input(name, (None,), "float64") + 0 for name in ("logits", "labels")})
    batches = [{"logits": logits[at : at + 70], "labels": labels[at : at + 70]} for at in range(0, 500, 70)]
    measures = [sw.metrics.AUC(name="area"), sw.metrics.LogLoss(name="loss")]
    report = sw.evaluate(step, batches, measures, progress=False)
    area = (np.sign(logits[labels == 1, None] - logits[labels == 0]).mean() + 1) / 2
    loss = (np.logaddexp(0, logits) - labels * logits).mean()
    site.expect("meaning", np.allclose([report["area"], report["loss"]], [area, loss]), str(report))


def warm_start_of_another_shape(site: Stage, source: sw.Session) -> None:
    source.save(progress=False)
    g = sw.Graph(init=sw.init.warm(source.workspace))
    variables = [g.variable("var-sgd", (ROWS, WIDTH), "float64"), g.variable("looped", (5,))]
    with site.cluster.session("heir", user="grace") as heir:
        refusal = site.ask(lambda: heir.compile(variables))
        site.expect(
            "refusals", "looped" in str(refusal.exception(0)) and not heir.variables(), outcome(refusal)
        )


def meaning(site: Stage) -> None:
    with site.training() as cluster, cluster.session("meaning", user="grace") as session:
        rng = np.random.default_rng(site.seed)
        branch_in_a_loop(site, session)
        for rule in OPTIMIZERS:
            for name in FORMULAS:
                train(site, session, name, rule, rng)
            site.elect()
        admissions(site, session, rng)
        metrics(site, session, rng)
        warm_start_of_another_shape(site, session)


SCENARIOS = [meaning]
