"""Random training programs on the public API, against NumPy and finite differences.

A cluster is compared with `sw.serial()` elsewhere, but both run the graph that Python built. Here what is
expected comes from no part of the engine.
"""

import random
from types import SimpleNamespace

import numpy as np
import pytest
from oracle import finite_differences, sample

import stepwise as sw

LENGTH, ROWS, FLAGS, RATE = 3, 6, 3, 0.05
CONSTANTS = ["c0", "c1", "c2"]


def formula(rng, depth, leaves):
    """A tree of tuples, whose value is a vector."""
    if not depth or rng.random() < 0.1:
        return (rng.choice(leaves), rng.randrange(FLAGS))
    kind = rng.choice(["add", "multiply", "multiply", "cond", "cond", "scan", "replicate"])
    return (kind, rng.randrange(FLAGS), *(formula(rng, depth - 1, leaves) for _ in range(2)))


def value_of(tree, on, named):
    """`on` is `sw` or a `Plain`, and `named` has the leaves."""
    kind, number, *parts = tree
    branches = [lambda part=part: value_of(part, on, named) for part in parts]
    if kind == "lookup":
        return on.gather(named["table"], (named["ids"] + number) % ROWS)
    if not parts:
        return named[kind]
    if kind == "cond":
        return on.cond(named["flags"][number], *branches)
    a, b = (branch() for branch in branches)
    if kind == "scan":
        return on.scan(lambda carry, _: (on.sin(carry * b) + a, None), a, length=2)[0]
    if kind == "replicate":
        return on.replicate(lambda part: on.sin(part) * b.mean(), 2)(a)
    return on.sin(a + b if kind == "add" else a * b)


class Plain:
    """The same functions in NumPy. It notes the rows that are looked up."""

    sin = np.sin

    def __init__(self):
        self.rows = set()

    def gather(self, table, ids):
        self.rows.update(ids.tolist())
        return table[ids]

    def cond(self, flag, true_fn, false_fn):
        return true_fn() if flag else false_fn()

    def scan(self, f, carry, length):
        for _ in range(length):
            carry, _ = f(carry, None)
        return carry, None

    def replicate(self, f, n):
        return lambda x: np.concatenate([f(part) for part in np.array_split(x, n)])


def program(seed):
    rng = random.Random(seed)
    leaves = [*CONSTANTS, "w", "shared"]
    return SimpleNamespace(
        shared=formula(rng, 2, leaves[:-1] if seed % 2 else CONSTANTS),
        logged=formula(rng, 1, [*CONSTANTS, "w"]),
        loss=formula(rng, 4, [*leaves, "lookup", "lookup"]),
        rules=rng.choices(list(RULES), k=2),
    )


def loss_of(made, on, named):
    named = named | {"shared": value_of(made.shared, on, named)}
    always = on.gather(named["table"], named["ids"][:1]).sum() * named["w"].sum()
    return (value_of(made.loss, on, named) * np.arange(1.0, LENGTH + 1)).sum() + always


def momentum(state, gradient, value):
    state = 0.5 * state + gradient + 0.25 * value
    return state, -RATE * state


def adagrad(state, gradient, value):
    state = state + (gradient + 0.25 * value) ** 2
    return state, -RATE * (gradient + 0.25 * value) / np.sqrt(1 + state)


RULES = {
    momentum: sw.optim.SGD(RATE, 0.5, weight_decay=0.25),
    adagrad: sw.optim.Adagrad(RATE, 1, weight_decay=0.25),
}


def compile_steps(session, made, arrays):
    """One step that only evaluates, and one that trains with the optimizer that the first flag chooses."""
    g = sw.Graph()
    named = {name: sw.asarray(arrays[name]) for name in CONSTANTS}
    named |= {n: g.variable(n, arrays[n].shape, "float64", arrays[n], shards=2) for n in ("w", "table")}
    named |= {"ids": g.input("ids", (None,), "int64"), "flags": g.input("flags", (FLAGS,), "bool")}
    with g.after(g.variable("logs", (), "int64").add(1)):
        logged = sw.identity(value_of(made.logged, sw, named))
    loss = loss_of(made, sw, named)
    trainers = [lambda rule=rule: RULES[rule].minimize(loss) for rule in made.rules]
    slopes = sw.grad(loss, [named[name] for name in CONSTANTS])
    return session.compile([loss, *slopes]), session.compile(logged, sw.cond(named["flags"][0], *trainers))


def train_in_numpy(made, arrays, states):
    plain, rule = Plain(), made.rules[0 if arrays["flags"][0] else 1]
    slopes = {n: finite_differences(lambda: loss_of(made, plain, arrays), arrays[n]) for n in ("w", "table")}
    for name, rows in {"w": slice(None), "table": sorted(plain.rows)}.items():
        state = states.setdefault((rule, name), np.zeros_like(arrays[name]))
        state[rows], change = rule(state[rows], slopes[name][rows], arrays[name][rows])
        arrays[name][rows] += change


def assert_close(actual, expected):
    np.testing.assert_allclose(actual, expected, rtol=1e-4, atol=1e-5)


@pytest.mark.parametrize("seed", range(150))
def test_a_random_program_trains_as_in_numpy(seed):
    made, rng, states = program(seed), np.random.default_rng(seed), {}
    shapes = dict.fromkeys([*CONSTANTS, "w"], (LENGTH,)) | {"table": (ROWS,)}
    arrays = {name: sample(shape, low=-1, high=1, seed=rng.integers(2**32)) for name, shape in shapes.items()}
    with sw.serial() as session:
        evaluate, train = compile_steps(session, made, arrays)
        for count in range(1, 4):
            feeds = {"ids": rng.integers(0, ROWS, LENGTH), "flags": rng.random(FLAGS) < 0.5}
            arrays.update(feeds)
            loss, *slopes = evaluate.run(feeds)
            assert_close(loss, loss_of(made, Plain(), arrays))
            for name, slope in zip(CONSTANTS, slopes, strict=True):
                assert_close(slope, finite_differences(lambda: loss_of(made, Plain(), arrays), arrays[name]))
            assert_close(train.run(feeds).value, value_of(made.logged, Plain(), arrays))
            train_in_numpy(made, arrays, states)
            assert session.read("logs") == count
            for name in ("w", "table"):
                assert_close(session.read(name), arrays[name])
