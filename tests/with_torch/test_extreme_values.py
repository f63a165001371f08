"""Norms of values whose squares come near the ends of float32, or pass them."""

import itertools

import numpy as np
import pytest
import torch
from idioms import Function
from torch.nn import functional as F

import stepwise as sw

NORMS = {
    "layer": lambda x: F.layer_norm(x, [3]),
    "group": lambda x: F.group_norm(x, 2),
    "instance": F.instance_norm,
    "batch": lambda x: F.batch_norm(x, None, None, training=True),
    "rms": lambda x: F.rms_norm(x, [3]),
    "normalize": lambda x: F.normalize(x, dim=-1),
    "std": lambda x: x / x.std(-1, keepdim=True),
    "var": lambda x: x / x.var().sqrt(),
    "hypot": lambda x: x / torch.hypot(x, x.flip(-1)),
    "hypot with NaN": lambda x: torch.hypot(x, x - x),
}


def results(name, size):
    """A norm's result and the gradient of its first element, on Stepwise and in PyTorch."""

    class Module(torch.nn.Module):
        def forward(self, x):
            return NORMS[name](x)

    example = torch.randn(2, 4, 3, generator=torch.Generator().manual_seed(0))
    x, given = sw.Graph().input("x", example.shape), (example * size).requires_grad_()
    ours, theirs = sw.torch.load(Module(), example, x.graph)(x), Module()(given)
    theirs[0, 0, 0].backward()
    found = sw.serial().compile([ours, sw.grad(ours[0, 0, 0], x)]).run({x: given.detach()}).value
    return found, (theirs.detach().numpy(), given.grad.numpy())


@pytest.mark.parametrize(
    ("name", "size"),
    [
        *((name, 1e16) for name in ("layer", "group", "instance", "batch")),
        *[("std", 1e20), ("var", 8e18), ("hypot", 1e30), ("hypot", 1e-30)],
    ],
)
def test_results_and_gradients_are_right_where_pytorchs_are(name, size):
    (result, gradient), (expected, expected_gradient) = results(name, size)
    np.testing.assert_allclose(result, expected, atol=1e-5)
    np.testing.assert_allclose(gradient * size, expected_gradient * size, atol=1e-3)


@pytest.mark.parametrize("name", ["layer", "group"])
def test_an_overflow_that_is_nan_in_pytorch_does_not_pass_for_zeroes(name):
    (result, _), _ = results(name, 1e25)
    assert np.isnan(result).all()


@pytest.mark.parametrize("name", ["instance", "batch", "rms", "normalize"])
def test_the_other_norms_overflow_as_in_pytorch(name):
    (result, _), (expected, _) = results(name, 1e25)
    np.testing.assert_array_equal(result, expected)


@pytest.mark.parametrize("norm", [torch.nn.LayerNorm(4), torch.nn.GroupNorm(1, 4)], ids=["layer", "group"])
def test_an_example_that_pytorch_overflows_to_zeroes_is_not_refused(norm):
    example = torch.tensor([[-1e19, 1e19, -1e19, 1e19]])
    x = sw.Graph().input("x", example.shape)
    y = sw.torch.load(norm, example, x.graph)(x)
    assert np.isnan(sw.serial().compile(y).run({x: example}).value).all()


def test_an_infinite_side_makes_hypot_infinite_even_beside_nan():
    (result, _), (expected, _) = results("hypot with NaN", np.inf)
    np.testing.assert_array_equal(result, expected)


def test_tiny_values_are_divided_by_their_deviation_like_any():
    # PyTorch's own gradient of this quotient is infinite for the tiny ones.
    ((result, gradient), _), (_, (expected, expected_gradient)) = results("std", 1e-25), results("std", 1)
    np.testing.assert_allclose(result, expected, atol=1e-5)
    np.testing.assert_allclose(gradient * 1e-25, expected_gradient, atol=1e-5)


SPREADS = {
    "var": lambda x: x.var(1),
    "std": lambda x: x.std(1),
    "var without freedom": lambda x: x.var(1, correction=3),
    "std without freedom": lambda x: x.std(1, correction=4),
    **{f"norm {order}": lambda x, order=order: x.norm(order, 1) for order in (2, 3, 1.5, 0.5, -1)},
    "instance": lambda x: F.instance_norm(x[None])[0, :, 0],
    "batch": lambda x: F.batch_norm(x.T, None, None, training=True)[0],
}


@pytest.mark.parametrize("name", SPREADS)
@pytest.mark.filterwarnings("ignore:.*degrees of freedom")
def test_a_gradient_is_nan_only_where_pytorchs_is(name):
    values, function = [0, 1, 2, 4, 1e-30, 1.5e19, -3e38, np.inf], SPREADS[name]
    rows = torch.tensor(list(itertools.combinations(values, 3)))
    x = sw.Graph().input("x", rows.shape)
    y = sw.torch.load(Function(function), rows.to("meta"), x.graph)(x)
    gradient = sw.serial().compile(sw.grad(y.sum(), x)).run({x: rows}).value
    single, double = (
        torch.func.grad(lambda x: function(x).sum())(it).numpy() for it in (rows, rows.double())
    )
    assert not (np.isnan(gradient) & ~np.isnan(single)).any()
    # Where PyTorch's own powers overflow, its gradient in float64 is the right one.
    is_close = np.isclose(gradient, single, 1e-3, 1e-4) | np.isclose(gradient, double, 1e-3, 1e-4)
    assert is_close[np.isfinite(single)].all()
