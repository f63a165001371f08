"""`stepwise bench kernels`: every operation and type against NumPy, on one core."""

from __future__ import annotations

import functools
import math
import os
import re
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from types import ModuleType
from typing import Any

import numpy as np

import stepwise as sw
from stepwise.bench.options import Options

SHAPE = (512, 256)
COPIES = 12
"""Each timing runs an operation on this many operands, so that a step's own cost is small beside it."""
ROUNDS = 7
TARGET_RATIO = 2

FLOATS, INTEGERS = ("float32", "float64"), ("int32", "int64")
NUMBERS, BITS = FLOATS + INTEGERS, (*INTEGERS, "bool")
TYPES = (*NUMBERS, "bool")


@dataclass(frozen=True)
class Operands:
    """What a case may use. `a` has either sign, `b` is positive, and `ids` are row numbers."""

    a: Any
    b: Any
    mask: Any
    ids: Any


Case = Callable[[ModuleType, Operands], Any]
"""Given `np` and arrays or `sw` and tensors, computes the same thing."""


def _cases() -> Iterator[tuple[str, tuple[str, ...], Case]]:
    def named(
        names: str, types: tuple[str, ...], call: Callable[[Any, Operands], Any], suffix: str = ""
    ) -> Any:
        for name in names.split():
            yield name + suffix, types, lambda m, x, name=name: call(getattr(m, name), x)

    def either(ours: Callable[[Operands], Any], theirs: Callable[[Operands], Any]) -> Case:
        return lambda m, x: (ours if m is sw else theirs)(x)

    yield from named("negative abs sign square", NUMBERS, lambda f, x: f(x.a))
    yield from named(
        "floor ceil rint exp expm1 sin cos tan arctan tanh isnan isinf", FLOATS, lambda f, x: f(x.a)
    )
    yield from named("log log1p log2 sqrt reciprocal", FLOATS, lambda f, x: f(x.b))
    yield from named("invert", BITS, lambda f, x: f(x.a))
    yield "relu", NUMBERS, either(lambda x: sw.relu(x.a), lambda x: np.maximum(x.a, 0))
    yield "rsqrt", FLOATS, either(lambda x: sw.rsqrt(x.b), lambda x: 1 / np.sqrt(x.b))
    yield "sigmoid", FLOATS, either(lambda x: sw.sigmoid(x.a), lambda x: 1 / (1 + np.exp(-x.a)))
    yield "softplus", FLOATS, either(lambda x: sw.softplus(x.a), lambda x: np.log1p(np.exp(x.a)))
    # NumPy has neither of these, so each is held to its nearest relative.
    yield "erf (against tanh)", FLOATS, either(lambda x: sw.erf(x.a), lambda x: np.tanh(x.a))
    yield "hash (against a * b ^ a)", ("int64",), either(lambda x: sw.hash(x.a), lambda x: x.a * x.b ^ x.a)

    yield from named("add subtract multiply floor_divide remainder", NUMBERS, lambda f, x: f(x.a, x.b))
    yield from named("divide", FLOATS, lambda f, x: f(x.a, x.b))
    yield from named("power", NUMBERS, lambda f, x: f(x.b, x.b))
    yield from named("minimum maximum equal not_equal less greater_equal", TYPES, lambda f, x: f(x.a, x.b))
    yield from named("bitwise_and bitwise_or bitwise_xor", BITS, lambda f, x: f(x.a, x.b))
    yield from named("left_shift right_shift", INTEGERS, lambda f, x: f(x.a, x.b))
    yield from named("multiply floor_divide remainder", NUMBERS, lambda f, x: f(x.a, 7), " by a scalar")
    yield from named("power", NUMBERS, lambda f, x: f(x.a, 2), " of 2")
    yield "add a row", NUMBERS, lambda m, x: x.a + x.b[:1]
    yield "add a column", NUMBERS, lambda m, x: x.a + x.b[:, :1]
    yield "add a narrow row", NUMBERS, lambda m, x: x.a.reshape(-1, 4) + x.b[0, :4]
    yield "where", TYPES, lambda m, x: m.where(x.mask, x.a, x.b)
    for to in TYPES:
        yield f"astype {to}", tuple(set(TYPES) - {to}), functools.partial(_converted, to)

    for axis, suffix in ((None, ""), (0, " of columns"), (1, " of rows")):
        along = lambda f, x, axis=axis: f(x.a, axis=axis)  # noqa: E731
        yield from named("sum min max argmin argmax", TYPES, along, suffix)
        yield from named("prod cumsum", NUMBERS, along, suffix)
        yield from named("mean", FLOATS, along, suffix)
    # NumPy stops at the first element that settles these, so each is given no such element.
    yield from named("all", ("bool",), lambda f, x: f(x.b))
    yield from named("any", ("bool",), lambda f, x: f(~x.b))
    yield "softmax", FLOATS, either(lambda x: sw.nn.softmax(x.a), lambda x: _softmax(x.a))
    yield "log_softmax", FLOATS, either(lambda x: sw.nn.log_softmax(x.a), lambda x: np.log(_softmax(x.a)))
    yield (
        "sigmoid_cross_entropy",
        FLOATS,
        either(lambda x: sw.nn.sigmoid_cross_entropy(x.a, x.b), lambda x: np.log1p(np.exp(x.a)) - x.a * x.b),
    )

    yield "argsort", TYPES, either(lambda x: sw.argsort(x.a), lambda x: np.argsort(x.a, kind="stable"))
    yield "sort", NUMBERS, lambda m, x: m.sort(x.a)
    yield "top_k", NUMBERS, either(lambda x: sw.top_k(x.a, 8)[1], lambda x: np.argpartition(x.a, -8))
    yield "unique", NUMBERS, lambda m, x: m.unique(x.a, return_inverse=True)[0]

    yield "matmul", NUMBERS, lambda m, x: x.a[:128] @ x.b[:256]
    yield "matmul, transposed", FLOATS, lambda m, x: x.a[:128] @ x.b.T
    yield "matrix times vector", FLOATS, lambda m, x: x.a @ x.b[0]
    yield "vector times matrix", FLOATS, lambda m, x: x.b[:2].ravel() @ x.a
    yield "dot", FLOATS, lambda m, x: x.a.ravel() @ x.b.ravel()

    # NumPy gives views for some of these, which cost nothing until they are used.
    yield "transpose", TYPES, lambda m, x: _dense(x.a.T)
    yield "slice of columns", TYPES, lambda m, x: _dense(x.a[:, 16:-16])
    yield "slice with a step", TYPES, lambda m, x: _dense(x.a[:, ::2])
    yield "broadcast_to", TYPES, lambda m, x: _dense(m.broadcast_to(x.a[:1], SHAPE))
    yield "concatenate", TYPES, lambda m, x: m.concatenate([x.a, x.b], axis=1)
    yield "pad", TYPES, lambda m, x: m.pad(x.a, ((1, 1), (1, 1)))
    yield "take rows", TYPES, lambda m, x: m.take(x.a[1:], x.ids[:, 0], axis=0)
    yield "take elements", TYPES, lambda m, x: m.take(x.a.ravel(), x.ids, axis=0)
    yield "take_along_axis", TYPES, lambda m, x: m.take_along_axis(x.a, x.ids, 0)
    yield "repeat", TYPES, lambda m, x: m.repeat(x.a.ravel(), x.ids.ravel() & 3)
    yield (
        "segment_max",
        NUMBERS,
        either(
            lambda x: sw.segment_max(x.a.ravel(), x.ids.ravel(), SHAPE[0]), lambda x: _segment_max(x.a, x.ids)
        ),
    )
    yield (
        "segment_sum",
        NUMBERS,
        either(
            lambda x: sw.segment_sum(x.a.ravel(), x.ids.ravel(), SHAPE[0]), lambda x: _segment_sum(x.a, x.ids)
        ),
    )
    yield (
        "one_hot",
        ("float32",),
        either(lambda x: sw.one_hot(x.ids[:, 0], SHAPE[0]), lambda x: _one_hot(x.ids)),
    )

    rng = np.random.default_rng(0)

    def drawn(ours: Callable[..., Any], theirs: Callable[..., Any]) -> Case:
        return either(
            lambda x: ours(SHAPE, dtype=x.a.dtype, seed=1, counter=x.ids[0, 0]),
            lambda x: theirs(SHAPE, x.a.dtype),
        )

    yield "random.uniform", FLOATS, drawn(sw.random.uniform, rng.random)
    yield "random.normal", FLOATS, drawn(sw.random.normal, rng.standard_normal)
    yield (
        "random.integers",
        ("int64",),
        either(
            lambda x: sw.random.integers(SHAPE, 0, 999, seed=1, counter=x.ids[0, 0]),
            lambda x: rng.integers(0, 999, SHAPE),
        ),
    )


