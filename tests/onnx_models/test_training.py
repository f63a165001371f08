"""What ONNX drops that training needs is put right, refused, or left to the user's explicit word."""

from pathlib import Path

import numpy as np
import onnx
import pytest

import stepwise as sw

FIXTURES = Path(__file__).parent / "fixtures"


def gradients(source, name="traps", **options):
    """What a step of SGD at a rate of 1 subtracts from each weight, on the fixture's inputs."""
    expected, g = np.load(FIXTURES / f"{name}.npz"), sw.Graph()
    model = sw.onnx.load(source, g, **options)
    loss = (model(expected["ids"]) * expected["direction"]).sum() * g.variable("head", (), init=1)
    with sw.serial() as session:
        before = model.weights(session)
        session.compile(updates=sw.optim.SGD(1).minimize(loss)).run()
        return {key: before[key] - after for key, after in model.weights(session).items()}


def test_padding_and_detach_are_honoured_where_the_file_shows_them():
    expected, actual = np.load(FIXTURES / "traps.npz"), gradients(FIXTURES / "traps.onnx", trainable=True)
    assert (expected["ids"] == 0).any() and not actual["items.weight"][0].any()
    assert actual.keys() == set(expected) - {"ids", "output", "direction"}
    for key, value in actual.items():
        np.testing.assert_allclose(value, expected[key], rtol=1e-4, atol=2e-5, err_msg=key)


@pytest.mark.parametrize("stripped", ["fx_node", "stack_trace", "graph_signature"])
def test_a_file_from_pytorch_that_lacks_its_notes_has_no_gradient_whatever_the_user_says(stripped):
    proto = onnx.load(FIXTURES / "traps.onnx")
    for part in (*proto.graph.node, proto.graph):
        kept = [note for note in part.metadata_props if not note.key.endswith(stripped)]
        part.ClearField("metadata_props")
        part.metadata_props.extend(kept)
    with pytest.raises(sw.GraphError, match=r"lacks the exporter's notes.*sw\.torch\.load"):
        gradients(proto, trainable=True, without_detach=True)


def test_a_converters_file_is_trained_only_as_far_as_the_user_says_what_it_does_not():
    proto = onnx.load(FIXTURES / "traps.onnx")
    proto.producer_name = "tf2onnx"
    for node in proto.graph.node:
        node.ClearField("metadata_props")
    with pytest.raises(sw.GraphError, match=r"'tf2onnx' keeps no note of a stop_gradient"):
        gradients(proto, trainable=True)
    assert gradients(proto, trainable=True, without_detach=True)["items.weight"][0].any()
    changes = gradients(
        proto, trainable=["items.weight"], padding_idx={"items.weight": 0}, without_detach=True
    )
    assert not changes["items.weight"][0].any()
    assert [key for key, change in changes.items() if change.any()] == ["items.weight"]


def test_a_refused_gradient_is_refused_by_grad_too_and_a_head_still_trains_on_the_frozen_model():
    g, expected = sw.Graph(), np.load(FIXTURES / "traps_torchscript.npz")
    model = sw.onnx.load(FIXTURES / "traps_torchscript.onnx", g, trainable=False)
    head = g.variable("head", (), init=1)
    loss = sw.replicate(model, 2)(g.constant(expected["ids"])).sum() * head
    with pytest.raises(sw.GraphError, match="lacks the exporter's notes"):
        sw.grad(loss, model.variables["items.weight"])
    with sw.serial() as session:
        session.compile(updates=sw.optim.SGD(1).minimize(loss)).run()
        assert session.read(head) == pytest.approx(1 - expected["output"].sum(), rel=1e-4)


def test_training_needs_the_users_word_even_beside_other_variables():
    with pytest.raises(sw.GraphError, match=r"will not train 'items\.weight'.*trainable=True"):
        gradients(FIXTURES / "traps.onnx", without_detach=True)
    with pytest.raises(sw.GraphError, match=r"no_gradient.*frozen.*hook.*trainable=True"):
        gradients(FIXTURES / "traps.onnx")
    assert not any(change.any() for change in gradients(FIXTURES / "traps.onnx", trainable=False).values())


@pytest.mark.parametrize(
    ("name", "reason"),
    [
        ("traps_optimized", r"merged or folded the weights \['second.bias', 'second.weight'\]"),
        ("traps_optimized", "dropped a detach"),
        ("traps_torchscript", "lacks the exporter's notes"),
        ("transformer_optimized", "merged or folded"),
        ("normalized", "BatchNormalization was exported for inference"),
    ],
)
def test_what_would_train_wrongly_is_refused_whatever_the_user_says(name, reason):
    with pytest.raises(sw.GraphError, match=reason):
        gradients(FIXTURES / f"{name}.onnx", name, trainable=True)


