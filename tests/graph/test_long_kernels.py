"""Kernels equal NumPy's at sizes where they take their quicker paths."""

import numpy as np
import pytest

import stepwise as sw

CASES = {
    **{
        f"{name} along {axis}": lambda m, x, name=name, axis=axis: getattr(m, name)(x, axis=axis)
        for name in ("argmax", "argmin", "max", "min", "cumsum")
        for axis in (None, 0, 1)
    },
    "argsort": lambda m, x: np.argsort(x, kind="stable") if m is np else sw.argsort(x),
    "argsort of columns": lambda m, x: np.argsort(x, 0, kind="stable") if m is np else sw.argsort(x, 0),
    "least": lambda m, x: (
        np.argsort(x, kind="stable")[:, :9] if m is np else sw.top_k(x, 9, largest=False)[1]
    ),
    "unique": lambda m, x: m.unique(x),
    "a short row": lambda m, x: m.maximum(x.reshape(-1, 3), x[0, :3]),
    "a short row first": lambda m, x: x[1:2, :5] < x.reshape(-1, 5),
    "steps": lambda m, x: x[:, 1400:3:-7],
    "repeat": lambda m, x: m.repeat(x[0], np.arange(1500) % 11),
    "take_along_axis": lambda m, x: m.take_along_axis(x, np.arange(3000).reshape(2, -1) % 7 - 3, 0),
}


@pytest.mark.parametrize("dtype", ["float32", "float64", "int32", "int64", "bool"])
def test_ties_zeroes_and_nans_fall_as_in_numpy(dtype):
    x = np.random.default_rng(0).standard_normal((7, 1500)) * 3
    x = x > 8 if dtype == "bool" else np.trunc(x).astype(dtype)
    if x.dtype.kind == "f":
        x[2, [700, 1200]], x[3, 5], x[4, 1499] = np.nan, np.inf, -np.inf
    fed = sw.Graph().input("x", x.shape, dtype)
    result = sw.serial().compile({name: case(sw, fed) for name, case in CASES.items()}).run({"x": x})
    for name, case in CASES.items():
        with np.errstate(invalid="ignore"):
            np.testing.assert_array_equal(result[name], case(np, x), name)