def _dense(x: Any) -> Any:
    return np.ascontiguousarray(x) if isinstance(x, np.ndarray) else x


def _softmax(x: np.ndarray) -> np.ndarray:
    weights = np.exp(x - x.max(axis=1, keepdims=True))
    return weights / weights.sum(axis=1, keepdims=True)


def _segment_max(values: np.ndarray, ids: np.ndarray) -> np.ndarray:
    least = -np.inf if values.dtype.kind == "f" else np.iinfo(values.dtype).min
    maxima = np.full(SHAPE[0], least, values.dtype)
    np.maximum.at(maxima, ids.ravel(), values.ravel())
    return maxima


def _segment_sum(values: np.ndarray, ids: np.ndarray) -> np.ndarray:
    sums = np.zeros(SHAPE[0], values.dtype)
    np.add.at(sums, ids.ravel(), values.ravel())
    return sums


def _one_hot(ids: np.ndarray) -> np.ndarray:
    return (ids[:, :1] == np.arange(SHAPE[0])).astype("float32")


def _converted(dtype: str, m: ModuleType, x: Operands) -> Any:
    return x.a.astype(dtype)


def _draw(rng: np.random.Generator, dtype: str) -> Operands:
    a: np.ndarray = rng.standard_normal(SHAPE) * (2 if dtype in FLOATS else 1000)
    a, b = (a > 0 if dtype == "bool" else a), rng.uniform(1, 20, SHAPE)
    return Operands(
        a.astype(dtype), b.astype(dtype), rng.random(SHAPE) < 0.5, rng.integers(0, SHAPE[0] - 1, SHAPE)
    )


