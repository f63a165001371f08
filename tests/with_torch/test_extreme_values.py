"""Norms of values whose squares come near the ends of float32, or pass them."""

import numpy as np
import pytest
import torch
from known_issues import expect_fixed, known_issue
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


@known_issue("torch_gradient_is_nan_beside_an_infinity")
@pytest.mark.parametrize(
    ("function", "row"),
    [
        pytest.param(lambda x: x.var(1), [-3e38, 1, 2], id="var"),
        pytest.param(lambda x: x.std(1), [-3e38, 1, 2], id="std"),
        pytest.param(lambda x: x.norm(dim=1), [-3e38, 1, 2], id="norm"),
        pytest.param(lambda x: x.var(1), [np.inf, 1, 2], id="infinite input"),
        pytest.param(lambda x: x.std(1, correction=4), [1, 2, 4], id="correction"),
    ],
)
@pytest.mark.filterwarnings("ignore:.*degrees of freedom")
def test_a_gradient_is_nan_only_where_pytorchs_is(function, row):
    class Module(torch.nn.Module):
        def forward(self, x):
            return function(x)

    x, given = sw.Graph().input("x", (2, 3)), torch.tensor([row, [1.0, 2, 4]], requires_grad=True)
    y = sw.torch.load(Module(), torch.tensor([[1.0, 2, 4], [3, 5, 9]]), x.graph)(x)
    function(given).sum().backward()
    gradient = sw.serial().compile(sw.grad(y.sum(), x)).run({x: given.detach()}).value
    needless = np.isnan(gradient) & ~given.grad.isnan().numpy()
    expect_fixed(not needless.any(), f"{gradient} where PyTorch has {given.grad}")
