"""The number of shards changes no bit, and no value leaves its type's range in silence."""

import numpy as np
import pytest
from onnx import TensorProto, helper

import stepwise as sw

RANDOM = np.random.default_rng(0)
TABLE, BATCH = (
    RANDOM.normal(size=(1004, 6)).astype("float32"),
    RANDOM.normal(size=(4, 5, 6)).astype("float32"),
)
IDS = RANDOM.integers(495, 510, (50, 9))


def of_second_order(w, x):
    (first,) = sw.grad((w + sw.nn.gelu(w)).sum(), [w])
    return first * w


MODELS = {
    "gelu beside another use": lambda w, x: w + sw.nn.gelu(w),
    "learned queries": lambda w, x: sw.nn.attention(w, x, x),
    "learned keys and values": lambda w, x: sw.nn.attention(x, w, w) + w.sum(),
    "a second gradient": of_second_order,
    "a bag in parts": lambda w, x: sw.nn.embedding_bag(w, IDS, parts=2) + w.sum(),
}


@pytest.mark.parametrize("name", MODELS)
def test_the_number_of_shards_changes_no_bit_of_a_gradient(name):
    def bits(shards):
        g = sw.Graph()
        w = g.variable("w", TABLE.shape, init=TABLE, shards=shards)
        output = MODELS[name](w, g.input("x", (None, 5, 6)))
        with sw.serial() as session:
            step = session.compile([output, *sw.grad(sw.sin(output).sum(), [w])])
            return [(it + 0).tobytes() for it in step.run({"x": BATCH}).value]

    assert bits(2 if "parts" in name else 1) == bits(8)


@pytest.mark.parametrize("is_sparse", [False, True])
def test_an_update_beyond_the_range_of_float16_fails_its_step(is_sparse):
    g = sw.Graph()
    table, price = g.variable("table", (4, 2), "float16"), g.input("price", ())
    with sw.when(g.input("trains", (), "bool")):
        update = sw.optim.SGD(1.0).minimize(((table[[1]] if is_sparse else table) * price).sum())
    with sw.serial() as session:
        step = session.compile(updates=update)
        step.run({"price": 1e6, "trains": False})
        step.run({"price": 1024, "trains": True})
        with pytest.raises(sw.StepFailed, match="'table' is beyond the range of float16"):
            step.run({"price": 1e6, "trains": True})
        assert session.read(table)[1].tolist() == [-1024, -1024]


def test_an_onnx_model_refuses_an_id_that_does_not_fit_its_input():
    given, result = (helper.make_tensor_value_info(it, TensorProto.INT32, ["n"]) for it in ("ids", "same"))
    graph = helper.make_graph([helper.make_node("Identity", ["ids"], ["same"])], "g", [given], [result])
    g = sw.Graph()
    model = sw.onnx.load(helper.make_model(graph, opset_imports=[helper.make_opsetid("", 18)]), g)
    with sw.serial() as session:
        step = session.compile(model(g.input("ids", (None,), "int64")))
        step.run({"ids": [3]})
        with pytest.raises(sw.StepFailed, match="'ids' is int32"):
            step.run({"ids": [2**32 + 3]})
