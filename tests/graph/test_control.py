"""Branches, loops and their gradients, against plain Python and finite differences."""

import numpy as np
import pytest
from oracle import check, check_gradient, evaluate, sample

import stepwise as sw


@pytest.mark.parametrize("shift", [-5.0, 5.0])
def test_cond_gives_and_differentiates_the_branch_taken(shift):
    def branch(x, w, cond):
        return cond(x.mean() + shift > 0, lambda: (x @ w, x.sum()), lambda: (x * x, 1.0))

    x, w = sample((3, 4)), sample((4, 4))
    plain = lambda pred, a, b: [np.float64(x) for x in (a() if pred else b())]  # noqa: E731
    check(lambda m, x, w: branch(x, w, sw.cond if m is sw else plain), x, w)
    check_gradient(lambda x, w: sw.multiply(*branch(x, w, sw.cond)), x, w)


def test_the_other_branch_neither_fails_nor_poisons_the_gradient():
    g = sw.Graph()
    x, n = g.input("x", ()), g.input("n", (), "int64")
    root = sw.cond(x > 0, sw.sqrt, lambda x: 3 * x, x)
    quotient = sw.cond(n != 0, lambda: 12 // n, lambda: -1)
    assert evaluate([root, sw.grad(root, x), quotient], {x: -2, n: 0}) == [-6, 3, -1]
    assert evaluate([root, sw.grad(root, x), quotient], {x: 4, n: 5}) == [2, 0.25, 2]


def test_a_failure_inside_names_its_own_line():
    n = sw.Graph().input("n", (), "int64")
    with pytest.raises(sw.StepFailed, match=r"cond at .*: check at .*test_control.py:\d+: too big"):
        evaluate(sw.cond(n > 0, lambda: sw.check(n < 5, "too big", n), lambda: n), {n: 7})


def test_nested_loops_and_branches_count_collatz_steps():
    def steps_from(_, start):
        def advance(state):
            n = state["n"]
            return {"steps": state["steps"] + 1, "n": sw.cond(n % 2 == 0, lambda: n // 2, lambda: 3 * n + 1)}

        return None, sw.while_loop(lambda state: state["n"] != 1, advance, {"n": start, "steps": 0})["steps"]

    starts = sw.Graph().input("starts", (None,), "int64")
    counts = sw.scan(steps_from, None, starts)[1]
    assert evaluate(counts, {starts: [1, 6, 27, 97]}).tolist() == [0, 8, 111, 118]
    assert evaluate(counts, {starts: []}).shape == (0,)


def test_a_carry_may_grow_and_a_number_takes_on_its_type():
    x = sw.Graph().input("x", (), "float64")
    grow = lambda c: (sw.concatenate([c[0], c[0][-1:] + c[0][-2:-1]]), c[1] + x)  # noqa: E731
    series, total = sw.while_loop(lambda c: c[0][-1] < 20, grow, (np.array([1, 1]), 0))
    series, total = evaluate([series, total], {x: 0.1})
    assert series.tolist() == [1, 1, 2, 3, 5, 8, 13, 21]
    assert total.dtype == np.float64 and total == pytest.approx(0.6)


def test_a_loop_of_constants_belongs_to_no_graph_until_it_is_used():
    total, _ = sw.scan(lambda total, i: (total + i, None), 0, sw.arange(10))
    x = sw.Graph().input("x", (), "int64")
    assert evaluate(total) == 45
    assert evaluate(total + x, {x: 1}) == 46


def rnn(h, xs, w, reverse=False):
    def cell(carry, x):
        h = sw.tanh(carry[0] @ w + x)
        return (h, carry[1] + 1), h * sw.cond(carry[1] % 2 == 0, lambda: w.sum(), lambda: x.mean())

    (last, _), ys = sw.scan(cell, (h, 0), xs, reverse=reverse)
    return sw.concatenate([last.ravel(), ys.ravel()])


@pytest.mark.parametrize("reverse", [False, True])
@pytest.mark.parametrize("rows", [0, 1, 4])
def test_scan_and_its_gradient(rows, reverse):
    def plain(h, xs, w):
        ys = np.zeros_like(xs)
        for count, row in enumerate(range(rows)[:: -1 if reverse else 1]):
            h = np.tanh(h @ w + xs[row])
            ys[row] = h * (xs[row].mean() if count % 2 else w.sum())
        return np.concatenate([h.ravel(), ys.ravel()])

    arrays = sample((2, 3)), sample((rows, 2, 3)), sample((3, 3), low=-0.5, high=0.5)
    check(lambda _, *tensors: rnn(*tensors, reverse), *arrays, reference=plain)
    check_gradient(lambda *tensors: rnn(*tensors, reverse), *arrays)


def test_second_derivatives_and_gradients_inside_a_loop():
    def power(x):
        return sw.scan(lambda product, _: (product * x, None), 1.0, length=4)[0]

    x = sw.Graph().input("x", (), "float64")
    assert evaluate(sw.grad(sw.grad(power(x), x), x), {x: 3}) == 12 * 9
    descended, _ = sw.scan(lambda y, _: (y - 0.25 * sw.grad((y - x) ** 2, y), None), x * 0, length=3)
    assert evaluate([descended, sw.grad(descended, x)], {x: 8}) == [7, 7 / 8]


def test_a_variable_is_looked_up_inside_a_loop():
    g = sw.Graph()
    table, ids = g.variable("table", (4,), init=[1, 2, 3, 4], shards=2), g.input("ids", (None,), "int32")
    product, _ = sw.scan(lambda product, i: (product * table[i], None), 1.0, ids)
    value, gradient = evaluate([product, sw.grad(product, table).to_dense()], {ids: [1, 3, 3]})
    assert (value, gradient.tolist()) == (32, [0, 16, 0, 16])
    with pytest.raises(sw.StepFailed, match="out of range"):
        evaluate(product, {ids: [-1]})


def test_a_scan_refuses_shapes_that_change():
    g = sw.Graph()
    x, y = g.input("x", (None,)), g.input("y", (None,))
    for bad in (
        sw.scan(lambda c, _: (sw.concatenate([c, c]), None), x, length=2)[0],
        sw.scan(lambda _, i: (None, sw.arange(i)), None, sw.arange(sw.size(x)))[1],
        sw.scan(lambda _, pair: (None, pair[0] + pair[1]), None, (x, y))[1],
    ):
        with pytest.raises(sw.StepFailed, match="scan"):
            evaluate(bad, {x: [1, 2], y: [1]})


def _leak(x, v):
    seen = []
    sw.while_loop(lambda c: c.sum() < 1, lambda c: seen.append(c + 1) or c, x)
    evaluate(seen[0])


def _nest(x, depth):
    return sw.cond(x.sum() > depth, lambda: _nest(x, depth - 1), lambda: x) if depth else x


@pytest.mark.parametrize(
    ("mistake", "message"),
    [
        (lambda x, v: sw.cond(x > 0, lambda: x, lambda: x), "boolean scalar"),
        (lambda x, v: sw.cond(v > 0, lambda: x, lambda: (x, x)), "structures"),
        (lambda x, v: sw.cond(v > 0, lambda: x, lambda: x[:2]), "one branch gives"),
        (lambda x, v: sw.while_loop(lambda c: v > 0, lambda c: c.astype(int), x), "turns a carry"),
        (lambda x, v: sw.grad(sw.while_loop(lambda c: c < 1, lambda c: c * 2, v), v), "no gradient"),
        (lambda x, v: sw.scan(lambda c, row: (c, v.add(row)), 0, x), "cannot update"),
        (lambda x, v: sw.scan(lambda c, row: c, 0, x), r"\(carry, y\)"),
        (lambda x, v: sw.scan(lambda c, _: (c, c), 0), "needs a length"),
        (
            lambda x, v: sw.replicate(lambda y: sw.scan(lambda c, r: (c, sw.all_sum(r)), 0, y), 2)(x),
            "inside a loop",
        ),
        (lambda x, v: _nest(x, 17), "nest at most"),
        (_leak, "used outside"),
    ],
)
def test_mistakes_are_graph_errors(mistake, message):
    g = sw.Graph()
    with pytest.raises(sw.GraphError, match=message):
        mistake(g.input("x", (4,)), g.variable("v", ()))


def test_a_fed_intermediate_cannot_make_a_gradient_broadcast_wrongly():
    x = sw.Graph().input("x", (None,))
    h = sw.stop_gradient(x * 2)
    y = (h * x).sum()
    gradient = sw.grad(y, x)
    assert evaluate(gradient, {x: [1, 1], h: [3, 4]}).tolist() == [3, 4]
    for feeds in ({x: [1], h: [3, 4]}, {x: [1, 1], h: [3]}):
        assert evaluate(y, feeds) == (np.array(feeds[x]) * feeds[h]).sum()
        with pytest.raises(sw.StepFailed, match="must keep the lengths"):
            evaluate(gradient, feeds)


@pytest.mark.parametrize(
    "enclose",
    [
        lambda f, x: sw.cond(x[0] > 0, f, lambda x: x, x),
        lambda f, x: sw.scan(lambda carry, _: (f(carry), None), x, length=2)[0],
    ],
    ids=["cond", "scan"],
)
def test_a_tensor_inside_a_body_is_refused_a_gradient_or_a_feed_that_would_not_reach_it(enclose):
    g, seen = sw.Graph(), []

    def body(x):
        seen.append(x * g.input("scale", ()))
        return seen[-1] * 3

    x = g.input("x", (2,))
    y, feeds = enclose(body, x).sum(), {"x": [1, 1], "scale": 1}
    with pytest.raises(sw.GraphError, match="inside a branch or a loop"):
        sw.grad(y, seen[-1])
    with pytest.raises(sw.GraphError, match="inside a branch or a loop"):
        evaluate(y, feeds | {seen[-1]: [0, 0]})
    assert evaluate(sw.grad(y, g.inputs["scale"]), feeds) > 0
