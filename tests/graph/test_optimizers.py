"""The optimizers against the same rules in NumPy."""

import numpy as np
import pytest
from oracle import sample

import stepwise as sw


def sgd(state, gradient, step):
    return -0.1 * gradient


def momentum(state, gradient, step):
    state[0] = 0.9 * state[0] + gradient
    return -0.1 * state[0]


def adagrad(state, gradient, step):
    state[0] += gradient**2
    return -0.1 * gradient / np.sqrt(0.1 + state[0])


def row_adagrad(state, gradient, step):
    state[0] += (gradient**2).mean(tuple(range(1, gradient.ndim)), keepdims=True)
    return -0.1 * gradient / np.sqrt(0.1 + state[0])


def adam(state, gradient, step):
    state[0] = 0.9 * state[0] + 0.1 * gradient
    state[1] = 0.999 * state[1] + 0.001 * gradient**2
    return -0.1 * state[0] / (1 - 0.9**step) / (np.sqrt(state[1] / (1 - 0.999**step)) + 1e-8)


RULES = [
    (sw.optim.SGD(0.1), sgd),
    (sw.optim.SGD(0.1, momentum=0.9), momentum),
    (sw.optim.Adagrad(0.1), adagrad),
    (sw.optim.RowAdagrad(0.1), row_adagrad),
    (sw.optim.Adam(0.1), adam),
]


@pytest.mark.parametrize("dtype", ["float32", "float64"])
@pytest.mark.parametrize(("optimizer", "rule"), RULES, ids=[rule.__name__ for _, rule in RULES])
def test_training_matches_numpy(optimizer, rule, dtype):
    values = {"table": sample((12, 3)), "w": sample((3,)), "bias": np.array(0.5)}
    states = {name: np.zeros((2, *value.shape)) for name, value in values.items()}
    g = sw.Graph()
    table, w, bias = (
        g.variable(n, v.shape, dtype, init=v, shards=3 if v.ndim else 1) for n, v in values.items()
    )
    frozen = g.variable("frozen", (), dtype, init=1, trainable=False)
    ids = g.input("ids", (None,), "int64")
    loss = sw.replicate(lambda ids: sw.square(table[ids] @ w + bias * frozen) / 2, 3)(ids).mean()

    with sw.serial() as session:
        train = session.compile(updates=[optimizer.minimize(loss)])
        for step, batch in enumerate([[1, 4, 4, 7], [0, 1, 9, 1, 1], [4, 7], [1, 2, 3, 4]], start=1):
            train.run({"ids": batch})
            errors = (values["table"][batch] @ values["w"] + values["bias"]) / len(batch)
            gradients = {
                "table": np.zeros((12, 3)),
                "w": errors @ values["table"][batch],
                "bias": errors.sum(),
            }
            np.add.at(gradients["table"], batch, np.outer(errors, values["w"]))
            for name, rows in {"table": np.unique(batch), "w": ..., "bias": ...}.items():
                state = [np.array(part[rows]) for part in (states[name][0, ...], states[name][1, ...])]
                values[name][rows] += rule(state, np.asarray(gradients[name])[rows], step)
                states[name][0, ...][rows], states[name][1, ...][rows] = state
        for name, value in values.items():
            np.testing.assert_allclose(
                session.read(g.variables[name]), value, rtol=1e-4 if dtype == "float32" else 1e-10
            )
        assert session.read(frozen) == 1


def test_state_is_sharded_like_its_variable_and_shared_between_steps():
    g = sw.Graph()
    table = g.variable("t", (10, 2), shards=4)
    for _ in range(2):
        sw.optim.RowAdagrad(0.1).minimize(table[[1]].sum())
    assert [(v.name, v.shape, v.shards) for v in g.variables.values()] == [
        ("t", (10, 2), 4),
        ("t/row_adagrad", (10,), 4),
    ]


def test_clipped_gradients_and_a_fed_rate():
    g = sw.Graph()
    table, rate = g.variable("t", (3, 2), init=1), g.input("rate", (), "float64")
    gradient = sw.grad((table[[2]] * [3, 4]).sum(), table)
    update = sw.optim.SGD(rate).apply_gradients([(gradient / sw.norm(gradient.values), table)])
    with sw.serial() as session:
        session.compile(updates=update).run({"rate": 0.5})
        np.testing.assert_allclose(session.read(table), [[1, 1], [1, 1], [0.7, 0.6]], rtol=1e-6)


def test_an_optimizer_inside_a_replica_is_refused_since_each_would_take_the_whole_step():
    w = sw.Graph().variable("w", (), init=1)
    with pytest.raises(sw.GraphError, match=r"inside sw\.replicate"):
        sw.replicate(lambda: sw.optim.Adam(0.1).minimize(sw.all_mean(w * w)), 4)()


def test_a_variable_with_no_gradient_is_left_alone():
    g = sw.Graph()
    used, idle = (g.variable(name, (), init=1) for name in ("used", "idle"))
    gradients = sw.optim.clip_by_global_norm(sw.grad_or_none(3 * used, [used, idle]), 1)
    update = sw.optim.SGD(0.5, weight_decay=1).apply_gradients(zip(gradients, [used, idle], strict=True))
    with sw.serial() as session:
        session.compile(updates=update).run()
        assert (session.read(used), session.read(idle)) == (0, 1)
