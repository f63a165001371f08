"""Optimizers whose state is shared, or is not what they would have left."""

import numpy as np
import pytest

import stepwise as sw

WITH_STATE = [sw.optim.SGD(0.1, 0.9), sw.optim.Adagrad(0.1), sw.optim.RowAdagrad(0.1), sw.optim.AdamW(0.1)]


def table():
    return sw.Graph().variable("w", (2, 2), init=1)


@pytest.mark.parametrize("optimizer", WITH_STATE, ids=repr)
@pytest.mark.parametrize("use", [lambda w: w, lambda w: w[[0]]], ids=["dense", "sparse"])
def test_two_updates_of_one_state_are_refused_in_one_step_but_may_take_turns(optimizer, use):
    w = table()
    updates = [optimizer.minimize((use(w) * slope).sum()) for slope in (3, 0.5)]
    with w.graph.after(updates[1]):
        total = w.sum()
    twice = optimizer.apply_gradients([(sw.grad(use(w).sum(), w), w)] * 2)
    with sw.serial() as session:
        for fetch, together in [(None, updates), (total, updates[0]), (None, twice)]:
            with pytest.raises(sw.GraphError, match=r"both assign 'w/.*Add the losses"):
                session.compile(fetch, together)
        for update in updates:
            session.compile(updates=[update, update]).run()


def test_optimizers_that_share_no_state_may_share_a_step():
    w = table()
    optimizers = [sw.optim.SGD(0.25), sw.optim.SGD(0.25), sw.optim.Adagrad(0.25, 0)]
    with sw.serial() as session:
        session.compile(updates=[optimizer.minimize(w.sum()) for optimizer in optimizers]).run()
        np.testing.assert_allclose(session.read(w), 0.25)


def test_updates_of_one_state_under_conditions_fail_only_a_step_in_which_both_hold():
    w, updates = table(), []
    for name, slope in {"a": 1, "b": 2}.items():
        with sw.when(w.graph.input(name, (), "bool")):
            updates.append(sw.optim.Adagrad(0.1, 1).minimize(w.sum() * slope))
    with sw.serial() as session:
        step = session.compile(updates=updates)
        for a, b in [(True, False), (False, True), (False, False)]:
            step.run({"a": a, "b": b})
        with pytest.raises(sw.StepFailed, match="both assign 'w/adagrad'"):
            step.run({"a": True, "b": True})
        assert (session.read("w/adagrad") == 6).all()


class Assigning(sw.optim.Optimizer):
    def update(self, variable, rows, gradient):
        return [rows.assign(variable, rows.read(variable) - gradient)]


@pytest.mark.parametrize("use", [lambda w: w, lambda w: w[[0, 1]]], ids=["dense", "sparse"])
def test_an_optimizer_may_not_assign_what_another_has_added_to_in_the_step(use):
    w = table()
    before, assigning, after = (
        optimizer.minimize(use(w).sum()) for optimizer in (sw.optim.SGD(2), Assigning(1), sw.optim.SGD(4))
    )
    with sw.when(go := w.graph.input("go", (), "bool")):
        sometimes = Assigning(1).minimize(use(w).sum())
    with sw.serial() as session:
        with pytest.raises(sw.GraphError, match="both change 'w'"):
            session.compile(updates=[before, assigning])
        session.compile(updates=[assigning, after]).run()
        step = session.compile(updates=[before, after, sometimes])
        step.run({go: False})
        with pytest.raises(sw.StepFailed, match="both change 'w'"):
            step.run({go: True})
        assert (session.read(w) == -10).all()


def one_step(optimizer, state=None, value=0):
    """The variable after a step in which half of its gradient is 0, or None if the step failed."""
    w = table()
    with sw.serial() as session:
        step = session.compile(updates=optimizer.minimize(w[1].sum() + w.sum() * 0))
        if state:
            written = w.graph.variables[f"w/{state}"]
            session.write(written, np.full(written.shape, value, written.dtype))
        try:
            step.run()
        except sw.StepFailed:
            assert (session.read(w) == 1).all()
            return None
        return session.read(w)


@pytest.mark.parametrize(
    ("optimizer", "state"),
    [
        (sw.optim.Adagrad(0.5), "adagrad"),
        (sw.optim.RowAdagrad(0.5), "row_adagrad"),
        (sw.optim.Adagrad(0.5, 1e-50), None),
        (sw.optim.Adagrad(0.5, 0, 1e-50), None),
        (sw.optim.Adam(0.5, epsilon=1e-50), None),
    ],
    ids=repr,
)
def test_a_gradient_of_zero_over_a_state_of_zero_changes_nothing(optimizer, state):
    np.testing.assert_allclose(one_step(optimizer, state), [[1, 1], [0.5, 0.5]], rtol=1e-5)


