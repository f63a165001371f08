"""A part that is TorchScript trains as in PyTorch or is refused, and is left as it was."""

import io

import numpy as np
import pytest
import torch
from torch import nn

import stepwise as sw

pytestmark = pytest.mark.filterwarnings("ignore:.*torch.jit", "ignore::torch.jit.TracerWarning")

X = torch.arange(1.0, 13).reshape(3, 4).sqrt()


class Calling(nn.Module):
    def __init__(self, function):
        super().__init__()
        self.function = function

    def forward(self, x):
        return self.function(x)


class Counting(nn.Module):
    def __init__(self):
        super().__init__()
        self.calls = 0

    def forward(self, x):
        self.calls += 1
        return x


class Keeping(nn.Module):
    """Has the module traced a second time."""

    def forward(self, x):
        self.last = x
        return x


def traced(part):
    return nn.Sequential(torch.jit.trace(part, X, check_trace=False))


@pytest.mark.parametrize("earlier_calls", [0, 4])
@pytest.mark.parametrize("is_training", [False, True])
def test_a_part_may_come_from_jit_trace(is_training, earlier_calls):
    def make():
        torch.manual_seed(0)
        part = nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4), nn.Tanh()).train(is_training)
        module = nn.Sequential(Keeping(), traced(part), nn.Linear(4, 2))
        for _ in range(earlier_calls):
            module(X).sum().backward()
        return module

    module, twin, g = make(), make(), sw.Graph()
    model, x = sw.torch.load(module, X, g), g.input("x", (None, 4))
    loss = model(x).sum()
    model(x, training=False)
    assert [it.training for it in module.modules()] == [it.training for it in twin.modules()]
    torch.testing.assert_close(module.state_dict(), twin.state_dict(), rtol=0, atol=0)
    optimizer = torch.optim.SGD(twin.parameters(), 0.1)
    with sw.serial() as session:
        step = session.compile(loss, sw.optim.SGD(0.1).minimize(loss))
        for batch in torch.randn(5, 4), torch.randn(7, 4):
            step.run({x: batch.numpy()})
            optimizer.zero_grad()
            twin(batch).sum().backward()
            optimizer.step()
        torch.testing.assert_close(model.state_dict(session), twin.state_dict(), rtol=1e-4, atol=1e-4)


def test_one_that_assigns_to_an_attribute_is_refused():
    saved = io.BytesIO()
    torch.jit.save(torch.jit.script(Counting()), saved)
    part = torch.jit.load(io.BytesIO(saved.getvalue()))
    with pytest.raises(sw.torch.UnsupportedModel, match="0 is TorchScript that assigns"):
        sw.torch.load(nn.Sequential(part), X, sw.Graph())
    assert part.calls == 0


def test_so_is_one_that_writes_to_a_constant_which_keeps_its_value():
    scale = torch.ones(4)
    module = traced(Calling(lambda x: x * scale.mul_(2)))
    before = module(X)
    with pytest.raises(sw.torch.UnsupportedModel, match="is mutated"):
        sw.torch.load(module, X, sw.Graph())
    assert module(X).equal(2 * before)


def test_so_is_one_that_squeezes_a_selection_but_not_another_axis():
    with pytest.raises(sw.torch.UnsupportedModel, match="TorchScript part squeezes"):
        sw.torch.load(traced(Calling(lambda x: x[x[:, 0] > 0].squeeze().sum(0))), X, sw.Graph())
    sw.torch.load(traced(Calling(lambda x: x[(x[:, 0] > 0).nonzero().squeeze(1)].sum(0))), X, sw.Graph())


def write_to_a_copy(x):
    y = (x + 1).t()
    y.contiguous().mul_(2)
    return y


def align_corners(x):
    return nn.functional.interpolate(x.t()[None], scale_factor=1.5, mode="linear", align_corners=True)


@pytest.mark.parametrize("forward", [write_to_a_copy, align_corners])
def test_a_step_fails_if_one_computes_something_else_for_one_row(forward):
    module, g = traced(Calling(forward)), sw.Graph()
    with sw.serial() as session:
        step = session.compile(sw.torch.load(module, X, g)(g.input("x", (None, 4))))
        np.testing.assert_allclose(step.run({"x": X.numpy()}).value, module(X), rtol=1e-5)
        with pytest.raises(sw.StepFailed, match="computes something else"):
            step.run({"x": X[:1].numpy()})


def unregistered(part):
    """A module that reaches `part` through a closure, once that has its optimized plan."""
    module = nn.Sequential(nn.Linear(4, 4), Calling(lambda x: part(x)))
    for _ in range(4):
        module(X).sum().backward()
    return module


def test_a_frozen_one_passes_gradients_on_although_it_is_not_registered():
    torch.manual_seed(0)
    part = torch.jit.freeze(
        torch.jit.trace(nn.Sequential(nn.Linear(4, 4), nn.Tanh(), nn.Linear(4, 4)).eval(), X)
    )
    module, g = unregistered(part), sw.Graph()
    model = sw.torch.load(module, X, g)
    loss = model(X).sum()
    module.zero_grad()
    module(X).sum().backward()
    torch.optim.SGD(module.parameters(), 0.1).step()
    with sw.serial() as session:
        session.compile(loss, sw.optim.SGD(0.1).minimize(loss)).run()
        torch.testing.assert_close(model.state_dict(session), module.state_dict())


@pytest.mark.parametrize("is_traced", [False, True])
def test_no_aten_call_may_squeeze_a_selection(is_traced):
    part = Calling(lambda x: torch.ops.aten.squeeze.default(x[x[:, 0] > -9]).sum(0))
    with pytest.raises(sw.torch.UnsupportedModel, match="TorchScript part squeezes"):
        sw.torch.load(unregistered(traced(part) if is_traced else part), X, sw.Graph())


class Flipping(nn.Module):
    def __init__(self):
        super().__init__()
        self.axes = [1]

    def forward(self, x):
        return x.flip(self.axes)


def reading_a_list():
    return torch.jit.load(io.BytesIO(torch.jit.script(Flipping()).save_to_buffer()))


def squeezing_a_selection():
    return traced(Calling(lambda x: x[x[:, 0] > 0].squeeze().sum(0)))


@pytest.mark.parametrize("make", [reading_a_list, squeezing_a_selection])
def test_one_that_only_reads_a_list_or_squeezes_a_selection_is_refused_too(make):
    with pytest.raises(sw.torch.UnsupportedModel, match="TorchScript"):
        sw.torch.load(nn.Sequential(make()), X, sw.Graph())
