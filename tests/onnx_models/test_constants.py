"""A module's constants keep the file's values, and no other value is passed over in silence."""

import numpy as np
import pytest
from onnx import parser

import stepwise as sw
from stepwise.onnx._weights import SIGNATURE


def load(init=None):
    text = "g (float[2] x) => (float[2] y) <float[2] w = {0, 0}, float[2] c = {1, 2}> { y = Sum(x, w, c) }"
    proto = parser.parse_model('<ir_version: 10, opset_import: ["": 18]>' + text)
    proto.graph.metadata_props.add(
        key=SIGNATURE, value="p_w: PARAMETER target='w'\nc_c: CONSTANT_TENSOR target='c'"
    )
    return sw.onnx.load(proto, sw.Graph(init=init))


def as_the_last_release(session, constant):
    for name, value in ("w", [0, 0]), ("c", constant):
        session.write(sw.Graph().variable(name, 2), value)
    return session.save()


def run(session, init=None):
    return session.compile(load(init)([0.0, 0.0])).run().value.tolist()


def test_one_cannot_be_changed():
    with sw.serial() as session:
        constant = load().variables["c"]
        session.write(constant, [1, 2])
        for update in constant.assign([1.0, 2.0]), constant.add(0.0), constant.scatter_assign([1], [2.0]):
            session.compile(updates=update).run()
        with pytest.raises(sw.GraphError, match="is a constant"):
            session.write(constant, [9, 9])
        for update in constant.assign([9.0, 9.0]), constant.scatter_add([0], [1.0]):
            with pytest.raises(sw.StepFailed, match="is a constant"):
                session.compile(updates=update).run()


def test_an_earlier_releases_variable_must_agree():
    with sw.serial("monday") as monday, sw.serial("tuesday") as tuesday:
        # A moving average may have changed its last bits.
        as_the_last_release(monday, [1, 2.000002])
        assert run(monday) == run(tuesday, sw.init.warm("monday")) == [1, 2]
        as_the_last_release(monday, [9, 9])
        with pytest.raises(sw.GraphError, match=r"drop\('c'\)"):
            run(monday)
        with pytest.raises(sw.GraphError, match="new="):
            run(tuesday, sw.init.warm("monday"))
        monday.drop("c")
        assert run(monday) == run(tuesday, sw.init.warm("monday", new="c")) == [1, 2]


def test_its_checkpoint_can_be_evaluated():
    with sw.serial() as session:
        checkpoint, model = as_the_last_release(session, [1, 2]), load()
        step = session.compile({"logits": model(x := model.graph.input("x", 2)), "labels": x})
        found = sw.evaluate(step, [{"x": [0, 0]}], [sw.metrics.LogLoss()], checkpoint=checkpoint)
        assert list(dict(found).values()) == [pytest.approx(np.logaddexp(0, [1, 2]).mean())]
