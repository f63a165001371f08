"""`load` compares a translation with PyTorch, refuses one that differs, and leaves no trace of that."""

import random
import warnings

import numpy as np
import pytest
import torch
from idioms import Around, assert_trains_as_in_pytorch
from test_buffers_and_weights import running_mean, with_cache
from test_stopped_gradients import STOPS
from torch import nn
from torch.nn import functional as F
from torch.utils.checkpoint import checkpoint

import stepwise as sw
from stepwise.torch._translate.rules import RULES
from stepwise.torch._verify import comparison


def load(module, example=None, **options):
    return sw.torch.load(module, torch.ones(5, 4) if example is None else example, sw.Graph(), **options)


def differs_when_traced(_, h):
    return h + torch.compiler.is_compiling()


@pytest.fixture
def wrong_rule(monkeypatch):
    monkeypatch.setitem(RULES, "aten.tanh.default", lambda call, args: args[0] + 1)


def by_a_wrong_rule(_, h):
    return h.tanh()


def updates_by_a_wrong_rule(self, h):
    self.state += h.detach().tanh().mean(0)
    return h


def changes_what_autograd_saved(self, h):
    gated = h * self.gate
    h.data.zero_()
    return gated


def counts_from_nothing(self, h):
    self.cache = torch.ones(()) if self.cache is None else self.cache + 1
    return h * self.cache


def updates_only_when_run(self, h):
    self.state += 0 if torch.compiler.is_compiling() else 1
    return h


@pytest.mark.parametrize(
    "noise",
    [lambda h: h, F.dropout, lambda h: F.dropout1d(h[None])[0], lambda h: h + torch.randn_like(h)],
    ids=["plain", "dropout", "channels", "normal"],
)
@pytest.mark.parametrize(
    ("middle", "named"),
    [
        (by_a_wrong_rule, "output 0 differs"),
        (changes_what_autograd_saved, "the gradient of 'gate' differs"),
        (counts_from_nothing, "output 0 of a second call differs"),
        (updates_by_a_wrong_rule, "the buffer 'state' differs"),
    ],
)
@pytest.mark.usefixtures("wrong_rule")
def test_a_difference_is_refused_by_name(middle, named, noise):
    g = sw.Graph()
    with pytest.raises(sw.torch.UnsupportedModel, match=named):
        sw.torch.load(Around(lambda self, h: noise(middle(self, h)), with_cache), torch.ones(5, 4), g)
    assert not g.variables


def test_a_wrong_rule_is_caught(monkeypatch):
    monkeypatch.setitem(RULES, "aten.sin.default", lambda call, args: sw.sin(sw.stop_gradient(args[0])))
    with pytest.raises(sw.torch.UnsupportedModel, match=r"gradient of 'below\.weight'"):
        load(Around(running_mean))


def test_a_checkpoint_that_pytorch_would_not_train_is_refused():
    with pytest.raises(sw.torch.UnsupportedModel, match="gradient of 'gate'"):
        load(
            Around(lambda self, h: h + checkpoint(lambda x: x * self.gate, h.detach(), use_reentrant=True)),
            ignore_checkpointing=True,
        )


@pytest.mark.usefixtures("wrong_rule")
def test_the_other_mode_is_compared_when_it_is_first_called():
    model = load(Around(lambda self, h: h if self.training else h.tanh()))
    with pytest.raises(sw.torch.UnsupportedModel, match="output 0 differs"):
        model(model.graph.input("x", (7, 4)), training=False)


@pytest.mark.parametrize("middle", [running_mean, differs_when_traced, updates_only_when_run, *STOPS])
def test_what_is_translated_rightly_is_not_refused(middle):
    assert_trains_as_in_pytorch(lambda: Around(middle), torch.randn(5, 4))


@pytest.mark.parametrize("rows", [1, 2, 3, 7])
@pytest.mark.parametrize("value", [0, 1])
def test_an_example_that_is_all_ties_and_rounding_is_not_refused(rows, value):
    torch.manual_seed(rows)
    blocks = [(nn.Linear(8, 8), nn.BatchNorm1d(8), nn.ReLU(), nn.Dropout()) for _ in range(4)]
    layers = [layer for block in blocks for layer in block]
    load(nn.Sequential(*layers), torch.full((rows, 8), float(value)))
    load(nn.Sequential(nn.EmbeddingBag(9, 8, padding_idx=0), *layers), torch.full((rows, 3), value))


def test_an_example_that_pytorch_fails_on_is_refused():
    with pytest.raises(sw.torch.UnsupportedModel, match=r"PyTorch itself fails on the example.*IndexError"):
        load(nn.Embedding(9, 4), torch.tensor([1, 99]))


