"""Values and declarations that could be taken for others are converted faithfully, or refused."""

import numpy as np
import pyarrow as pa
import pytest

import stepwise as sw


@pytest.fixture
def session():
    with sw.serial() as session:
        yield session


@pytest.mark.parametrize("first", [False, True])
def test_declarations_that_disagree_on_trainable_must_be_settled_before_an_optimizer_chooses(first):
    g = sw.Graph()
    table, head = g.variable("table", (2,), trainable=first), g.variable("head", (2,))
    assert g.variable("table", (2,), trainable=not first) is table
    sw.optim.SGD(1).minimize(head.sum())
    sw.optim.SGD(1).minimize(loss := (table + head).sum(), [head])
    with pytest.raises(sw.GraphError, match=f"trainable={first}, and at"):
        sw.optim.SGD(1).minimize(loss)
    table.trainable = not first
    with sw.serial() as session:
        session.compile(updates=sw.optim.SGD(1).minimize(loss)).run()
        assert session.read(table).any() != first


@pytest.mark.parametrize(
    ("value", "reason"),
    [(np.array([1e300, 0]), "do not fit"), (np.ma.array([1, 2], "f", mask=[0, 1]), "masked")],
)
def test_no_way_in_takes_an_array_that_it_would_change(session, value, reason):
    g = sw.Graph()
    v, x = g.variable("v", (2,)), g.input("x", (2,))
    ways = [
        lambda: session.write(v, value),
        lambda: v.assign(value),
        lambda: g.variable("w", (2,), init=value),
        lambda: session.compile(x + 0).run({x: value}),
    ]
    for way in ways:
        with pytest.raises(sw.Error, match=reason):
            way()
    session.write(v, np.ma.array([np.inf, 1e-300]))
    assert session.compile([v, sw.minimum(v, 1e300)]).run().value[1].tolist() == [np.inf, 0]


@pytest.mark.parametrize("kind", ["assign", "add", "scatter_assign", "scatter_add"])
def test_an_integer_that_does_not_fit_its_variable_fails_the_step(session, kind):
    g = sw.Graph()
    v, x = g.variable("v", (1,), "int32"), g.input("x", (), "int64")
    with sw.when(g.input("applies", (), "bool")):
        step = session.compile(updates=getattr(v, kind)(*[[0]] * ("scatter" in kind), x))
    step.run({x: -(2**31), "applies": True})
    step.run({x: 2**32 + 3, "applies": False})
    with pytest.raises(sw.StepFailed, match="'v' does not fit in int32"):
        step.run({x: 2**32 + 3, "applies": True})
    assert session.read(v) == [-(2**31)]


@pytest.mark.parametrize("parts", [1, 2])
def test_a_bag_of_integers_keeps_its_weights_whole(session, parts):
    table = sw.Graph().variable("t", (2, 1), "int32", [[1], [3]], shards=2)
    bags = sw.nn.embedding_bag(table, [[0, 1]], weights=np.array([[0.5, 0.25]]), parts=parts)
    assert session.compile(bags).run().value == [[1.25]]


def test_arrows_booleans_can_be_fed_unless_one_is_null(session):
    step = session.compile(~sw.Graph().input("x", (None,), "bool"))
    assert step.run({"x": pa.array([True, False])}).value.tolist() == [False, True]
    with pytest.raises(sw.StepFailed, match="input 'x'"):
        step.run({"x": pa.array([True, None])})


def test_a_scan_over_no_rows_keeps_the_lengths_of_its_rows(session):
    x = sw.Graph().input("x", (None, None))
    doubled = sw.replicate(lambda x: sw.scan(lambda _, row: (None, 2 * row), None, x)[1], 3)(x)
    step = session.compile([doubled, sw.grad(doubled.sum(), x)])
    for rows in 0, 2:
        np.testing.assert_array_equal(step.run({x: np.ones((rows, 5))}).value, np.full((2, rows, 5), 2))


def test_a_layer_that_has_been_frozen_can_be_made_again_to_share_it(session):
    g = sw.Graph()
    sw.nn.Embedding(g, "words", 2, 1, init=1).weight.trainable = False
    loss = (sw.nn.Embedding(g, "words", 2, 1, init=1)([0]) + g.variable("w", ())).sum()
    session.compile(updates=sw.optim.SGD(1).minimize(loss)).run()
    assert session.read("words/weight").all()


@pytest.mark.parametrize("loss", [sw.nn.squared_error, sw.nn.huber, sw.nn.softmax_cross_entropy])
@pytest.mark.parametrize("shapes", [[(3, 2), (1, 2)], [(1, 2), (3, 2)], [(3, 2), (3, 1)]])
def test_a_loss_does_not_broadcast_a_length_that_varies(session, loss, shapes):
    g = sw.Graph()
    step = session.compile(loss(*(g.input(name, (None, None)) for name in "xy")))
    step.run(dict.fromkeys("xy", np.ones(shapes[0])))
    with pytest.raises(sw.StepFailed, match="differ in the length"):
        step.run(dict(zip("xy", map(np.ones, shapes), strict=True)))
