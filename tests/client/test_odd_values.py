"""Odd bits and odd shapes, on which a cluster and the serial session must agree."""

import numpy as np
import pandas as pd
import pytest

import stepwise as sw
from stepwise._graph.nodes import encode
from stepwise._graph.tensor import emit_all


@pytest.mark.parametrize("dtype", ["float32", "float64"])
def test_a_transpose_keeps_the_bits_of_a_nan(session, dtype):
    values = np.ones((40, 33), dtype)
    values[::3, ::2] = np.copysign(np.nan, -1)
    g = sw.Graph()
    fed, sharded = g.input("x", values.shape, dtype), g.variable(dtype, values.shape, dtype, values, shards=5)
    step = session.compile([fed.T, sharded.T])
    for _ in range(6):  # Later steps use fused kernels.
        assert [result.tobytes() for result in step.run({fed: values})] == [values.T.tobytes()] * 2


@pytest.mark.parametrize("shape", [(2, 2, 3), (2, 1, 1)])
def test_a_sum_of_rows_refuses_rows_of_another_shape(session, shape):
    g = sw.Graph()
    table = g.variable("table", (4, 3, 2), shards=2)
    ids, values = g.input("ids", (None,), "int64"), g.input("values", (None,) * 3)
    step = session.compile(emit_all(encode({"SumRows": {"variable": table._index}}), [ids, values]))
    with pytest.raises(sw.StepFailed, match="need values of shape"):
        step.run({ids: [0, 3], values: np.ones(shape)})
    assert step.run({ids: [3, 3], values: np.ones((2, 3, 2))})[1].tolist() == [[[2, 2]] * 3]


def test_a_lookup_by_no_ids_may_have_a_very_long_axis(session):
    g = sw.Graph()
    table, ids = g.variable("table", (4, 3), shards=2), g.input("ids", (None, None), "int64")
    rows = session.compile(table[ids]).run({ids: np.zeros((2**32, 0), "int64")}).value
    assert rows.shape == (2**32, 0, 3)


def test_a_pandas_column_is_written_by_position_and_not_by_label(session):
    frame = pd.DataFrame({"id": [0, 1, 2], "price": [30.0, 10.0, 20.0]}).sort_values("price")
    session.write(sw.Graph().variable("prices", (3,)), frame.price, rows=frame.id)
    assert session.read("prices").tolist() == [30, 10, 20]