def test_so_is_a_module_that_it_cannot_differentiate():
    with pytest.raises(sw.torch.UnsupportedModel, match="cannot differentiate"):
        load(Around(lambda _, h: h.sigmoid().mul_(2)))


def test_so_is_a_translation_that_fails_on_the_example(monkeypatch):
    monkeypatch.setitem(RULES, "aten.sin.default", lambda _, args: sw.check(args[0] > 99, "no", args[0]))
    with pytest.raises(sw.torch.UnsupportedModel, match="a step fails on the example"):
        load(Around(running_mean))


def test_an_error_in_the_comparison_itself_is_raised(monkeypatch):
    monkeypatch.setattr(comparison, "_copy", None)
    with pytest.raises(TypeError):
        load(Around(running_mean))


@pytest.mark.usefixtures("wrong_rule")
@pytest.mark.parametrize(
    "other",
    [
        lambda h: F.batch_norm(h, None, None, training=True) / 9 + h,
        lambda h: h + torch.empty_like(h).exponential_(),
        lambda h: h + torch.normal(h, 1.0),
    ],
    ids=["batch norm", "exponential", "normal"],
)
def test_one_row_is_compared_whatever_else_the_module_does(other):
    load(Around(lambda _, h: other(h)), torch.rand(1, 4))
    with pytest.raises(sw.torch.UnsupportedModel, match="output 0 differs"):
        load(Around(lambda _, h: other(h).tanh()), torch.rand(1, 4))


def test_draws_that_cannot_be_repeated_are_not_taken_for_a_difference():
    load(Around(lambda _, h: h * torch.randint(9, h.shape)))


@pytest.mark.parametrize("draw", [random.random, np.random.rand])
def test_draws_that_no_step_would_repeat_are_refused_as_such(draw):
    with pytest.raises(sw.torch.UnsupportedModel, match=r"use torch\.rand"):
        load(Around(lambda _, h: h * draw()))


@pytest.mark.parametrize(
    "order",
    [
        lambda x: torch.rand_like(x).argsort(1),
        lambda x: torch.rand_like(x).topk(4).indices,
        lambda x: (x > 0).long().sort(descending=True).indices,
        lambda x: (x > 0).long().topk(4, 1, largest=False, sorted=False).indices,
    ],
)
def test_ties_whose_order_pytorch_leaves_open_are_not_taken_for_a_difference(order):
    def shuffled(_, h):
        wide = h.repeat(1, 16)
        return wide.cumsum(1).gather(1, order(wide)[:, :4])

    load(Around(shuffled), torch.randn(5, 4))


def test_the_module_the_example_and_the_random_state_are_left_as_they_were():
    outside = nn.Linear(4, 4)

    def busy(self, h):
        self.record = h
        return F.dropout(self.norm(outside(running_mean(self, h))))

    module, example = Around(busy, lambda self: setattr(self, "norm", nn.BatchNorm1d(4))), torch.randn(5, 4)
    module.register_forward_pre_hook(lambda _, inputs: inputs[0].relu_())
    module.below.weight.grad = gradient = torch.ones(4, 4)

    def everything():
        tensors = [*module.state_dict(keep_vars=True).values(), example, gradient]
        return [(id(x), x.data_ptr(), x.tolist()) for x in tensors], torch.get_rng_state().tolist()

    before = everything()
    load(module, example)
    assert everything() == before and not hasattr(module, "record")
    assert module.below.weight.grad is gradient and module.above.weight.grad is outside.weight.grad is None


def test_a_parameter_that_the_forward_pass_freezes_is_left_unfrozen():
    module = Around(lambda self, h: (self.above.requires_grad_(False), h)[1])
    load(module)
    assert all(it.requires_grad for it in module.parameters())


def test_it_needs_no_more_of_the_warnings_module_than_python_3_10_has(monkeypatch):
    newer = warnings.catch_warnings

    def older(*, record=False, module=None):
        return newer(record=record, module=module)

    with monkeypatch.context() as patch:
        patch.setattr(warnings, "catch_warnings", older)
        load(Around(lambda _, h: h))


def test_a_module_with_parameters_may_return_only_integers():
    class Classifier(nn.Linear):
        def forward(self, x):
            return super().forward(x).argmax(-1)

    g, module, x = sw.Graph(), Classifier(4, 3), torch.randn(5, 4)
    step = sw.serial().compile(sw.torch.load(module, x, g)(g.input("x", (None, 4))))
    np.testing.assert_array_equal(step.run({"x": x}).value, module(x))
