"""Wherever a variable is indexed by row, only those rows are read. The reference is the same values, fed."""

import numpy as np
import pytest
from oracle import evaluate, sample

import stepwise as sw
from stepwise._session.built import build_step

ROWS = 11


def recur(h, rows):
    return sw.tanh(h * 0.5 + rows.sum())


def by_row(table, ids, reverse=False):
    h, ys = sw.scan(lambda h, row: (recur(h, table[row]), table[row] * h), 0.5, ids, reverse=reverse)
    return h + ys.sum()


def by_counter(table, ids):
    def advance(carry, _):
        h, at, step = carry
        return (recur(h, table[(ids[at][1:] + step) % ROWS]), at + 1, step + at), None

    return sw.scan(advance, (0.5, 0, 0), length=sw.size(ids, 0))[0][0]


def by_earlier_rows(table, ids):
    return sw.scan(lambda h, row: (recur(h, table[table[row].argmax(-1)]), None), 0.5, ids)[0]


def by_the_last_rounds_rows(table, ids):
    def advance(carry, row):
        return (recur(carry[0], table[carry[1]]), table[row].sum(0).argmax()), None

    return sw.scan(advance, (0.5, 0), ids)[0][0]


def in_branches(table, ids):
    def odd():
        return sw.cond(ids.sum() > 20, lambda: table[ids % 3].sum(), lambda: table[table[4].argmax()].prod())

    # The first branch's ids would fail the step unless it is taken.
    return sw.cond(ids.sum() % 2 == 0, lambda: table[ids // (1 - ids.sum() % 2)].sum() ** 2, odd)


def loop_in_a_branch(table, ids):
    return sw.cond(ids.sum() % 2 == 0, lambda: by_row(table, ids), lambda: 1.0)


def by_pairs(table, ids):
    return (
        (table[ids, ids % 3] ** 2).sum() + table[ids[..., None], [0, -1]].sum() + table[: ids.sum() % 5].sum()
    )


def by_its_own_result(table, ids):
    def advance(h, row):
        return recur(h, table[(row + (h > 0)) % ROWS]) + table[row[:1]].sum(), None

    return sw.scan(advance, 0.5, ids)[0]


def by_ragged_ids(table, ids):
    return sw.scan(lambda h, row: (recur(h, table[row[row > 4]]), None), 0.5, ids)[0]


def branch_in_a_loop(table, ids):
    def advance(h, row):
        return sw.cond(row.sum() % 2 == 0, lambda: recur(h, table[row]), lambda: h), None

    return sw.scan(advance, table[0, 0], ids)[0]


SPARSE = [by_row, lambda *args: by_row(*args, reverse=True), by_counter, by_earlier_rows, in_branches]
SPARSE += [by_the_last_rounds_rows, loop_in_a_branch, by_pairs]
DENSE = [by_its_own_result, by_ragged_ids, branch_in_a_loop]


@pytest.mark.parametrize("replicas", [None, 3])
@pytest.mark.parametrize("model", SPARSE + DENSE)
def test_values_and_gradients_are_those_of_a_plain_tensor(model, replicas):
    g, values = sw.Graph(), sample((ROWS, 3), low=-1, high=1)
    variable = g.variable("table", values.shape, "float64", values, shards=3)
    plain, ids = g.input("plain", values.shape, "float64"), g.input("ids", (None, None), "int32")

    def loss(table):
        if replicas is None:
            return model(table, ids)
        return sw.replicate(lambda ids: model(table, ids), replicas)(ids).sum()

    y, expected = loss(variable), loss(plain)
    gradient = sw.grad(y, variable)
    assert isinstance(gradient, sw.SparseRows) == (model in SPARSE)
    fetch = [y, gradient.to_dense() if model in SPARSE else gradient]
    assert (("read of 'table'", None) in build_step(fetch).native.operations()) == (model in DENSE)
    for seed, shape in enumerate([(0, 2), (3, 0), (1, 1), (1, 2), (2, 1), (4, 3), (5, 2), (7, 4)]):
        feeds = {plain: values, ids: sample(shape, "int32", 0, ROWS, seed)}
        actual = evaluate([*fetch, expected, sw.grad(expected, plain)], feeds)
        assert actual[0] == actual[2]
        np.testing.assert_allclose(actual[1], actual[3], atol=1e-12)


def test_a_branch_that_is_not_taken_touches_no_row():
    g = sw.Graph()
    table, row = g.variable("table", (4,)), g.input("row", (), "int64")
    gradient = sw.grad(sw.cond(row < 4, lambda: table[row], lambda: 0.0), table)
    assert [evaluate(gradient.ids, {row: at}).tolist() for at in (2, 99)] == [[2], []]


def test_a_bad_id_in_a_loop_names_the_variable_and_the_line_of_its_lookup():
    g = sw.Graph()
    table, ids = g.variable("table", (4,)), g.input("ids", (None,), "int64")

    def advance(total, row):
        return total + table[row + 1], None

    total, _ = sw.scan(advance, 0.0, ids)
    with pytest.raises(sw.StepFailed, match=rf"'table' at .*:{advance.__code__.co_firstlineno + 1}: index 4"):
        evaluate(total, {ids: [0, 3]})
