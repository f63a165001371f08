"""Loading models: against PyTorch's outputs and gradients, and what is refused."""

import subprocess
import sys
from pathlib import Path

import numpy as np
import onnx
import pytest
from onnx import numpy_helper
from safetensors.numpy import load_file

import stepwise as sw

FIXTURES = Path(__file__).parent / "fixtures"
DLRM = Path(__file__).parents[2] / "examples" / "dlrm"


def parse(graph: str, **weights: np.ndarray) -> onnx.ModelProto:
    model = onnx.parser.parse_model(f'<ir_version: 9, opset_import: ["": 20, "acme": 1]> {graph}')
    model.graph.initializer.extend(numpy_helper.from_array(array, name) for name, array in weights.items())
    return model


def as_if_by_hand(path: Path) -> onnx.ModelProto:
    model = onnx.load(path)
    model.ClearField("producer_name")
    return model


def run(fetch, feeds):
    with sw.serial() as session:
        return session.compile(fetch).run(feeds).value


@pytest.mark.parametrize("varying", [False, True])
@pytest.mark.parametrize(
    "name",
    [
        "transformer",
        "transformer_opset23",
        "two_towers",
        "two_towers_torchscript",
        "recurrent_torchscript",
        "bags",
        "bags_optimized",
    ],
)
def test_outputs_and_gradients_are_pytorchs(name, varying):
    word = {"without_detach" if "optimized" in name else "trainable": True}
    expected = dict(np.load(FIXTURES / f"{name}.npz"))
    model = sw.onnx.load(FIXTURES / f"{name}.onnx", shards=2, **word)
    feeds, direction = {"ids": expected.pop("ids")}, expected.pop("direction")
    ids = sw.Graph().input("ids", (None, None) if varying else feeds["ids"].shape, "int64")
    output = model(ids) if "towers" in name or "bags" in name else sw.replicate(model, 3)(ids)
    trained = {key: variable for key, variable in model.variables.items() if variable.trainable}
    if "torchscript" in name:
        np.testing.assert_allclose(run(output, feeds), expected["output"], rtol=1e-4, atol=2e-5)
        with pytest.raises(sw.GraphError, match="lacks the exporter's notes"):
            sw.grad(output.sum(), trained)
        model = sw.onnx.load(as_if_by_hand(FIXTURES / f"{name}.onnx"), shards=2)
        output, trained = model(sw.Graph().input("ids", ids.shape, "int64")), model.variables
    gradients = sw.grad((output * direction).sum(), trained)
    assert (
        isinstance(gradients["items.weight"], sw.SparseRows) and model.variables["items.weight"].shards == 2
    )
    dense = {key: g.to_dense() if isinstance(g, sw.SparseRows) else g for key, g in gradients.items()}
    actual = run({"output": output, **dense}, feeds)
    assert actual.keys() == expected.keys()
    for key, value in expected.items():
        np.testing.assert_allclose(actual[key], value, rtol=1e-4, atol=2e-5, err_msg=key)


def test_a_loop_over_a_sequence_is_refused_unless_the_exporter_says_that_it_pools_bags():
    proto = onnx.load(FIXTURES / "bags.onnx")
    before = proto.SerializeToString()
    sw.onnx.load(proto)
    assert proto.SerializeToString() == before
    next(node for node in proto.graph.node if node.op_type == "Loop").ClearField("metadata_props")
    with pytest.raises(sw.onnx.UnsupportedModel, match="SequenceInsert"):
        sw.onnx.load(proto)


def test_what_the_exporter_folded_is_trained_only_if_it_came_from_a_parameter():
    expected, g = np.load(FIXTURES / "transformer_optimized.npz"), sw.Graph()
    model = sw.onnx.load(FIXTURES / "transformer_optimized.onnx", g)
    np.testing.assert_allclose(run(model(expected["ids"]), {}), expected["output"], rtol=1e-4, atol=2e-5)
    sizes = [expected[name].size for name in expected if name not in ("ids", "output", "direction")]
    assert sorted(v.size for v in g.variables.values() if v.trainable) == sorted(sizes)
    assert len(g.variables) > len(sizes)


def test_the_dlrm_example_matches_pytorch_on_a_cluster_and_exports_its_weights(tmp_path):
    subprocess.run([sys.executable, DLRM / "train.py", tmp_path / "w.safetensors"], check=True)
    trained = load_file(tmp_path / "w.safetensors")
    first = {x.name: numpy_helper.to_array(x) for x in onnx.load(DLRM / "dlrm.onnx").graph.initializer}
    assert set(trained) == set(first) - {"pairs"} >= {"tables.0.weight", "top.1.bias"}
    assert all(x.shape == first[name].shape and (x != first[name]).any() for name, x in trained.items())


def test_a_refusal_lists_everything_and_builds_nothing():
    g = sw.Graph()
    model = parse(
        """m (float[N, 4] x, float16[N] h, int64[1] axes, bool c) => (float[N] y) {
            a = Det(x)
            b = acme.Fused(a)
            r = ReduceSum(x, axes)
            p = Pad<mode = "spiral">(x, pads)
            s = Relu<slope = 2.0>(x)
            y = If(c) <then_branch = t () => (float[N] u) { u = Acos(b) },
                       else_branch = e () => (float[N] v) { v = Abs(b) }>
        }""",
        pads=np.array([0, 1, 0, 1]),
        w=np.ones(3, "float32"),
    )
    with pytest.raises(sw.onnx.UnsupportedModel) as refusal:
        sw.onnx.load(model, g)
    assert refusal.value.missing == [
        "Pad with the mode 'spiral'",
        "ReduceSum with 'axes' known only when a step runs",
        "Relu with the attribute 'slope'",
        "the element type FLOAT16",
        "the operation Acos",
        "the operation Det",
        "the operation acme.Fused",
    ]
    assert all(item in str(refusal.value) for item in refusal.value.missing) and not g.variables