@pytest.mark.filterwarnings("ignore:overflow")
@pytest.mark.parametrize(
    "case",
    [
        (sw.optim.Adagrad(), "adagrad", -5),
        (sw.optim.RowAdagrad(), "row_adagrad", -5),
        (sw.optim.Adam(), "adam_v", -5),
        (sw.optim.Adam(), "adam_m", np.nan),
        (sw.optim.Adam(), "adam_steps", -1),
        (sw.optim.Adagrad(1e39),),
        (sw.optim.AdamW(weight_decay=np.nan),),
    ],
    ids=repr,
)
def test_a_change_that_is_not_finite_fails_the_step_although_the_gradient_is(case):
    assert one_step(*case) is None


@pytest.mark.parametrize("optimizer", [*WITH_STATE, sw.optim.SGD(0.1, weight_decay=0.5)], ids=repr)
@pytest.mark.parametrize("ids", [[2, 0, 2, 2], [[2, 0], [2, 2]], [[3, 1], [0, 2]], []], ids=str)
@pytest.mark.parametrize("max_norm", [None, 1.0])
def test_sparse_rows_that_are_made_by_hand_train_as_those_of_grad_do(optimizer, ids, max_norm):
    ids = np.array(ids, "int64")
    values = np.arange(ids.size * 2, dtype="float32").reshape(*ids.shape, 2)

    def trained(gradient_of):
        w = sw.Graph().variable("w", (4, 2), init=1)
        gradient = gradient_of(w, w.graph.input("ids", (None,) * ids.ndim, "int64"))
        (gradient,) = sw.optim.clip_by_global_norm([gradient], max_norm) if max_norm else [gradient]
        with sw.serial() as session:
            step = session.compile(updates=optimizer.apply_gradients([(gradient, w)]))
            for _ in range(2):
                step.run({"ids": ids})
            return {info.name: session.read(info.name).tolist() for info in session.variables()}

    by_hand = trained(lambda w, ids: sw.SparseRows(ids, sw.asarray(values), w.shape))
    assert by_hand == trained(lambda w, ids: sw.grad((w[ids] * values).sum(), w))


def test_the_rows_that_grad_gives_are_not_merged_again():
    w = table()
    found = sw.grad(w[w.graph.input("ids", (None,), "int64")].sum(), w)
    halved = sw.SparseRows(found.ids, found.values / 2, found.shape)
    assert halved._merged() is halved


def test_sparse_rows_of_another_width_are_refused():
    with pytest.raises(sw.GraphError, match=r"shape \(2,\) is not one of"):
        sw.optim.SGD().apply_gradients([(sw.SparseRows(sw.arange(2), sw.ones(2), (2,)), table())])


def test_the_ids_that_grad_gives_may_not_be_fed_with_a_row_twice():
    w = table()
    found = sw.grad(w[w.graph.input("ids", (None,), "int64")].sum(), w)
    step = sw.serial().compile(updates=sw.optim.Adagrad(0.1).apply_gradients([(found, w)]))
    values = np.ones((2, *w.shape[1:]), w.dtype)
    step.run({"ids": [0, 1], found.ids: [1, 0], found.values: values})
    with pytest.raises(sw.StepFailed, match="must be distinct"):
        step.run({"ids": [0, 1], found.ids: [1, 1], found.values: values})


@pytest.mark.parametrize(
    "optimizer", [sw.optim.SGD(1e38), sw.optim.SGD(1e38, 0.1), sw.optim.Adagrad(2e38)], ids=repr
)
def test_a_weight_that_finite_steps_take_to_infinity_never_becomes_nan(optimizer):
    w = sw.Graph().variable("w", (), init=3e38)
    slope = w.graph.input("slope", ())
    with sw.serial() as session:
        by_hand = session.compile(updates=optimizer.apply_gradients([(slope, w)]))
        for value in (-1, 1):
            by_hand.run({slope: value})
            assert session.read(w) == np.inf
        with pytest.raises(sw.StepFailed, match="'w' is not finite"):
            session.compile(updates=optimizer.minimize(w * slope)).run({slope: 1})
