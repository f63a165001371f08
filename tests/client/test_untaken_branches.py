"""A branch that is not taken neither fails, nor updates, nor gives rows to an optimizer."""

import numpy as np
import pytest

import stepwise as sw


def after(update, x):
    with x.graph.after(update):
        return x + 1


def grouped_under(condition, update):
    with sw.when(condition):
        return sw.group(update)


@pytest.mark.parametrize(
    "choose",
    [
        lambda go, v, early: sw.cond(go, lambda: early, lambda: None),
        lambda go, v, early: sw.cond(go, lambda: v.add(2), lambda: [early]),
        lambda go, v, early: sw.cond(go, lambda: (v, early), lambda: (v, v.add(2))),
        lambda go, v, early: sw.cond(go, lambda: sw.group(v.add(2), early), lambda: None),
        lambda go, v, early: sw.cond(go, lambda: after(early, v), lambda: v),
        lambda go, v, early: grouped_under(go, early),
    ],
)
def test_an_update_that_was_made_before_its_condition_is_refused(choose):
    g = sw.Graph()
    v = g.variable("v", ())
    with pytest.raises(sw.GraphError, match="Make it inside"):
        choose(g.input("go", (), "bool"), v, v.add(1))


def test_updates_that_were_made_under_their_conditions_can_be_nested_and_grouped_later(session):
    g = sw.Graph()
    a, b, v = g.input("a", (), "bool"), g.input("b", (), "bool"), g.variable("v", ())
    inner = lambda: sw.cond(b, lambda: v.add(1), lambda: v.add(10))  # noqa: E731
    with sw.when(b):
        early = v.add(100)
    step = session.compile(updates=[sw.cond(a, inner, lambda: None), grouped_under(b, early)])
    for feeds in ({a: True, b: True}, {a: True, b: False}, {a: False, b: False}):
        step.run(feeds)
    assert session.read(v) == 111


def ragged(table, ids):
    lengths = sw.ones_like(ids)
    return sw.replicate(lambda bags: sw.nn.embedding_bag(table, *bags), 2)(sw.Ragged(ids, lengths))


def with_a_sum(table, ids):
    return sw.replicate(lambda ids: table[ids] * 0 + sw.all_sum(table[ids].sum()) / 2, 2)(ids)


def waiting(first, second):
    def tower(table, ids):
        with table.graph.after(first(table, ids)):
            return second(table, ids)

    return tower


def gathering(table, ids):
    return sw.replicate(table.gather, 2)(ids)


def indexed(table, ids):
    return sw.replicate(lambda ids: table[ids + sw.replica_index() * 0], 2)(ids)


TOWERS = {
    "plain": gathering,
    "after_a_lookup": waiting(sw.Variable.gather, gathering),
    "after_replicas": waiting(gathering, gathering),
    "index_after_a_lookup": waiting(sw.Variable.gather, indexed),
    "made_ids": lambda table, ids: sw.replicate(table.gather, 2)(sw.check(ids >= 0, "padding", ids)),
    "made_rows": lambda table, ids: sw.replicate(sw.identity, 2)(table[ids]),
    "chained": lambda table, ids: sw.replicate(sw.abs, 3)(sw.replicate(table.gather, 2)(ids)),
    "nested": lambda table, ids: sw.cond(
        ids[0] < 9, lambda: sw.replicate(table.gather, 2)(ids).sum(), lambda: 0.0
    ),
    "ragged": ragged,
    "with_a_sum": with_a_sum,
}


@pytest.mark.parametrize("length", [2, None])
@pytest.mark.parametrize("tower", TOWERS)
def test_replicas_run_only_in_the_branch_that_is_taken(session, tower, length):
    g = sw.Graph()
    table = g.variable(f"{tower}{length}", (4,), init=1, shards=2)
    go, ids = g.input("go", (), "bool"), g.input("ids", (length,), "int64")
    loss = sw.cond(go, lambda: TOWERS[tower](table, ids).sum(), lambda: 7.0)
    step = session.compile(loss, sw.optim.SGD(0.25, weight_decay=1).minimize(loss))
    assert [step.run({go: False, ids: batch}).value for batch in ([-1, -1], [0, 1])] == [7, 7]
    assert session.read(table).tolist() == [1, 1, 1, 1]
    assert step.run({go: True, ids: [1, 3]}).value == 2
    assert session.read(table).tolist() == [1, 0.5, 1, 0.5]