def test_weights_can_be_frozen_renamed_and_indexed_from_the_end():
    proto = parse(
        "m (int64[N] ids) => (float[N] y) { r = Gather(table, ids) s = Mul(r, scale) y = Add(s, shift) }",
        table=np.arange(4, dtype="float32"),
        scale=np.array(2, "float32"),
        shift=np.array([1], "float32"),
    )
    g = sw.Graph()
    ids = g.input("ids", (None,), "int32")
    plain, tuned = (
        sw.onnx.load(proto, trainable=True),
        sw.onnx.load(proto.SerializeToString(), g, trainable=["scale"], prefix="b/"),
    )
    loss = (plain(ids) + tuned(ids=ids)).sum()
    assert {name for name, v in g.variables.items() if v.trainable} == {"table", "shift", "b/scale"}
    with sw.serial() as session:
        assert session.compile(loss, sw.optim.SGD(1).minimize(loss)).run({ids: [-1, 1]}).value == 20
        assert plain.weights(session)["table"].tolist() == [0, -1, 2, 1]
        assert tuned.weights(session)["scale"] == -2 and tuned.weights(session)["shift"] == [1]


def test_an_input_is_held_to_the_batch_that_the_model_was_exported_for():
    model, g = sw.onnx.load(parse("m (float[1, 2] x) => (float[1, 2] y) { y = Neg(x) }")), sw.Graph()
    with pytest.raises(sw.GraphError, match="marked as dynamic"):
        model(g.input("four", (4, 2)))
    step = sw.serial().compile(model(g.input("x", (None, 2))))
    assert step.run({"x": [[1, 2]]}).value.tolist() == [[-1, -2]]
    with pytest.raises(sw.StepFailed, match="marked as dynamic"):
        step.run({"x": np.ones((4, 2))})


def test_a_model_with_no_graph_gives_the_weights_that_another_trained(tmp_path):
    proto = parse(
        "m (float[1] x) => (float[1] y) { y = Mul(x, w) }", w=np.ones(1, "float32"), unused=np.ones(2)
    )
    loss = sw.onnx.load(proto, trainable=True)(sw.Graph().constant([3], "float32")).sum()
    with sw.serial() as session:
        session.compile(updates=sw.optim.SGD(1).minimize(loss)).run()
        exporter = sw.onnx.load(proto)
        exporter.save_weights(session, tmp_path / "weights")
        for weights in (exporter.weights(session), load_file(tmp_path / "weights")):
            assert {name: x.tolist() for name, x in weights.items()} == {"w": [-2], "unused": [1, 1]}


def test_dropout_needs_a_counter_and_differs_by_step_and_by_node():
    proto = parse(
        "m (float[N] x) => (float[N] a, float[N] b) { a = Dropout(x, ratio, on) b = Dropout(x, ratio, on) }",
        ratio=np.array(0.25, "float32"),
        on=np.array(True),
    )
    with pytest.raises(sw.onnx.UnsupportedModel, match="dropout_counter"):
        sw.onnx.load(proto)
    g = sw.Graph()
    outputs = sw.onnx.load(proto, dropout_counter=g.input("step", (), "int64"))(
        g.constant(np.full(4000, 3.0))
    )
    (a, b), (later, _) = (run(list(outputs), {"step": step}) for step in (0, 1))
    assert set(a) == {0, 4} and abs(a.mean() - 3) < 0.15 and (a != b).any() and (a != later).any()


def test_a_loop_may_break_and_stack_its_results():
    proto = parse(
        """m (float x) => (float last, float[N] all) {
            last, all = Loop("", go, x) <body = b (int64 i, bool c, float v)
                    => (bool more, float next, float seen) {
                next = Add(v, v) seen = Identity(v) more = Less(next, limit)
            }>
        }""",
        go=np.array(True),
        limit=np.array(20, "float32"),
    )
    last, seen = run(list(sw.onnx.load(proto)(sw.Graph().input("x", ()))), {"x": 3})
    assert (last, seen.tolist()) == (24, [3, 6, 12])


def test_bad_files_and_calls_are_graph_errors():
    model, g = sw.onnx.load(DLRM / "dlrm.onnx"), sw.Graph()
    dense, ids = g.input("dense", (None, 13)), g.input("ids", (None, 4, 3), "int64")
    for mistake in (
        lambda: sw.onnx.load(b"not a model"),
        lambda: sw.onnx.load(b""),
        lambda: sw.onnx.load(DLRM / "dlrm.onnx", shards={"nowhere": 2}),
        lambda: model(dense),
        lambda: model(dense[:, :5], ids),
        lambda: model(dense, ids.astype("float32")),
    ):
        with pytest.raises(sw.GraphError):
            mistake()


def test_truncating_division_is_right_at_the_ends_of_int64():
    model = parse("""ends (int64[N] a, int64[N] b) => (int64[N] quotient, int64[N] rest) {
        quotient = Div(a, b)
        rest = Mod<fmod = 1>(a, b)
    }""")
    ends = [-(2**63), 1 - 2**63, -1000, -7, 7, 1000, 2**63 - 1]
    pairs = [(a, b) for a in ends for b in ends]
    g = sw.Graph()
    quotients, rests = run(list(sw.onnx.load(model, g)(*map(g.constant, np.array(pairs).T))), {})
    assert quotients.tolist() == [abs(a) // abs(b) * (1 if (a < 0) == (b < 0) else -1) for a, b in pairs]
    assert rests.tolist() == [abs(a) % abs(b) * (1 if a > 0 else -1) for a, b in pairs]
