"""What the notes of PyTorch's own exporter show about a file's gradients."""

import io
import itertools

import numpy as np
import pytest
import torch
import transformers
from idioms import Around, Function, run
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
        lambda x, y: x.clamp(y, 2 * y) + 4 * x.clamp(y[0], 2 * y[0] + 1) + 8 * x.maximum(y).clamp(max=2 * y),
    ],
)
def test_gradients_at_bounds_and_ties_are_pytorchs(function):
    columns = torch.tensor(list(itertools.product([-1.0, 0.0, 1.0, 2.0], repeat=2))).T
    leaves, g = [column.clone().requires_grad_() for column in columns], sw.Graph()
    exported = torch.onnx.export(Function(function).eval(), tuple(leaves), dynamo=True, optimize=False)
    inputs, expected = [g.constant(column.numpy()) for column in columns], function(*leaves)
    output = sw.onnx.load(exported.model_proto, trainable=False)(*inputs)
    actual = run([output, *sw.grad(output.sum(), inputs)])
    gradients = torch.autograd.grad(expected.sum(), leaves)
    np.testing.assert_allclose(actual, torch.stack([expected.detach(), *gradients]), atol=1e-5)


@pytest.mark.parametrize("options", [{"optimize": False}, {"optimize": True}, {"dynamo": False}], ids=str)
def test_a_call_that_the_exporter_writes_as_several_nodes_is_pytorchs(options):
    def function(x):
        loss = F.binary_cross_entropy_with_logits(x, torch.ones_like(x), reduction="none")
        spread = x.std(1, keepdim=True) + 2 * x.std(1, unbiased=False, keepdim=True)
        # The older exporter writes a `MaxPool`, which is refused.
        pooled = torch.nn.AdaptiveMaxPool1d(1)(x[None])[0] if options.get("dynamo", True) else 0
        return F.logsigmoid(x) + 2 * loss + spread + pooled

    leaf, file = torch.tensor([[-200.0, -200.0], [0, 0], [1, 2], [200, 3]], requires_grad=True), io.BytesIO()
    torch.onnx.export(Function(function).eval(), (leaf,), file, **options)
    x = sw.Graph().constant(leaf.detach().numpy())
    output, expected = sw.onnx.load(file.getvalue(), without_detach=True)(x), function(leaf)
    if not options.get("dynamo", True):
        np.testing.assert_allclose(run(output), expected.detach(), rtol=1e-5, atol=1e-5)
        with pytest.raises(sw.GraphError, match="lacks the exporter's notes"):
            sw.grad(output.sum(), x)
        return
    expected.sum().backward()
    actual = run([output, sw.grad(output.sum(), x)])
    np.testing.assert_allclose(actual, torch.stack([expected.detach(), leaf.grad]), rtol=1e-5, atol=1e-5)


@pytest.mark.parametrize("optimize", [False, True])
def test_cross_entropy_of_a_saturated_sigmoid_has_pytorchs_gradient(optimize):
    def function(x):
        return F.binary_cross_entropy(x.sigmoid(), torch.arange(6.0) % 2, reduction="none")

    leaf = torch.tensor([-200.0, -200, 20, 20, 1, 1], requires_grad=True)
    exported = torch.onnx.export(Function(function).eval(), (leaf,), optimize=optimize)
    x = sw.Graph().constant(leaf.detach().numpy())
    output, expected = (
        sw.onnx.load(exported.model_proto, trainable=False, without_detach=optimize)(x),
        function(leaf),
    )
    expected.sum().backward()
    actual = run([output, sw.grad(output.sum(), x)])
    np.testing.assert_allclose(actual, torch.stack([expected.detach(), leaf.grad]), rtol=1e-5, atol=1e-5)


def test_an_amax_on_the_same_line_as_max_pooling_still_shares_its_gradient():
    class Both(torch.nn.Module):
        def forward(self, x):
            return F.adaptive_max_pool2d(x, 1) + 2 * x.amax(-1, keepdim=True)

    exported = torch.onnx.export(Both().eval(), (torch.ones(1, 1, 2),), dynamo=True, optimize=False)
    x = sw.Graph().constant([[[1.0, 1.0]]])
    assert run(sw.grad(sw.onnx.load(exported.model_proto, trainable=False)(x).sum(), x)).tolist() == [
        [[2, 1]]
    ]


