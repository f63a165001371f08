"""A tensor that is made from constants alone behaves as one tensor, wherever a graph first meets it."""

import contextlib

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from oracle import evaluate

import stepwise as sw


def pair():
    return sw.Graph().variable("v", (2,), init=np.float32([10, 20])), sw.asarray(np.float32([1, 2]))


def test_a_gradient_and_a_feed_reach_the_uses_before_and_after_it_meets_another_constant():
    v, x = pair()
    y = (x * v).sum() + (sw.ones(2) * 3 * x).sum()
    assert evaluate(sw.grad(y, x)).tolist() == [13, 23]
    assert evaluate(y, {x: [0, 1]}) == 23


def test_a_gradient_inside_a_scan_reaches_every_use_of_a_carry_that_began_as_a_constant():
    v, _ = pair()
    target = sw.arange(2).astype("float32") * 2 + 1

    def descend(x, _):
        return x - 0.25 * sw.grad((x * v).sum() + sw.square(x - target).sum(), x), None

    np.testing.assert_allclose(evaluate(sw.scan(descend, sw.zeros(2), length=40)[0]), [-4, -7], rtol=1e-5)


@pytest.mark.parametrize("is_all_constant", [False, True])
def test_a_gradient_and_a_feed_reach_a_use_in_a_branch(is_all_constant):
    v, x = pair()
    factor = sw.asarray(np.float32([10, 20])) if is_all_constant else v
    y = (sw.cond(factor[0] > 0, lambda: x * factor, lambda: x) + v).sum()
    assert evaluate(sw.grad(y, x)).tolist() == [10, 20]
    assert evaluate(y, {x: [0, 1]}) == 50


def test_what_a_branch_makes_from_constants_does_not_run_unless_it_is_taken():
    v, zero = pair()[0], sw.asarray(0)
    assert evaluate(sw.cond(v[0] < 0, lambda: 1 // zero, lambda: zero + 7)) == 7


@pytest.mark.parametrize("make", [lambda g, x: x, lambda g, x: g.input("x", (2,))], ids=["constant", "input"])
def test_it_does_not_carry_an_update_out_of_the_block_that_first_used_it(make):
    v, x = pair()
    with v.graph.after(v.add(1)):
        logged = (make(v.graph, x) * v).sum()
    score, feeds = (make(v.graph, x) * v).sum(), dict.fromkeys(v.graph.inputs, (1, 2))
    with sw.serial() as session:
        assert [session.compile(score).run(feeds).value for _ in range(2)] == [50, 50]
        session.compile(logged).run(feeds)
        assert session.read(v).tolist() == [11, 21]


@pytest.mark.parametrize("inside", ["parquet", "batch", "restart"])
@pytest.mark.parametrize("block", ["after", "when"])
def test_a_dataset_takes_nothing_from_the_block_that_it_is_first_used_in(tmp_path, block, inside):
    def around(call):
        if call != inside:
            return contextlib.nullcontext()
        return g.after(count.add(1)) if block == "after" else sw.when(g.constant(False))

    pq.write_table(pa.table({"id": np.arange(8)}), tmp_path / "part.parquet")
    g, session = sw.Graph(), sw.serial()
    count = g.variable("count", (), "int64")
    with around("parquet"):
        data = sw.data.parquet(g, "data", tmp_path, {"id": "int64"}, 2)
    with around("batch"):
        data.batch()
    evaluation = session.compile(data.batch()["id"].sum())
    evaluation.run()
    with around("restart"):
        data.restart(session)
    assert evaluation.run().value == 1 and session.read(count) == 0
