"""Programs that were exported from PyTorch train on a cluster as they did there. This needs no PyTorch.

`scripts/check-torch fixtures` writes them, from the modules of tests/with_torch.
"""

import math
from pathlib import Path

import numpy as np
import pytest

import stepwise as sw
from stepwise.torch._keyed import ByKey
from stepwise.torch._model import create_the_rest
from stepwise.torch._program import Node, Program, Ref, Type
from stepwise.torch._served import entries_for
from stepwise.torch._translate.calls import Calls, conformed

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


def test_indexing_a_table_by_key_takes_keys_as_they_are():
    node = Node("rows", "aten.index.Tensor", [Ref("w"), [Ref("ids")]], Type("float32", (2, 1)), "here")
    program = load("bags")[0]._replace(inputs={"ids": Type("int64", (2,))}, weights={"w": "w"}, nodes=[node])
    program = program._replace(outputs=[Ref("rows")], guards=[], comparisons=[])
    table, keys = sw.nn.KeyedEmbedding(g := sw.Graph(), "w", 8, 1), np.array([-3, 2**40])
    by_key, session = ByKey({"w": table}, {"w": (8, 1)}), sw.serial()
    calls = Calls(g, by_key.weights({"w": table.weight}), "", 0)
    [rows] = by_key.add(calls.add, program, [conformed(g.constant(keys), np.dtype("int32"), True)])
    session.compile(updates=sw.optim.SGD().minimize(rows.sum())).run()
    assert (sw.nn.key_slots(session.read(table.keys), keys) >= 0).all()


def test_an_argument_that_does_not_fit_the_examples_type_fails_its_step():
    step = sw.serial().compile(conformed(sw.Graph().input("x", (), "int64"), np.dtype("int32"), False))
    assert step.run({"x": -(2**31)}).value == -(2**31)
    with pytest.raises(sw.StepFailed, match="does not fit int32"):
        step.run({"x": 2**32 + 1})


def test_training_makes_the_weights_that_it_does_not_use():
    g, session = sw.Graph(), sw.serial()
    weights = [g.variable(name, 2) for name in ("spare", "used")]
    g._compile_checks.append(lambda *args: create_the_rest(weights, *args))
    for updates, count in ((), 1), (sw.optim.SGD().minimize(weights[1].sum()), 2):
        session.compile(weights[1], updates)
        assert len(session.variables()) == count


def test_a_tied_tables_keys_may_be_under_any_of_its_names():
    assert entries_for(["a", "b"], {"a": 1, "b": 1, "b/keys": 2}) == (1, 2)
