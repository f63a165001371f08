"""The rules that PyTorch's operator samples do not reach: random ones, and some overloads."""

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional as F

import stepwise as sw


def both(function, *inputs):
    """The results of a function of tensors, on Stepwise and in PyTorch."""

    class Module(nn.Module):
        def forward(self, *tensors):
            return function(*tensors)

    g = sw.Graph()
    feeds = {g.input(str(at), (None, *x.shape[1:]), x.numpy().dtype): x for at, x in enumerate(inputs)}
    actual = sw.serial().compile(sw.torch.load(Module(), inputs, g)(*feeds)).run(feeds).value
    return zip(actual, (y.detach().numpy() for y in function(*inputs)), strict=True)


def test_overloads_with_scalars_and_others():
    rnn = nn.RNN(4, 3, nonlinearity="relu").requires_grad_(False)

    def function(x, n):
        return [
            *(n << 2, n >> 1, n << n.abs() % 3, n & 5, n | 5, n ^ 5, 7 % (n.abs() + 1), n // 3, n.fmod(3)),
            *(
                x.copysign(-1),
                x.div(0.3, rounding_mode="trunc"),
                x.scatter(1, n.abs() % 4, 2.5),
                x * x.numel(),
            ),
            *(F.batch_norm(x, None, None, training=True), torch.cdist(x, x + 1, 1), rnn(x)[0]),
            *torch.unique(n, return_inverse=True, return_counts=True),
            torch.ops.aten._safe_softmax(x.masked_fill(n < 3, -torch.inf), 1),
        ]

    torch.manual_seed(0)
    for ours, theirs in both(function, torch.randn(6, 4), torch.randint(-9, 9, (6, 4))):
        np.testing.assert_allclose(ours, theirs, rtol=1e-5, atol=1e-6, strict=True)


RANDOM = {
    "uniform": lambda x: [torch.rand_like(x), torch.rand(x.shape), torch.empty_like(x).uniform_(-2, 3)],
    "normal": lambda x: [
        torch.randn_like(x),
        torch.randn(x.shape),
        torch.empty_like(x).normal_(1, 2),
        torch.normal(x, 2.0),
    ],
    "bernoulli": lambda x: [torch.bernoulli(x * 0.3), torch.empty_like(x).bernoulli_(0.8)],
    "integers": lambda x: [
        torch.randint(5, x.shape),
        torch.randint(2, len(x), x.shape),
        torch.randint_like(x, 3, 7),
        torch.randperm(len(x)),
    ],
    "choices": lambda x: [
        torch.multinomial(x.cumsum(1), 2)[:, 1],
        torch.multinomial(x.cumsum(1), 3, True),
        F.gumbel_softmax(x.cumsum(1)),
    ],
    "dropouts": lambda x: [F.dropout(x, 0.3), F.dropout1d(x[..., None], 0.3), F.alpha_dropout(x, 0.3, True)],
    "attention": lambda x: [F.scaled_dot_product_attention(*[x[..., None]] * 3, dropout_p=0.4)],
}


@pytest.mark.parametrize("name", RANDOM)
def test_random_operations_have_pytorchs_distributions(name):
    torch.manual_seed(0)
    for ours, theirs in both(RANDOM[name], torch.ones(20_000, 4)):
        assert (ours.dtype, ours.shape) == (theirs.dtype, theirs.shape)
        # The Kolmogorov-Smirnov distance, at points that rounding cannot move across a step.
        points = np.quantile(theirs, np.linspace(0, 1, 50)) + 1e-4
        below = [np.searchsorted(np.sort(x, None), points) / x.size for x in (ours, theirs)]
        assert np.abs(below[0] - below[1]).max() < 0.02