def _least_seconds(*works: Callable[[], Any]) -> list[float]:
    """The works take turns, so that a change in the machine's speed falls on all of them."""
    least = [math.inf] * len(works)
    for _ in range(ROUNDS):
        for position, work in enumerate(works):
            began = time.process_time()
            work()
            least[position] = min(least[position], time.process_time() - began)
    return least


def measure(dtype: str, wanted: str) -> Iterator[tuple[str, float, float]]:
    """Each case's name, and the seconds that it takes us and NumPy."""
    rng, graph, session = np.random.default_rng(0), sw.Graph(), sw.serial()
    arrays = [_draw(rng, dtype) for _ in range(COPIES)]
    tensors = [
        Operands(
            *(graph.variable(f"{name}{n}", x.shape, x.dtype, init=x) for name, x in vars(operands).items())
        )
        for n, operands in enumerate(arrays)
    ]

    def compiled(case: Case) -> Callable[[], Any]:
        return session.compile([case(sw, operands).ravel()[:1].sum() for operands in tensors]).run

    def numpy(case: Case) -> None:
        for operands in arrays:
            case(np, operands)

    idle = compiled(lambda m, x: x.a)
    for name, types, case in _cases():
        if dtype in types and re.search(wanted, name):
            ours, overhead, theirs = _least_seconds(compiled(case), idle, functools.partial(numpy, case))
            yield name, max(ours - overhead, 0) / COPIES, theirs / COPIES


def kernels(options: Options) -> dict[str, Any]:
    """Every operation and type on one core, as a multiple of NumPy's time."""
    # NumPy's matrix products fix their number of threads when it is imported.
    command = ["env", "OPENBLAS_NUM_THREADS=1", "VECLIB_MAXIMUM_THREADS=1", sys.executable]
    command += ["-c", f"from {__name__} import main; main()"]
    ratios: dict[str, dict[str, float]] = {}
    for line in subprocess.check_output(command, text=True).splitlines():
        name, dtype, ours, theirs = line.split("\t")
        ratios.setdefault(name, {})[dtype] = round(float(ours) / float(theirs), 2)
    rows = [[name, *(f"{row[it]:.1f}" if it in row else "" for it in TYPES)] for name, row in ratios.items()]
    for row in [["Operation", *TYPES], ["---"] * (1 + len(TYPES)), *rows]:
        print("| " + " | ".join(row) + " |", file=sys.stderr)
    cells = {f"{name}, {dtype}": ratio for name, row in ratios.items() for dtype, ratio in row.items()}
    return {
        "benchmark": "kernels",
        "numpy": np.__version__,
        "cases": len(cells),
        "median_ratio": float(np.median(list(cells.values()))),
        "over_target": {name: ratio for name, ratio in cells.items() if ratio > TARGET_RATIO},
        "verified": None,
    }


def main() -> None:
    """Prints the microseconds that each case takes us and NumPy. An argument picks cases by name."""
    np.seterr(all="ignore")
    if hasattr(os, "sched_setaffinity"):
        os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    for dtype in TYPES:
        for name, *times in measure(dtype, sys.argv[1] if sys.argv[1:] else ""):
            print(name, dtype, *(f"{1e6 * seconds:.2f}" for seconds in times), sep="\t", flush=True)
