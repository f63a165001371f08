"""Runs one function both as a graph and in NumPy."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

import numpy as np

import stepwise as sw

FLOATS, INTEGERS = ["float32", "float64"], ["int32", "int64"]
NUMBERS = [*INTEGERS, *FLOATS]
DTYPES = ["bool", *NUMBERS]


def sample(
    shape: tuple[int, ...], dtype: str = "float64", low: float = -3, high: float = 3, seed: int = 0
) -> np.ndarray:
    """Arbitrary values, the same in every run."""
    values = np.asarray(np.random.default_rng([seed, *shape]).uniform(low, high, shape))
    return np.asarray(values > (low + high) / 2 if dtype == "bool" else values, dtype)


def evaluate(fetch: Any, feeds: dict | None = None, updates: Any = ()) -> Any:
    """One step on a fresh workspace. The result has the form of `fetch`, a tensor or a list of them."""
    tensors = [fetch] if isinstance(fetch, sw.Tensor) else list(fetch)
    with sw.serial() as session:
        result = session.compile(fetch=dict(enumerate(tensors)), updates=updates).run(feeds or {})
    arrays = [np.asarray(result[position]) for position in range(len(tensors))]
    for tensor, array in zip(tensors, arrays, strict=True):
        assert tensor.dtype == array.dtype
        assert all(said in (None, got) for said, got in zip(tensor.shape, array.shape, strict=True))
    return arrays[0] if isinstance(fetch, sw.Tensor) else arrays


def inputs(arrays: tuple[np.ndarray, ...], varying: bool) -> tuple[list[sw.Tensor], dict]:
    """A new graph's inputs for these arrays, and their feeds."""
    g = sw.Graph()
    shapes = [(None,) * array.ndim if varying else array.shape for array in arrays]
    tensors = [g.input(f"x{i}", shape, arrays[i].dtype) for i, shape in enumerate(shapes)]
    return tensors, dict(zip(tensors, arrays, strict=True))


def assert_same(actual: np.ndarray, expected: Any) -> None:
    """Equal in type and shape, and in value but for rounding."""
    expected = np.asarray(expected)
    assert (actual.dtype, actual.shape) == (expected.dtype, expected.shape)
    if expected.dtype.kind == "f":
        tolerance = 100 * np.finfo(expected.dtype).eps
        np.testing.assert_allclose(actual, expected, rtol=tolerance, atol=tolerance)
    else:
        np.testing.assert_array_equal(actual, expected)


def check(
    function: Callable[..., Any], *arrays: np.ndarray, reference: Callable[..., Any] | None = None
) -> None:
    """`function(sw, *inputs)` must equal `function(np, *arrays)`, whether lengths are fixed or vary."""
    with np.errstate(all="ignore"):
        expected = function(np, *arrays) if reference is None else reference(*arrays)
    for varying in (False, True):
        tensors, feeds = inputs(arrays, varying)
        actual = evaluate(function(sw, *tensors), feeds)
        for got, wanted in (
            zip(actual, expected, strict=True) if isinstance(actual, list) else [(actual, expected)]
        ):
            assert_same(got, wanted)


def finite_differences(value: Callable[[], float], array: np.ndarray) -> np.ndarray:
    """The slope of `value()` in each element of `array`, which it must read."""
    slopes = np.zeros(array.shape)
    for position in np.ndindex(array.shape):
        middle = array[position]
        array[position] = middle + 1e-6
        above = value()
        array[position] = middle - 1e-6
        slopes[position] = (above - value()) / 2e-6
        array[position] = middle
    return slopes


def scalar_of(y: sw.Tensor) -> sw.Tensor:
    """A sum in which each element has a weight of its own, so that a misplaced gradient shows."""
    return (y.ravel() * sw.cos(sw.arange(y.size) + 0.5)).sum()


def check_gradient(function: Callable[..., sw.Tensor], *arrays: np.ndarray) -> None:
    """The gradients of `function(*inputs)` must match finite differences."""
    arrays = tuple(array.copy() for array in arrays)
    for varying in (False, True):
        tensors, feeds = inputs(arrays, varying)
        y = scalar_of(function(*tensors))
        floats = [x for x in tensors if x.dtype.kind == "f"]
        with sw.serial() as session:
            step = session.compile(fetch={"y": y})
            for x, actual in zip(floats, evaluate(sw.grad(y, floats), feeds), strict=True):
                expected = finite_differences(
                    lambda step=step, feeds=feeds: float(step.run(feeds)["y"]), feeds[x]
                )
                assert actual.shape == expected.shape
                np.testing.assert_allclose(actual, expected, rtol=1e-5, atol=1e-6)
