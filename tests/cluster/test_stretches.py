"""Kernels cover a large tensor in stretches, and look for a cancel between them. That must not show."""

from __future__ import annotations

import numpy as np
import pytest

import stepwise as sw

ROWS, COLUMNS = 3, (1 << 20) + 77

CASES = {
    "widening": lambda _, x: x.astype("int64"),
    "narrowing": lambda _, x: x > 5,
    "in place": lambda _, x: -(x + x),
    "with a row": lambda _, x: x - x[0],
    "with a column": lambda _, x: x[:, :1] < x,
    "broadcast": lambda m, x: m.broadcast_to(x[:, :1], (ROWS, COLUMNS)),
    "transpose": lambda _, x: x.reshape(COLUMNS, ROWS).T,
    "reversed": lambda _, x: x[::-1, ::-1],
    "concat": lambda m, x: m.concat([x, x], axis=1),
    "pad": lambda m, x: m.pad(x, ((1, 0), (0, 2))),
    "arange": lambda m, x: m.arange(COLUMNS) + x,
}


@pytest.mark.parametrize("case", CASES)
def test_it_gives_what_numpy_does(case):
    values = np.random.default_rng(0).integers(0, 1000, (ROWS, COLUMNS), "int32")
    with sw.serial() as session:
        step = session.compile(CASES[case](sw, sw.Graph().input("x", values.shape, "int32")))
        assert np.array_equal(step.run({"x": values}).value, CASES[case](np, values))


def test_random_values_do_not_depend_on_where_a_stretch_ends():
    def first_value(shards: int) -> sw.Variable:
        return sw.Graph().variable("v", (ROWS * COLUMNS,), init=sw.init.normal(seed=1), shards=shards)

    with sw.serial() as serial, sw.local(1, 1, machines=1) as cluster, cluster.session() as session:
        assert serial.read(first_value(1)).tobytes() == session.read(first_value(5)).tobytes()
