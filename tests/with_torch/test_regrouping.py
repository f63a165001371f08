"""TorchRec's ways to regroup pooled features, and to take padded rows back to lists."""

import numpy as np
import pytest
import torch
import torchrec
from idioms import Function
from torch import nn
from torchrec.modules.regroup import KTRegroupAsDict

import stepwise as sw


class Regrouping(nn.Module):
    def __init__(self, regroup):
        super().__init__()
        self.regroup = regroup

    def forward(self, x):
        first = torchrec.KeyedTensor(["a", "b"], [4, 8], x[:, :12].contiguous())
        groups = self.regroup([first, torchrec.KeyedTensor(["c"], [4], x[:, 12:].contiguous())])
        groups = groups.values() if isinstance(groups, dict) else groups
        return torch.cat([group.cumsum(1) for group in groups], 1)


class Unpadding(nn.Module):
    def __init__(self, total):
        super().__init__()
        self.total = total

    def forward(self, x, offsets):
        return torch.ops.fbgemm.dense_to_jagged(x, [offsets], self.total)[0]


def assert_same_as_pytorch(module, example, arguments, reference=None):
    g = sw.Graph()
    inputs = [g.input(f"x{at}", (None, *x.shape[1:]), x.numpy().dtype) for at, x in enumerate(arguments)]
    y = sw.torch.load(module, example, g)(*inputs)
    step = sw.serial().compile([y, sw.grad(sw.square(y).sum(), inputs[0])])
    actual, gradient = step.run(dict(zip(inputs, arguments, strict=True))).value
    expected = (reference or module)(arguments[0].requires_grad_(), *arguments[1:])
    expected.square().sum().backward()
    np.testing.assert_allclose(actual, expected.detach(), rtol=1e-5)
    np.testing.assert_allclose(gradient, arguments[0].grad, rtol=1e-5)


@pytest.mark.parametrize("groups", [[["c", "a"], ["b"]], [["a", "c"], ["b", "a"]], [["c"], ["a"]]], ids=str)
@pytest.mark.parametrize("way", ["list", "dict", "module"])
def test_features_are_regrouped_as_in_torchrec(way, groups):
    ways = {
        "list": lambda tensors: torchrec.KeyedTensor.regroup(tensors, groups),
        "dict": lambda tensors: torchrec.KeyedTensor.regroup_as_dict(tensors, groups, ["user", "item"]),
        "module": KTRegroupAsDict(groups, ["user", "item"]),
    }
    # TorchRec's module leaves the gradient of a feature that is in no group uninitialized.
    reference = Regrouping(ways["list"])
    assert_same_as_pytorch(Regrouping(ways[way]), (torch.rand(3, 16),), [torch.rand(7, 16)], reference)


@pytest.mark.parametrize("total", [None, 12])
@pytest.mark.parametrize("offsets", [[0, 2, 2, 7, 10], [0, 0, 0], [0, 1]], ids=str)
def test_padded_rows_go_back_to_lists_that_may_be_empty_or_longer(offsets, total):
    example = torch.rand(5, 3, 2), torch.tensor([0, 1, 3, 4, 4, 6])
    assert_same_as_pytorch(
        Unpadding(total), example, [torch.rand(len(offsets) - 1, 3, 2), torch.tensor(offsets)]
    )


def test_a_regrouped_sum_and_a_squeezed_column_take_one_row():
    def function(x):
        return torch.cat([x[x > 0], x[~(x > 0)]]).view(-1, 4).sum(1) + x[:, :1].squeeze()

    model, row = sw.torch.load(Function(function), torch.ones(8, 4), g := sw.Graph()), torch.randn(1, 4)
    step = sw.serial().compile(model(g.input("x", (None, 4))))
    np.testing.assert_allclose(step.run({"x": row}).value, function(row), atol=1e-5)