def test_a_sparse_gradient_is_taken_only_in_the_branch_that_is_taken(session):
    g = sw.Graph()
    table, ids = g.variable("table", (4, 3), init=2, shards=2), g.input("ids", (None,), "int64")
    slope = lambda: sw.grad(sw.square(table[ids]).sum(), table).values.sum()  # noqa: E731
    step = session.compile(sw.cond(ids[0] >= 0, slope, lambda: 0.0))
    assert [step.run({ids: batch}).value for batch in ([-1], [1, 1])] == [0, 24]


def test_an_optimizer_in_a_branch_may_train_replicas(session):
    g = sw.Graph()
    w, x, go = g.variable("w", (), init=1), g.input("x", (None,)), g.input("go", (), "bool")
    train = lambda: sw.optim.SGD(1).minimize((sw.replicate(lambda x: x * w, 2)(x + 1) - x).max())  # noqa: E731
    step = session.compile(updates=sw.cond(go, train, lambda: None))
    for flag in (False, True):
        step.run({go: flag, x: np.full(3, 2)})
    assert session.read(w) == pytest.approx(-2)


def looped_tower(g, name, condition):
    """A table, and a loop that adds a replicated lookup to its carry wherever `condition(carry)` holds."""
    table, ids = g.variable(name, (4,), init=1, shards=2), g.input("ids", (None,), "int64")

    def add(total, _):
        tower = lambda: total + sw.replicate(table.gather, 2)(ids).sum()  # noqa: E731
        return sw.cond(condition(total), tower, lambda: total), None

    return table, sw.scan(add, g.constant(0, "float32"), length=2)[0]


def test_replicas_in_a_loop_run_only_if_a_condition_from_outside_it_holds(session):
    g = sw.Graph()
    go = g.input("go", (), "bool")
    table, loss = looped_tower(g, "looped", lambda _: go)
    step = session.compile(loss, sw.optim.SGD(0.25, weight_decay=1).minimize(loss))
    assert [step.run({go: False, "ids": batch}).value for batch in ([0, 1], [-1, -1])] == [0, 0]
    assert session.read(table).tolist() == [1, 1, 1, 1]
    assert step.run({go: True, "ids": [1, 3]}).value == 4
    assert session.read(table).tolist() == [1, 0.25, 1, 0.25]


def test_replicas_in_a_loop_run_only_if_a_condition_on_its_carry_holds(session):
    table, loss = looped_tower(sw.Graph(), "carried", lambda total: total > 0)
    step = session.compile(loss, sw.optim.SGD(0.25, weight_decay=1).minimize(loss))
    assert [step.run({"ids": batch}).value for batch in ([0], [-1])] == [0, 0]
    assert (session.read(table) == 1).all()


def in_a_scan(step, total):
    return sw.scan(lambda total, _: (step(total), None), total, length=2)[0]


LOOPS = {
    "scan": in_a_scan,
    "in_a_scan": lambda step, total: in_a_scan(lambda total: in_a_scan(step, total), total),
    "in_a_branch": lambda step, total: sw.cond(total < 99, lambda: in_a_scan(step, total), lambda: total),
    "around_a_branch": lambda step, total: in_a_scan(
        lambda total: sw.cond(total < 99, lambda: step(total), lambda: total), total
    ),
}


