"""What a step means: variables, replicas, pruning, control edges and random numbers."""

import numpy as np
import pytest
from oracle import assert_same, evaluate, sample

import stepwise as sw


def after(variable, updates, feeds=None):
    """The variable's value after one step."""
    with sw.serial() as session:
        session.compile(updates=updates).run(feeds or {})
        return session.read(variable).tolist()


def test_reads_see_the_past_and_updates_apply_once_in_the_order_made():
    v = sw.Graph().variable("v", 3, "int64", init=[1, 2, 3], shards=2)
    updates = [v.assign(10), v.add(v), v.scatter_add([0, 0], 100), v.scatter_assign([2, 2], [7, 8])]
    assert after(v, [updates[::-1], updates]) == [211, 12, 8]
    assert evaluate(v, updates=updates).tolist() == [1, 2, 3]


def test_updates_broadcast():
    g = sw.Graph()
    v, ids = g.variable("v", (3, 2)), g.input("ids", (None,), "int32")
    updates = [
        v.assign([1, 2]),
        v.subtract([[1], [0], [0]]),
        v.scatter_add(ids, [10, 20]),
        v.scatter_assign(1, 5),
    ]
    assert after(v, updates, {"ids": [2, 2]}) == [[0, 1], [5, 5], [21, 42]]


def test_updates_inside_replicas():
    g = sw.Graph()
    count, added, assigned = (g.variable(name, 3, "int64") for name in "abc")

    def tower(ids):
        return count.add(1), added.scatter_add(ids, 1), assigned.scatter_assign(ids, sw.replica_index() + 1)

    updates = sw.replicate(tower, 3)([0, 2, 2, 2, 1])
    assert [after(v, updates) for v in (count, added, assigned)] == [[3, 3, 3], [1, 1, 3], [1, 3, 2]]


def test_a_failed_step_changes_nothing():
    g = sw.Graph()
    a, b, ids = g.variable("a", ()), g.variable("b", (4,)), g.input("ids", (None,), "int64")
    with sw.serial() as session:
        step = session.compile(updates=[a.add(1), b.scatter_add(ids, 1)])
        with pytest.raises(sw.StepFailed):
            step.run({"ids": [0, 4]})
        step.run({"ids": [3]})
        assert (session.read(a), session.read(b).tolist()) == (1, [0, 0, 0, 1])


@pytest.mark.parametrize("rows", [0, 2, 12, 14])
def test_replicas_split_as_numpy_does(rows):
    def tower(batch, scale=None):
        x = batch["x"]
        return {"pair": (x * sw.replica_index(), sw.size(x, 0)), "whole": whole.sum()}

    x = sample((rows, 2))
    parts = np.array_split(x, 4)
    for length in (rows, None):
        whole = sw.Graph().input("x", (length, 2), "float64")
        result = sw.replicate(tower, 4)({"x": whole}, scale=None)
        scaled, lengths, sums = evaluate([*result["pair"], result["whole"]], {"x": x})
        assert_same(scaled, np.concatenate([part * index for index, part in enumerate(parts)]))
        assert_same(lengths, [len(part) for part in parts])
        assert_same(sums, [x.sum()] * 4)


def tree_sum(terms):
    """The order that the graph promises, level by level. None is an absent term."""
    while len(terms) > 1:
        pairs = zip(terms[::2], [*terms[1::2], None], strict=False)
        terms = [b if a is None else a if b is None else a + b for a, b in pairs]
    return terms[0]


@pytest.mark.parametrize("replicas", [1, 2, 3, 7, 8, 21])
def test_sums_across_replicas_have_a_fixed_order(replicas):
    x = (sample((replicas, 6, 5)) ** 9).astype("float32")
    ids = sample((replicas, 6), "int64", 0, 9)
    g = sw.Graph()
    table = g.variable("t", (9, 5))
    total = sw.replicate(lambda x: sw.all_sum(x), replicas)(x)[0]
    rows = sw.grad(sw.replicate(lambda x, ids: table[ids] * x, replicas)(x, ids).sum(), table)
    total, distinct, sums = evaluate([total, rows.ids, rows.values])
    assert total.tobytes() == tree_sum(list(x)).tobytes()
    assert distinct.tolist() == sorted(set(ids.ravel()))
    for row, actual in zip(distinct, sums, strict=True):
        own = [list(values[mine == row]) for values, mine in zip(x, ids, strict=True)]
        assert actual.tobytes() == tree_sum([sum(o[1:], o[0]) if o else None for o in own]).tobytes()


