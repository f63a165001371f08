"""Programs that were exported from PyTorch train on a cluster as they did there. This needs no PyTorch.

`scripts/check-torch fixtures` writes them, from the modules of tests/with_torch.
"""

import math
from pathlib import Path

import numpy as np
import pytest

import stepwise as sw
from stepwise.torch._program import Node, Program, Ref, Type
from stepwise.torch._translate.calls import Calls

FIXTURES = Path(__file__).parent / "fixtures"
NAMES = ["attention", "bags", "convolutions", "embeddings", "masked", "normalized", "recurrent", "stopped"]


@pytest.fixture(scope="module")
def cluster():
    with sw.local(2, 3, machines=2) as cluster:
        yield cluster


def load(name):
    """A fixture's program, and a function from a prefix to the arrays that have it."""
    arrays = np.load(FIXTURES / f"{name}.npz")

    def named(prefix):
        return {key.removeprefix(prefix).strip(): arrays[key] for key in arrays if key.startswith(prefix)}

    classes = {it.__name__: it for it in (Node, Program, Ref, Type)}
    program = eval(arrays["program"].tobytes(), {**classes, "inf": math.inf, "nan": math.nan})
    return program._replace(constants=named("constant")), named


@pytest.mark.parametrize("name", NAMES)
def test_losses_weights_and_buffers_are_pytorchs(cluster, name):
    (program, named), g = load(name), sw.Graph()
    for kind in ("trained", "fixed"):
        for key, x in named(kind).items():
            g.variable(
                key, x.shape, x.dtype, x, shards=1 + (x.shape[:1] == (12,)), trainable=kind == "trained"
            )
    calls, batches = Calls(g, dict(g.variables), "", 0), list(named("batch").values())
    x = g.input("x", (None, *batches[0].shape[1:]), batches[0].dtype)
    loss = sw.square(sw.replicate(lambda x: calls.add(program, [x])[0], 3)(x) - 1).mean()
    with cluster.session(name) as session:
        step = session.compile(loss, sw.optim.SGD(0.1).minimize(loss))
        np.testing.assert_allclose(
            [step.run({x: it}).value for it in batches], named("losses")[""], rtol=1e-5
        )
        for key, expected in named("after").items():
            np.testing.assert_allclose(session.read(g.variables[key]), expected, 1e-4, 1e-5, err_msg=key)


def test_every_operation_without_a_rule_is_listed_with_where_it_is_used():
    nodes = [
        Node("a", "aten.lgamma.default", [Ref("x")], Type("float32", (2,)), "first at model.py:1"),
        Node("b", "aten.relu.default", [Ref("a")], Type("float32", (2,)), "second at model.py:2"),
        Node("c", "aten._to_copy.default", [Ref("b")], Type("float16", (2,)), "third at model.py:3"),
    ]
    program, g = Program({"x": Type("float32", (2,))}, [], {}, {}, nodes, [Ref("c")], {}), sw.Graph()
    with pytest.raises(sw.torch.UnsupportedModel) as refusal:
        Calls(g, {}, "", 0).add(program, [g.input("x", (2,))])
    assert refusal.value.missing == [
        "aten.lgamma.default has no translation, in first at model.py:1",
        "aten._to_copy.default gives float16, which is not a type that Stepwise has, in third at model.py:3",
    ]
