"""The 16-bit types in the serial interpreter: casts, arithmetic, gradients and rounded updates."""

import numpy as np
import pytest
from safetensors.numpy import save_file

import stepwise as sw

pytestmark = pytest.mark.parametrize("half", ["bfloat16", "float16"])
VALUES = np.random.default_rng(0).uniform(0.1, 0.9, (4, 4)).astype("float32")


def run(fetch):
    return sw.serial().compile(fetch).run().value


def test_casts_round_to_the_nearest_and_ties_to_even(half):
    every = np.arange(1 << 16, dtype="uint16").view(half)
    with np.errstate(all="ignore"):
        wide = every.astype("float32")
        ties = wide[:-1] / 2 + wide[1:] / 2
        near = np.concatenate([wide, ties, np.nextafter(ties, np.float32(9e9)), np.float32([65520, 3.4e38])])
        expected = near.astype(half)
    g = sw.Graph()
    widened, rounded = run([g.constant(every, half).astype("float32"), g.constant(near).astype(half)])
    np.testing.assert_array_equal(widened, wide)
    is_number = ~np.isnan(near)
    assert rounded.dtype == half and rounded[is_number].tobytes() == expected[is_number].tobytes()
    assert len(set(rounded[~is_number].view("uint16"))) == 1 and np.isnan(rounded[~is_number]).all()


def test_every_function_gives_what_it_does_for_the_same_values_in_float32(half):
    functions = [getattr(home, name) for home in (sw, sw.nn) for name in home.__all__]
    compared = 0
    for function in functions:
        if isinstance(function, type) or not any(
            map(
                getattr(function, "__module__", "").startswith,
                ("stepwise._ops", "stepwise.nn", "stepwise.layers"),
            )
        ):
            continue
        for make in (
            lambda x: [x],
            lambda x: [x, 0.1],
            lambda x: [x, x],
            lambda x: [x, x, x],
            lambda x: [x, [1, 0, 1, 1]],
        ):
            narrow, wide = (
                sw.Graph().variable("x", (4, 4), it, VALUES.astype(half)) for it in (half, "float32")
            )
            try:
                expected = run(function(*make(wide)))
            except (AttributeError, TypeError, ValueError, sw.Error):
                continue
            np.testing.assert_equal(run(function(*make(narrow))), expected, function.__name__)
            compared += 1
    assert compared > 150


@pytest.mark.parametrize(
    "use",
    [
        lambda t: t @ t,
        lambda t: sw.cond(t[0, 0] > 0, lambda: t, lambda: -t),
        lambda t: sw.scan(lambda total, row: (total @ t + row, t), t, t)[0],
        lambda t: sw.replicate(lambda x: x.astype("float16"), 2)(t),
        lambda t: t[[1, 3, 1]] * 1e-9,
        lambda t: t[[1]] + t,
        lambda t: sw.replicate(lambda x: x * t[[2]], 2)(t),
        lambda t: sw.cond(t[0, 0] > 0, lambda: t[t[0].argmax()] * 3, lambda: t[t[0].argmin()]),
        lambda t: sw.scan(lambda total, at: (total * t[at], total), t[0], sw.argsort(t[0]))[0],
    ],
)
def test_gradients_are_float32_and_stay_sparse(half, use):
    def gradient(dtype):
        table = sw.Graph().variable("t", (4, 4), dtype, VALUES.astype(half))
        found = sw.grad(sw.square(use(table)).sum(), table)
        return type(found), run(found.to_dense() if isinstance(found, sw.SparseRows) else found)

    (kind, values), (expected_kind, expected) = gradient(half), gradient("float32")
    assert kind is expected_kind
    np.testing.assert_allclose(values, expected, rtol=1e-6, strict=True)


