"""A mask of numbers is taken only if it cannot be one to add to the scores."""

import numpy as np
import pytest

import stepwise as sw

X, LOOKS = sw.asarray([[2.0], [4.0], [6.0]]), np.tri(3, dtype=int)


def fed(dtype):
    return sw.Graph().input("mask", (3, 3), dtype)


@pytest.mark.parametrize("causal", [False, True])
@pytest.mark.parametrize(
    ("dtype", "make"),
    [
        ("int64", lambda it: it),
        ("float32", lambda it: it == 1),
        ("int64", lambda it: (it > 0).astype("float32")[None][0] * np.tri(3, dtype="float32")),
        ("int64", lambda it: 1 - sw.where(it == 0, 1.0, sw.zeros_like(it, "float32"))),
        ("int64", lambda it: sw.replicate(lambda x: x.astype("float32"), 3)(it)),
    ],
)
def test_zeroes_and_ones_say_where_to_look(dtype, make, causal):
    step = sw.serial().compile(sw.nn.attention(0 * X, X, X, make(fed(dtype)), causal=causal))
    np.testing.assert_allclose(step.run({"mask": LOOKS}).value.ravel(), [2, 3, 4])
    assert not step.run({"mask": 0 * LOOKS}).value.any()


@pytest.mark.parametrize("mask", [np.tri(3), sw.asarray(np.tri(3)), LOOKS.tolist()])
def test_so_do_fixed_ones(mask):
    means = sw.serial().compile(sw.nn.attention(0 * X, X, X, mask)).run().value
    np.testing.assert_allclose(means.ravel(), [2, 3, 4])


@pytest.mark.parametrize(
    "make",
    [
        lambda: fed("float32"),
        lambda: sw.Graph().variable("bias", (3, 3)),
        lambda: sw.where(fed("bool"), 0, -np.inf),
        lambda: (1 - fed("int64")) * -10_000,
        lambda: sw.log(fed("bool").astype("float32")),
        lambda: sw.zeros((3, 3)),
        lambda: np.zeros((3, 3), int),
        lambda: np.where(LOOKS, 0, -np.inf),
    ],
)
def test_one_that_may_be_meant_to_be_added_is_refused(make):
    with pytest.raises(sw.GraphError, match="mask == 0"):
        sw.nn.attention(X, X, X, make())


def test_other_integers_fail_the_step():
    step = sw.serial().compile(sw.nn.attention(X, X, X, fed("int64")))
    with pytest.raises(sw.StepFailed, match="mask == 0"):
        step.run({"mask": np.where(LOOKS, 0, -10_000)})
