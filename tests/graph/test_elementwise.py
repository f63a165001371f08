"""Elementwise functions against NumPy, across types and broadcasting."""

import itertools
import math
import operator

import numpy as np
import pytest
from oracle import DTYPES, FLOATS, INTEGERS, NUMBERS, assert_same, check, evaluate, sample

import stepwise as sw

BROADCASTS = [
    ((), ()),
    ((37,), ()),
    ((), (5,)),
    ((3, 1), (4,)),
    ((2, 1, 19), (3, 1)),
    ((0, 3), (1, 3)),
    ((4, 70), (4, 70)),
]
SPECIAL = [
    0.0,
    -0.0,
    0.5,
    -0.5,
    1.5,
    2.5,
    -1.0,
    1.0,
    1e-30,
    80.0,
    -80.0,
    1000.0,
    -1000.0,
    np.inf,
    -np.inf,
    np.nan,
]
ON_NUMBERS = ["negative", "abs", "sign", "square", "round"]
ON_FLOATS = [
    "exp",
    "expm1",
    "log",
    "log1p",
    "log2",
    "log10",
    "sqrt",
    "sin",
    "cos",
    "tan",
    "tanh",
    "isnan",
    "isinf",
    "isfinite",
]


@pytest.mark.parametrize("dtype", NUMBERS)
@pytest.mark.parametrize("name", ON_NUMBERS + ON_FLOATS)
def test_unary(name, dtype):
    check(lambda xp, x: getattr(xp, name)(x), sample((3, 41), dtype))


@pytest.mark.parametrize("dtype", FLOATS)
@pytest.mark.parametrize("name", [*ON_NUMBERS, *ON_FLOATS, "floor", "ceil", "reciprocal"])
def test_unary_at_special_values(name, dtype):
    check(lambda xp, x: getattr(xp, name)(x), np.array(SPECIAL, dtype))


@pytest.mark.parametrize("dtype", FLOATS)
@pytest.mark.parametrize(
    ("name", "reference"),
    [
        ("rsqrt", lambda x: 1 / np.sqrt(x)),
        ("sigmoid", lambda x: 1 / (1 + np.exp(-x))),
        ("softplus", lambda x: np.logaddexp(x, 0)),
        ("relu", lambda x: np.maximum(x, 0)),
        ("erf", lambda x: np.vectorize(math.erf)(x).astype(x.dtype)),
    ],
)
def test_unary_beyond_numpy(name, reference, dtype):
    check(
        lambda xp, x: getattr(xp, name)(x),
        np.append(sample((50,)), SPECIAL).astype(dtype),
        reference=reference,
    )


@pytest.mark.parametrize("dtype", NUMBERS)
@pytest.mark.parametrize(
    "name",
    [
        "add", "subtract", "multiply", "divide", "floor_divide", "remainder", "minimum", "maximum", "equal",
        "not_equal", "less", "less_equal", "greater", "greater_equal", "logical_and", "logical_or",
        "logical_xor",
    ],
)  # fmt: skip
def test_binary(name, dtype):
    for left, right in BROADCASTS:
        b = sample(right, dtype, seed=1)
        check(
            lambda xp, a, b: getattr(xp, name)(a, b), sample(left, dtype, -9, 9), np.where(b == 0, b + 2, b)
        )


@pytest.mark.parametrize("dtype", FLOATS)
@pytest.mark.parametrize(
    "name", ["add", "divide", "floor_divide", "remainder", "power", "minimum", "maximum", "less_equal"]
)
def test_binary_at_special_values(name, dtype):
    values = np.array(SPECIAL, dtype)
    check(lambda xp, a, b: getattr(xp, name)(a[:, None], b), values, values)


@pytest.mark.parametrize("dtype", INTEGERS)
def test_integer_arithmetic_wraps(dtype):
    a, small = sample((40,), dtype, -(2**30), 2**30), sample((40,), dtype, 0, 31)
    extreme = np.array([np.iinfo(dtype).min, np.iinfo(dtype).max], dtype)
    check(lambda _, a, s: [a * a * a * a, a & s, a | s, a ^ s, ~a, a << s, a >> s, a**s], a, small)
    check(lambda _, x: [x + 1, x - 1, -x, abs(x), x // -1, x % -1], extreme)


def test_boolean_arithmetic():
    a, b = sample((4, 9), "bool"), sample((9,), "bool", seed=1)
    check(
        lambda xp, a, b: [a & b, a | b, a ^ b, ~a, a + b, a * b, a < b, xp.logical_not(a), xp.maximum(a, b)],
        a,
        b,
    )


@pytest.mark.parametrize(("left", "right"), list(itertools.product(DTYPES, DTYPES)))
def test_types_promote_and_cast(left, right):
    a, b = sample((3, 4), left), sample((4,), right, 1, 5)
    check(
        lambda xp, a, b: [a + b, a * b, a < b, xp.where(a, a, b), xp.concatenate([a[0], b]), a.astype(right)],
        a,
        b,
    )


@pytest.mark.skipif(np.__version__ < "2", reason="weak scalars came with NumPy 2")
@pytest.mark.parametrize("dtype", DTYPES)
@pytest.mark.parametrize(
    "other", [True, 2, 2.5, np.float32(2), np.float64(2), np.int64(2), [1, 2], np.ones(2, "float32")]
)
def test_python_numbers_are_weak_and_arrays_are_not(dtype, other):
    for function in (operator.add, operator.mul, operator.ge):
        check(lambda _, x, f=function: [f(x, other), f(other, x)], sample((2,), dtype))


def test_where_and_clip():
    condition, a = sample((3, 1), "bool"), sample((4,), "float32")
    check(
        lambda xp, c, a: [xp.where(c, a, a * 2), xp.clip(a, -1, 1), a.clip(None, 0), a.clip(0)], condition, a
    )


def test_hash_spreads_and_ignores_width():
    ids = np.arange(-8000, 8000)
    wide, narrow = evaluate([sw.hash(ids), sw.hash(ids.astype("int32"))])
    assert_same(narrow, wide)
    assert len(set(wide)) == len(ids)
    assert np.all(abs(np.bincount(wide % 16) - 1000) < 150)