@pytest.mark.parametrize(("first", "change"), [(1.0, 1e-4), (-3.0, 1e-4), (0.0, 1e-8)])
@pytest.mark.parametrize(
    "update",
    [
        lambda v, change: v.add(change),
        lambda v, change: v.assign(v + change),
        lambda v, change: v.scatter_add(np.tile(np.arange(2000), 2), change / 2),
        lambda v, change: sw.replicate(lambda: v.scatter_add(np.arange(2000), change / 4), 4)(),
    ],
)
def test_changes_below_the_last_digit_add_up(half, update, first, change):
    v, session = sw.Graph().variable("v", 2000, half, first), sw.serial()
    step = session.compile(updates=update(v, change))
    for _ in range(200):
        step.run()
    moved = (session.read(v).astype("float64") - first) / (200 * change)
    assert moved.mean() == pytest.approx(1, abs=0.08) and 0 < moved.std() < 1.2


def test_values_that_fit_are_not_changed_by_rounding(half):
    every = np.arange(1 << 16, dtype="uint16").view(half)
    with np.errstate(invalid="ignore"):
        every = every[~np.isnan(every)]
    v, session = sw.Graph().variable("v", len(every), half, every), sw.serial()
    with sw.when(v.graph.constant(False)):
        skipped = v.add(1.0)
    for update in v.assign(v * 1), skipped:
        session.compile(updates=update).run()
    assert session.read(v).tobytes() == every.tobytes()


def test_an_addition_may_not_follow_another_update_in_one_step(half):
    v, session = sw.Graph().variable("v", 4, half), sw.serial()
    first, second, third = v.add(1), v.scatter_assign([0], 5), v.scatter_add([0], 2)
    with pytest.raises(sw.GraphError, match="adds to 'v' after another update"):
        session.compile(updates=[second, third])
    session.compile(updates=[first, second]).run()
    session.compile(updates=third).run()
    assert session.read(v).tolist() == [7, 1, 1, 1]


@pytest.mark.parametrize("name", ["SGD", "Adagrad", "RowAdagrad", "Adam", "AdamW"])
def test_optimizers_keep_float32_state_and_follow_float32_training(half, name):
    def trained(dtype):
        table, session = sw.Graph().variable("t", (4, 4), dtype, VALUES), sw.serial()
        optimizer = getattr(sw.optim, name)(0.05, weight_decay=0.5)
        step = session.compile(updates=optimizer.minimize(sw.square(table[[0, 2, 2]] - 1).sum()))
        for _ in range(20):
            step.run()
        assert [it.name for it in session.variables() if it.dtype == half] == ["t"] * (dtype == half)
        return session.read(table).astype("float32")

    np.testing.assert_allclose(trained(half), trained("float32"), atol=0.03)


@pytest.mark.parametrize("init", [sw.init.normal(), sw.init.uniform(-1, 1), 0.1])
def test_first_values_are_those_of_float32_rounded(half, init):
    narrow, wide = (run(sw.Graph().variable("t", (999, 7), it, init, shards=3)) for it in (half, "float32"))
    assert narrow.tobytes() == wide.astype(half).tobytes()


@pytest.mark.parametrize("stored", ["float16", "bfloat16", "float32", "float64"])
def test_a_file_of_any_float_type_is_rounded_as_it_is_read(half, stored, tmp_path):
    values = np.random.default_rng(1).normal(size=(3000, 3)).astype("float32").astype(stored)
    save_file({"t": values}, path := tmp_path / "t.safetensors")
    read = run(sw.Graph().variable("t", values.shape, half, sw.init.from_file(path, "t"), shards=2))
    assert read.tobytes() == values.astype("float32").astype(half).tobytes()


def test_what_would_become_infinite_on_its_way_in_is_refused(half, tmp_path):
    large = np.float32([1, 3.4e38])
    save_file({"t": large}, path := tmp_path / "t.safetensors")
    for init in large, sw.init.from_file(path, "t"):
        with pytest.raises(sw.Error, match=f"(fit in|large for) {half}"):
            run(sw.Graph().variable("t", 2, half, init))


def test_attention_scales_by_a_width_that_16_bits_cannot_hold(half):
    values = np.random.default_rng(0).normal(0, 0.2, (3, 2051)).astype(half)
    x = sw.Graph().variable("x", values.shape, half, values)
    assert np.array_equal(*run([sw.nn.attention(it, it, it) for it in (x, x.astype("float32"))]))