def test_a_fed_tensor_cuts_off_what_made_it():
    g = sw.Graph()
    x = g.input("x", (None,))
    hidden = sw.check(x.sum() < 0, "never made", x * 2)
    with sw.serial() as session:
        step = session.compile(
            fetch={"mean": hidden.mean(), "slope": sw.grad(sw.square(hidden).mean(), hidden)}
        )
        result = step.run({hidden: [1, 2, 3, 6]})
        assert (result["mean"], result["slope"].tolist()) == (3, [0.5, 1, 1.5, 3])
        assert step.run({"x": [-1]})["mean"] == -2


def test_one_of_two_outputs_can_be_fed():
    values, inverse = sw.unique(sw.Graph().constant([5, 3, 5]), return_inverse=True)
    assert evaluate(values[inverse], {values: [10, 20]}).tolist() == [20, 10, 20]


def test_control_edges_bring_in_checks_and_updates():
    g = sw.Graph()
    v, x = g.variable("v", ()), g.input("x", ())
    first, unrelated = v.add(1), v.add(1000)
    with g.after(first, sw.check(x > 0, "x must be positive")):
        seen = sw.identity(v)
        second = v.add(seen + 10)
    assert after(v, second, {"x": 1}) == 11
    assert after(v, [second, first, unrelated], {"x": 1}) == 1011
    with pytest.raises(sw.StepFailed, match="x must be positive"):
        evaluate(seen, {"x": -1})


def test_placement_changes_no_result():
    g = sw.Graph()
    anchor = g.variable("anchor", (4,), shards=2)
    with g.place(near=anchor):
        v = g.variable("v", (4,), init=2, shards=2)
    with g.place(task=["a", "b"], kind="compute"):
        ones = sw.ones(4)
        with g.place(near=ones):
            y = (v * v * ones).sum()
    assert ones.graph is g
    assert evaluate(sw.grad(y, v)).tolist() == [4] * 4
    with pytest.raises(sw.GraphError, match="near an earlier variable only"), g.place(near=y):
        g.variable("w", ())


def test_a_tensor_of_constants_serves_any_graph():
    ramp = sw.arange(3) * 2
    shifted = sw.ones(3, "int64") + ramp
    for number in (10, 20):
        assert evaluate(sw.Graph().constant(number) + shifted - ramp).tolist() == [number + 1] * 3


def test_first_values_depend_on_position_and_not_on_shards():
    def first(name, init, shards=1):
        return evaluate(sw.Graph().variable(name, (3000, 40), init=init, shards=shards))

    uniform, normal = first("v", sw.init.uniform(-1, 3, seed=1)), first("v", sw.init.normal(5, 2))
    assert_same(first("w", sw.init.uniform(-1, 3, seed=1), shards=7), uniform)
    assert uniform.min() >= -1 and uniform.max() <= 3 and len(np.unique(uniform, axis=0)) == 3000
    np.testing.assert_allclose([uniform.mean(), normal.mean(), normal.std()], [1, 5, 2], atol=0.03)
    assert not np.array_equal(first("w", sw.init.normal(5, 2)), normal)


def test_random_numbers_vary_by_seed_counter_and_replica_alone():
    g = sw.Graph()
    counter = g.variable("counter", (), "int64")
    fetch = {
        "fixed": sw.random.normal(50, seed=1),
        "other": sw.random.normal(50, seed=2),
        "towers": sw.replicate(lambda: sw.random.uniform((1, 50), seed=1, counter=counter), 4)(),
    }
    with sw.serial() as session:
        step = session.compile(fetch=fetch, updates=[counter.add(1)])
        one, two = step.run({}), step.run({})
    assert_same(one["fixed"], two["fixed"])
    assert_same(evaluate(fetch["towers"]), one["towers"])
    assert not np.any(one["fixed"] == one["other"])
    assert len(np.unique([one["towers"], two["towers"]])) == 400


def test_random_distributions():
    n = 60_000
    draws = [
        sw.random.uniform(n, 2, 4, seed=1),
        sw.random.normal(n, 1, 3, seed=2),
        sw.random.bernoulli(n, 0.2, seed=3),
    ]
    uniform, normal, coins, rng, order = evaluate(
        [*draws, sw.random.integers(n, 1, 7, seed=4), sw.random.permutation(99, seed=5)]
    )
    np.testing.assert_allclose(
        [uniform.mean(), normal.mean(), normal.std(), coins.mean()], [3, 1, 3, 0.2], rtol=0.04
    )
    np.testing.assert_allclose(np.bincount(rng), [0] + [n / 6] * 6, rtol=0.04)
    assert sorted(order) == list(range(99)) != order.tolist()