@pytest.mark.parametrize("length", [2, None])
@pytest.mark.parametrize("loop", LOOPS)
@pytest.mark.parametrize("tower", TOWERS)
def test_replicas_run_once_a_loop_has_come_to_their_branch(session, tower, loop, length):
    """The branch is taken when the total is 1, and the other adds 1."""
    g = sw.Graph()
    table = g.variable(f"{tower}{loop}{length}", (4,), init=1, shards=2)
    first, ids = g.input("first", ()), g.input("ids", (length,), "int64")

    def add(total):
        return sw.cond(total == 1, lambda: total + TOWERS[tower](table, ids).sum(), lambda: total + 1)

    loss, rounds = LOOPS[loop](add, first), 4 if loop == "in_a_scan" else 2
    step = session.compile(loss, sw.optim.SGD(0.25, weight_decay=1).minimize(loss))
    assert [step.run({first: 5, ids: batch}).value for batch in ([-1, -1], [0, 1])] == [5 + rounds] * 2
    assert session.read(table).tolist() == [1, 1, 1, 1]
    with pytest.raises(sw.StepFailed):
        step.run({first: 0, ids: [-1, -1]})
    assert step.run({first: 0, ids: [1, 3]}).value == rounds + 1
    assert session.read(table).tolist() == [1, 0.5, 1, 0.5]


def test_one_branchs_replicas_may_decide_whether_anothers_run(session):
    g = sw.Graph()
    table = g.variable("steps", (4,), "int64", init=np.array([1, 2, 3, 9]))
    ids = g.input("ids", (3, 2), "int64")

    def jump(total, branch=2):
        if branch < 0:
            return total + 100
        tower = lambda: sw.replicate(table.gather, 2)(ids[branch]).max()  # noqa: E731
        return sw.cond(total == branch, tower, lambda: jump(total, branch - 1))

    step = session.compile(sw.while_loop(lambda total: total < 9, jump, 0))
    paths = [[0, 1, 3], [1, -1, 3], [3, -1, -1], [0, 2, -1]]
    assert [step.run({ids: np.repeat(path, 2).reshape(3, 2)}).value for path in paths] == [9, 9, 9, 103]


def test_ids_in_a_scan_may_depend_on_a_branchs_replicas(session):
    g = sw.Graph()
    table, jumps = g.variable("rows", (4,), init=np.arange(4.0)), g.input("jumps", (2,), "int64")

    def walk(at, _):
        jump = lambda: sw.replicate(lambda x: sw.check(x > 0, "backwards", x), 2)(jumps).sum()  # noqa: E731
        return sw.cond(at == 1, jump, lambda: at + 1), table[at]

    first = g.input("first", (), "int64")
    rows = sw.scan(walk, first, length=2)[1]
    step = session.compile([rows, sw.grad(rows.sum(), table).ids])
    assert np.array(list(step.run({first: 1, jumps: [1, 2]}))).tolist() == [[1, 3], [1, 3]]
    assert np.array(list(step.run({first: 2, jumps: [0, 0]}))).tolist() == [[2, 3], [2, 3]]


def test_replicas_that_each_have_a_carry_all_cross(session):
    x = sw.Graph().input("x", (2,))

    def tower(x):
        return in_a_scan(lambda total: sw.cond(total > 1, lambda: sw.all_sum(x.sum()), lambda: total), x[0])

    assert session.compile(sw.replicate(tower, 2)(x)).run({x: [1, 2]}).value.tolist() == [1, 3]


def beside_an_update(v, x):
    return sw.group(v.add(1), sw.check(x > 0, "not positive"))


def before_replicas(v, x):
    with v.graph.after(sw.check(x > 0, "not positive")):
        return v.add(sw.replicate(sw.abs, 2)(x).sum())


@pytest.mark.parametrize("branch", [beside_an_update, before_replicas])
def test_a_check_among_a_branchs_updates_is_made_only_if_it_is_taken(session, branch):
    g = sw.Graph()
    v, x = g.variable(branch.__name__, ()), g.input("x", (None,))
    a, b = g.input("a", (), "bool"), g.input("b", (), "bool")
    inner = lambda: sw.cond(b, lambda: None, lambda: branch(v, x))  # noqa: E731
    step = session.compile(updates=sw.cond(a, inner, lambda: None))
    for feeds in ({a: False, b: False}, {a: False, b: True}, {a: True, b: True}):
        step.run({**feeds, x: [-1]})
    with pytest.raises(sw.StepFailed, match="not positive"):
        step.run({a: True, b: False, x: [-1]})
    step.run({a: True, b: False, x: [1]})
    assert session.read(v) == 1
