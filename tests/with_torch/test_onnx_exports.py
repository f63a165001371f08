"""What the notes of PyTorch's own exporter show about a file's gradients."""

import itertools

import numpy as np
import pytest
import torch
from known_issues import expect_fixed, known_issue
from test_idioms import Around, Function, run
from torch.nn import functional as F

import stepwise as sw

pytestmark = pytest.mark.filterwarnings("ignore")


def minimize(middle, **options):
    exported = torch.onnx.export(Around(middle).eval(), (torch.ones(5, 4),), dynamo=True, optimize=False)
    model = sw.onnx.load(exported.model_proto, trainable=True, **options)
    sw.optim.SGD(1).minimize(model(sw.Graph().input("x", (5, 4))).sum())


def test_a_block_that_may_have_had_no_gradients_is_trained_only_on_the_users_word():
    def scaled(_, h):
        with torch.no_grad():
            scale = h.square()
        return h * scale

    def in_full_precision(_, h):
        with torch.autocast("cpu", enabled=False):
            return h.square()

    with pytest.raises(sw.GraphError, match=r"no_grad.*without_detach=True"):
        minimize(scaled)
    minimize(in_full_precision, without_detach=True)


def test_such_a_block_does_no_harm_if_it_uses_no_parameter():
    def shifted(self, h):
        with torch.no_grad():
            shift = self.state.cos()
        return h + shift

    minimize(shifted)


@pytest.mark.parametrize(
    "function",
    [
        lambda x, y: x.clamp(0, 1) + 2 * y.clamp_min(0) + 4 * x.clamp_max(1),
        lambda x, y: x.clamp(y, y + 1) + 2 * x.clamp_min(y[0]) + 4 * x.maximum(y) + 8 * x.minimum(y),
        lambda x, y: F.hardtanh(x) + F.hardsigmoid(3 * x) + F.hardswish(3 * y) + F.prelu(x, y[:1]),
        lambda x, y: F.margin_ranking_loss(x, y, torch.ones_like(x), margin=1, reduction="none"),
        lambda x, y: torch.stack([x, y]).max(0).values + 2 * torch.stack([x, y]).amin(0),
        lambda x, y: y.scatter_reduce(0, torch.arange(16) % 2, x, "amax"),
        lambda x, y: torch.nn.AdaptiveMaxPool1d(1)(torch.stack([x, y], 1)[None]).flatten(),
        lambda x, y: torch.nn.AdaptiveMaxPool2d(1)(torch.stack([x, y, -x, y], 1).view(16, 2, 2)).flatten(),
        lambda x, y: x.fmod(y + 2.5) + torch.xlogy(x, y + 2),
    ],
)
def test_gradients_at_bounds_and_ties_are_pytorchs(function):
    columns = torch.tensor(list(itertools.product([-1.0, 0.0, 1.0, 2.0], repeat=2))).T
    leaves, g = [column.clone().requires_grad_() for column in columns], sw.Graph()
    exported = torch.onnx.export(Function(function).eval(), tuple(leaves), dynamo=True, optimize=False)
    inputs, expected = [g.constant(column.numpy()) for column in columns], function(*leaves)
    output = sw.onnx.load(exported.model_proto)(*inputs)
    actual = run([output, *sw.grad(output.sum(), inputs)])
    gradients = torch.autograd.grad(expected.sum(), leaves)
    np.testing.assert_allclose(actual, torch.stack([expected.detach(), *gradients]), atol=1e-5)


@known_issue("onnx_exporter_hides_a_call")
def test_a_call_that_the_exporter_has_rewritten_is_pytorchs():
    module, x = Function(lambda x: F.adaptive_max_pool1d(x, 1)).eval(), sw.Graph().constant([[1.0, 1.0]])
    exported = torch.onnx.export(module, (torch.ones(1, 2),), dynamo=True, optimize=False)
    gradient = run(sw.grad(sw.onnx.load(exported.model_proto)(x).sum(), x))
    expect_fixed(gradient.tolist() == [[1, 0]], f"the gradient is {gradient}")


def test_an_argument_that_the_exporter_has_dropped_refuses_training():
    ids = torch.zeros(5, 4, dtype=torch.long)
    minimize(lambda _, h: h * F.cross_entropy(h, ids[:, 0]))
    with pytest.raises(sw.GraphError, match="label_smoothing"):
        minimize(lambda _, h: h * F.cross_entropy(h, ids[:, 0], label_smoothing=0.1))
    with pytest.raises(sw.GraphError, match="mean of a scatter_reduce"):
        minimize(lambda _, h: h.scatter_reduce(0, ids, h, "mean"))