def test_batch_norm_can_be_frozen_on_purpose():
    changes = gradients(FIXTURES / "normalized.onnx", "normalized", trainable=True, frozen_batch_norm=True)
    assert changes["norm.weight"].any() and not changes["norm.running_mean"].any()


def optimized(calls, parameters):
    """A file as the exporter's optimizer leaves it, with a weight `w` and a node for each noted call."""
    helper, values = onnx.helper, ["x", *(f"y{at}" for at in range(len(calls)))]
    nodes = [helper.make_node("Mul", [values[at], "w"], [values[at + 1]]) for at in range(len(calls))]
    for node, call in zip(nodes, calls, strict=True):
        node.metadata_props.add(key="pkg.torch.onnx.fx_node", value=call)
        node.metadata_props.add(key="pkg.torch.onnx.stack_trace", value="in forward")
    x, y = (helper.make_tensor_value_info(name, onnx.TensorProto.FLOAT, ["n"]) for name in ("x", values[-1]))
    graph = helper.make_graph(nodes, "m", [x], [y], [onnx.numpy_helper.from_array(np.ones(1, "f"), "w")])
    signature = "".join(f"p_{name}: PARAMETER target='{name}'\n" for name in parameters) + "x: USER_INPUT\n"
    graph.metadata_props.add(key="pkg.torch.export.ExportedProgram.graph_signature", value=signature)
    return helper.make_model(graph, producer_name="pytorch", opset_imports=[helper.make_opsetid("", 18)])


def minimize(proto, **options):
    sw.optim.SGD(1).minimize(sw.onnx.load(proto, **options)(sw.Graph().input("x", (3,))).sum())


def test_a_file_from_which_calls_were_removed_is_trained_only_on_the_users_word():
    first = "%mul : call_function[target=torch.ops.aten.mul.Tensor](args = (%x, %p_w))"
    second = "%mul_1 : call_function[target=torch.ops.aten.mul.Tensor](args = (%{}, %p_w))"
    minimize(optimized([first, second.format("mul")], ["w", "unused"]), trainable=True)
    with_a_gap = [first, second.format("view")]
    with pytest.raises(sw.GraphError, match=r"removed the calls \['view'\].*without_detach=True"):
        minimize(optimized(with_a_gap, ["w"]), trainable=True)
    with pytest.raises(sw.GraphError, match=r"parameters \['gain'\] are not in the file"):
        minimize(optimized(with_a_gap, ["w", "gain"]), trainable=True, without_detach=True)
    minimize(optimized(with_a_gap, ["w", "gain"]), trainable=["w"], without_detach=True)


def normalized(operation, x):
    """What one norm gives for `x`, of shape (2, 3, 3), and the gradient of its first element."""
    is_batch = operation == "BatchNormalization"
    weights = [
        onnx.numpy_helper.from_array(np.ones(3, "float32"), name) for name in "sbmv"[: 2 + 2 * is_batch]
    ]
    node = onnx.helper.make_node(
        operation,
        ["x", *(weight.name for weight in weights)],
        ["y", "mean", "variance"] if is_batch else ["y"],
        **({"training_mode": 1} if is_batch else {}),
    )
    ends = ([onnx.helper.make_tensor_value_info(name, onnx.TensorProto.FLOAT, x.shape)] for name in "xy")
    proto = onnx.helper.make_model(onnx.helper.make_graph([node], "norm", *ends, weights))
    fed = sw.Graph().input("x", x.shape)
    y = sw.onnx.load(proto)(fed)
    with sw.serial() as session:
        return session.compile([y, sw.grad(y[0, 0, 0], fed)]).run({fed: x}).value


@pytest.mark.parametrize("operation", ["LayerNormalization", "InstanceNormalization", "BatchNormalization"])
def test_a_norm_of_large_values_has_the_right_gradient_and_overflows_as_in_onnx_runtime(operation):
    x = np.random.default_rng(0).normal(size=(2, 3, 3)).astype("float32")
    ordinary, large = (normalized(operation, x * size)[1] * size for size in (1e3, 1e17))
    np.testing.assert_allclose(large, ordinary, atol=1e-5)
    bias_or_nan = np.nan if operation == "BatchNormalization" else 1
    np.testing.assert_array_equal(normalized(operation, x * 1e25)[0], bias_or_nan)