@pytest.mark.parametrize(
    "function",
    [
        lambda x: F.adaptive_max_pool2d(x, 1),
        lambda x: F.adaptive_max_pool1d(x, 1),
        lambda x: x.amax((-2, -1), keepdim=True),
    ],
)
def test_max_pooling_in_a_helper_function_has_no_gradient_since_an_amax_looks_the_same(function):
    exported = torch.onnx.export(Function(function).eval(), (torch.ones(1, 1, 2),), optimize=False)
    x = sw.Graph().constant([[[1.0, 2.0]]])
    output = sw.onnx.load(exported.model_proto, without_detach=True)(x)
    assert run(output).tolist() == [[[2]]]
    with pytest.raises(sw.GraphError, match="pooling or an amax"):
        sw.grad(output.sum(), x)


def test_an_amax_that_its_line_names_shares_its_gradient():
    class Named(torch.nn.Module):
        def forward(self, x):
            return x.amax((-2, -1), keepdim=True)

    exported = torch.onnx.export(Named().eval(), (torch.ones(1, 1, 2),), optimize=False)
    x = sw.Graph().constant([[[1.0, 1.0]]])
    assert run(sw.grad(sw.onnx.load(exported.model_proto, trainable=False)(x).sum(), x)).tolist() == [
        [[0.5, 0.5]]
    ]


@pytest.mark.parametrize("forward", [lambda x: x, lambda x: x.view_as(x), torch.round])
def test_a_backward_pass_of_the_modules_own_refuses_training(forward):
    class Reversed(torch.autograd.Function):
        @staticmethod
        def forward(_, x):
            return forward(x)

        @staticmethod
        def backward(_, gradient):
            return -gradient

    with pytest.raises(sw.GraphError, match=r"autograd\.Function"):
        minimize(lambda _, h: Reversed.apply(h))


def test_an_argument_that_the_exporter_has_dropped_refuses_training():
    ids = torch.zeros(5, 4, dtype=torch.long)
    minimize(lambda _, h: h * F.cross_entropy(h, ids[:, 0]))
    with pytest.raises(sw.GraphError, match="label_smoothing"):
        minimize(lambda _, h: h * F.cross_entropy(h, ids[:, 0], label_smoothing=0.1))
    with pytest.raises(sw.GraphError, match="mean of a scatter_reduce"):
        minimize(lambda _, h: h.scatter_reduce(0, ids, h, "mean"))


class Reversed(torch.autograd.Function):
    @staticmethod
    def forward(_, x):
        return x

    @staticmethod
    def backward(_, gradient):
        return -gradient


class Negated(Reversed):
    @staticmethod
    def forward(_, x):
        return x.sin()


reverse, negate = Reversed.apply, Negated.apply


class Base(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.layer = torch.nn.Linear(4, 4)

    def forward(self, x):
        return self.layer(x).tanh()


class Derived(Base):
    def forward(self, x):
        return F.relu(super().forward(x)).square()


class Attending(Base):
    def forward(self, x):
        heads = self.layer(x)[None, None]
        return F.scaled_dot_product_attention(heads, heads, heads)[0, 0]


class ScaledByAnItem(Base):
    def forward(self, x):
        return self.layer(x) * x.sum().item()


class ReversedAndViewed(Base):
    def forward(self, x):
        return reverse(self.layer(x)).view(-1)


class DerivedAndNegated(Base):
    def forward(self, x):
        return negate(super().forward(x))


class ReversedAttention(Base):
    def forward(self, x):
        heads = self.layer(x)[None, None]
        return reverse(F.scaled_dot_product_attention(heads, heads, heads))


class DetachedInPlace(Base):
    def forward(self, x):
        return x * self.layer(x).detach_()


def gradient_of(module, x):
    model = sw.onnx.load(torch.onnx.export(module.eval(), (x,), optimize=False).model_proto, trainable=False)
    given = sw.Graph().constant(x.detach().numpy())
    return run(sw.grad(model(given).sum(), given))


@pytest.mark.parametrize("kind", [Derived, Attending, ScaledByAnItem])
def test_an_ordinary_module_has_pytorchs_gradient_with_no_word_but_trainable(kind):
    module, x = kind(), torch.linspace(-1, 2, 20).view(5, 4).requires_grad_()
    np.testing.assert_allclose(gradient_of(module, x), *torch.autograd.grad(module(x).sum(), x), atol=1e-4)


def test_so_has_bert():
    config = transformers.BertConfig(
        vocab_size=9, hidden_size=8, num_hidden_layers=1, num_attention_heads=2, intermediate_size=8
    )
    module = Function(lambda x: module.bert(inputs_embeds=x).pooler_output)
    module.bert, x = transformers.BertModel(config), torch.linspace(-1, 2, 48).view(2, 3, 8).requires_grad_()
    np.testing.assert_allclose(gradient_of(module, x), *torch.autograd.grad(module(x).sum(), x), atol=1e-5)


@pytest.mark.parametrize("kind", [ReversedAndViewed, DerivedAndNegated, ReversedAttention, DetachedInPlace])
def test_a_lost_gradient_that_only_a_line_shows_is_refused(kind):
    with pytest.raises(sw.GraphError, match=r"autograd\.Function|calls detach_"):
        gradient_of(kind(), torch.ones(5, 4))


@pytest.mark.parametrize(
    "change", [lambda weight: weight.requires_grad_(False), lambda weight: weight.register_hook(torch.neg)]
)
def test_what_leaves_no_trace_in_the_file_has_no_gradient_by_default(change):
    module, files = Derived().eval(), []
    for _ in range(2):
        files.append(torch.onnx.export(module, (torch.ones(5, 4),), optimize=False).model_proto)
        change(module.layer.weight)
    assert files[0].SerializeToString() == files[1].SerializeToString()
    model = sw.onnx.load(files[1])
    loss = model(sw.Graph().input("x", (5, 4))).sum()
    with pytest.raises(sw.GraphError, match=r"frozen.*hook.*trainable="):
        sw.grad(loss, model.variables["layer.weight"])


@pytest.mark.parametrize("hooked", ["", "0", "0.layer", "1"])
def test_a_modules_backward_hook_is_refused(hooked):
    module = torch.nn.Sequential(Derived(), torch.nn.Linear(4, 4))
    module.get_submodule(hooked).register_full_backward_hook(lambda _, given, __: (-given[0],))
    with pytest.raises(sw.GraphError, match="backward hook"):
        gradient_of(module, torch.ones(5, 4))


def attend(x, mask):
    return F.scaled_dot_product_attention(x[None, None], x[None, None], x[None, None], mask)[0, 0]


@pytest.mark.parametrize("opset", [18, 23])
@pytest.mark.parametrize(
    "function",
    [
        lambda x: x.norm(p=3, dim=-1) + x.norm(p=1.5, dim=-1) + x.norm(p=0.5, dim=-1),
        lambda x: torch.logaddexp(100 * x, 99 * x[1]) + torch.logaddexp2(100 * x, -200 * x),
        lambda x: attend(x, x > 0) + attend(x, torch.where(x > 0, 0, -torch.inf)),
        lambda x: attend(x, torch.ones(3, 3, dtype=torch.bool).tril(-1)),
    ],
    ids=["norms", "logaddexp", "attention", "a fixed mask"],
)
def test_zeroes_large_numbers_and_blind_queries_are_as_in_pytorch(function, opset):
    leaf = torch.tensor([[0.0, 0, 0], [1, -2, 3], [0, 2, -1]], requires_grad=True)
    exported = torch.onnx.export(Function(function).eval(), (leaf,), optimize=False, opset_version=opset)
    x, expected = sw.Graph().constant(leaf.detach().numpy()), function(leaf)
    output = sw.onnx.load(exported.model_proto, trainable=False, without_detach=True)(x)
    values, gradient = run([output, sw.grad(output.sum(), x)])
    np.testing.assert_allclose(values, expected.detach(), rtol=1e-5, atol=1e-5)
    np.testing.assert_allclose(gradient, *torch.autograd.grad(expected.sum(), leaf), rtol=1e-4, atol=1e-4)
